package train

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/viterin/vek/vek32"

	"crest/internal/step/sense"
)

// This file is sense.Model in floats, with its gradients.

type vector = [sense.Dim]float32

// network holds what is learnt. It has a row of vectors for each feature.
type network struct {
	dense []float32
	// straight holds a copy of the weights of each layer, and turned its transpose.
	straight, turned map[sense.Layer]*matrix
	features         []sense.Feature
	vectors          []vector
	wording          wording
}

// exercise is a message with its targets.
type exercise struct {
	// places holds the rows of the features of each place's word and marks.
	places  [][]int32
	wording []sense.Feature
	// want and known have a bit for each output. Any one of the stances that are wanted will do.
	want, known uint64
	pairs       []pair
	// whole is true if nothing may be dropped.
	whole bool
}

// pair says whether the message ends a report.
type pair struct {
	facts sense.Pair
	// matches says how the word at each place stands to the report, or is negative.
	matches []int8
	ends    bool
}

// units are the activities of a layer's units, in a row for each place or in just one, and how each should change.
type units struct{ is, miss matrix }

func (u *units) reset(rows, cols int) {
	u.is.reset(rows, cols)
	u.miss.reset(rows, cols)
}

func (u units) columns(from, to int) units {
	return units{u.is.columns(from, to), u.miss.columns(from, to)}
}

// pass is the working memory of one exercise.
type pass struct {
	*network
	// change sums how the dense weights should move.
	change []float32
	dice   *rand.Rand
	// noise is the share of the dropout that applies.
	noise float32
	// kept holds what dropout left of each place.
	kept [][]int32

	words, brought, memories, found, answers, gist units
	asked, compared, concluded                     units
	// best is each detector's best place, and gain what each of found was multiplied by.
	best [sense.Width]int
	gain [sense.Found]float32
}

func (p *pass) drops(chance float32) bool { return p.noise > 0 && p.dice.Float32() < chance*p.noise }

// embed sums each place's vector. The part that a word plays is never dropped, or "not" would be.
func (p *pass) embed(e *exercise) {
	p.words.reset(len(e.places), sense.Dim)
	p.kept = slices.Grow(p.kept[:0], len(e.places))[:len(e.places)]
	noLexicon := p.drops(lexiconDropout)
	for at, rows := range e.places {
		p.kept[at] = p.kept[at][:0]
		unspelt, unknown := p.drops(spellingDropout), p.drops(wordDropout)
		for _, row := range rows {
			weight := 1 / (1 - featureDropout*p.noise)
			switch family := p.features[row].Family(); {
			case family == sense.Shape, family == sense.Lexicon && !noLexicon:
				weight = 1
			case family == sense.Lexicon, unknown, unspelt && (family == sense.Spelling || family == sense.Letters), p.drops(featureDropout):
				continue
			}
			p.kept[at] = append(p.kept[at], row)
			addScaled(p.words.is.row(at), p.vectors[row][:], weight)
		}
	}
}

// apply adds to out a layer's answer to in.
func (p *pass) apply(l sense.Layer, in, out units) {
	for r := range out.is.rows {
		vek32.Add_Inplace(out.is.row(r), sense.Row(p.dense, l, l.Inputs))
	}
	out.is.addProduct(in.is, *p.straight[l])
}

// unapply passes the misses of out back to a layer and to its inputs.
func (p *pass) unapply(l sense.Layer, in, out units) {
	for r := range out.is.rows {
		vek32.Add_Inplace(sense.Row(p.change, l, l.Inputs), out.miss.row(r))
	}
	weightsOf(p.change, l).addTurnedProduct(in.is, out.miss)
	in.miss.addProduct(out.miss, *p.turned[l])
}

// opening returns how far a gate is open, and how fast that changes.
func opening(gate float32) (open, slope float32) {
	const sign = 1 << 31
	g := max(min(gate/4, 1), -1)
	size := math.Float32frombits(math.Float32bits(g) &^ sign)
	return 0.5 + g - g*size/2, (1 - size) / 4
}

// stepsOf returns the places from which and to which each memory takes its nth step, from 1.
func (p *pass) stepsOf(n int) [2][2]int {
	places := p.words.is.rows
	return [2][2]int{{n - 1, n}, {places - n, places - n - 1}}
}

// ofMemory returns the part of a row that is for one of the memories.
func ofMemory(row []float32, at, side int) *[sense.Memory]float32 {
	return (*[sense.Memory]float32)(row[at+side*sense.Memory:])
}

func (p *pass) remember() {
	for n := 1; n < p.words.is.rows; n++ {
		for side, step := range p.stepsOf(n) {
			brought := p.brought.is.row(step[0])
			last, next, news := ofMemory(p.memories.is.row(step[0]), 0, side), ofMemory(p.memories.is.row(step[1]), 0, side), ofMemory(brought, sense.NewsAt, side)
			for i, gate := range ofMemory(brought, sense.GatesAt, side) {
				open, _ := opening(gate)
				next[i] = last[i] + open*(news[i]-last[i])
			}
		}
	}
}

func (p *pass) unremember() {
	for n := p.words.is.rows - 1; n > 0; n-- {
		for side, step := range p.stepsOf(n) {
			brought, misses := p.brought.is.row(step[0]), p.brought.miss.row(step[0])
			last, news := ofMemory(p.memories.is.row(step[0]), 0, side), ofMemory(brought, sense.NewsAt, side)
			lastMiss, nextMiss := ofMemory(p.memories.miss.row(step[0]), 0, side), ofMemory(p.memories.miss.row(step[1]), 0, side)
			gateMiss, newsMiss := ofMemory(misses, sense.GatesAt, side), ofMemory(misses, sense.NewsAt, side)
			for i, gate := range ofMemory(brought, sense.GatesAt, side) {
				open, slope := opening(gate)
				gateMiss[i], newsMiss[i] = nextMiss[i]*slope*(news[i]-last[i]), nextMiss[i]*open
				lastMiss[i] += nextMiss[i]*(1-open) + tiny
			}
		}
	}
}

// tiny keeps what fades from becoming denormal, which is slow.
const tiny = 1e-15

func (p *pass) activate(from, to int) {
	for i := from; i < to; i++ {
		if p.gain[i] = 1 / (1 - unitDropout*p.noise); p.found.is.values[i] <= 0 || p.drops(unitDropout) {
			p.gain[i] = 0
		}
		p.found.is.values[i] *= p.gain[i]
	}
}

// score returns the outputs for the words that are embedded, in log odds.
func (p *pass) score() []float32 {
	n := p.words.is.rows
	p.brought.reset(n, sense.Brought)
	p.memories.reset(n, 2*sense.Memory)
	p.found.reset(1, sense.Found)
	p.answers.reset(1, sense.Block)
	p.apply(sense.Bring, p.words, p.brought)
	p.remember()
	detectors := p.brought.columns(sense.DetectorsAt, sense.Brought)
	p.apply(sense.Recall, p.memories, detectors.columns(0, sense.Aware))
	found := p.found.is.values[:sense.Width]
	for at := range n {
		for d, activity := range detectors.is.row(at)[:sense.Width] {
			if activity > found[d] {
				found[d], p.best[d] = activity, at
			}
		}
	}
	p.activate(0, sense.Width)
	p.apply(sense.Combine, p.found.columns(0, sense.Width), p.found.columns(sense.Width, sense.Found))
	p.activate(sense.Width, sense.Found)
	p.apply(sense.Judge, p.found, p.answers)
	for at := range n {
		addScaled(p.answers.is.values, p.brought.is.row(at)[sense.LeaningAt:], 16/float32(sense.Damping(n)))
	}
	return p.answers.is.values[:sense.Outputs]
}

// meetWording moves the network's scores half way to the table's.
func (n *network) meetWording(e *exercise, scores []float32) {
	for o, score := range n.wording.score(e.wording, e.wordingShare()) {
		worded(scores)[o] = (worded(scores)[o] + score) / 2
	}
}

func chanceOf(score float32) float32 { return float32(1 / (1 + math.Exp(-float64(max(score, -25))))) }

// doubted returns a label as a chance, which is never quite certain.
func doubted(holds bool) float32 {
	if holds {
		return 1 - labelDoubt
	}
	return labelDoubt
}

// mark finds how each output should change. The stances compete, and each other output stands by itself.
func (e *exercise) mark(scores, misses []float32) {
	const stances = sense.Danger - sense.Trouble
	var odds [sense.Outputs]float32
	var all, wanted float32
	top := slices.Max(scores[sense.Trouble:sense.Danger])
	for o := sense.Trouble; o < sense.Danger; o++ {
		odds[o] = float32(math.Exp(float64(max(scores[o]-top, -25))))
		all, wanted = all+odds[o], wanted+odds[o]*float32(e.want>>o&1)
	}
	for o := range sense.Outputs {
		switch want := float32(e.want >> o & 1); {
		case e.known>>o&1 == 0:
		case odds[o] > 0:
			misses[o] = want*odds[o]/wanted*(1-float32(stances)*labelDoubt) + labelDoubt - odds[o]/all
		default:
			misses[o] = want - chanceOf(scores[o])
		}
	}
}

// ends is sense.Model.Ends, once p has a gist.
func (p *pass) ends(with *pair) float32 {
	p.asked.reset(1, sense.Block)
	p.compared.reset(1, sense.PairUnits)
	p.concluded.reset(1, sense.Block)
	copy(p.asked.is.values, p.gist.is.values[:sense.GistLen])
	for at, match := range with.matches {
		if match >= 0 {
			p.asked.is.values[sense.GistLen+match] += max(p.brought.is.row(at)[sense.DetectorsAt], 0)
		}
	}
	p.apply(sense.Compare, p.asked, p.compared)
	for fact := range with.facts.Each {
		vek32.Add_Inplace(p.compared.is.values, sense.Row(p.dense, sense.Relate, fact))
	}
	vek32.MaximumNumber_Inplace(p.compared.is.values, 0)
	p.apply(sense.Conclude, p.compared, p.concluded)
	return p.concluded.is.values[0]
}

func (p *pass) digest() {
	p.gist.reset(1, sense.Block)
	p.apply(sense.Digest, p.found, p.gist)
}

func (p *pass) learnPair(with *pair) {
	miss := doubted(with.ends) - chanceOf(p.ends(with))
	p.concluded.miss.values[0] = miss
	p.unapply(sense.Conclude, p.compared, p.concluded)
	for i, activity := range p.compared.is.values {
		if activity == 0 {
			p.compared.miss.values[i] = 0
		}
	}
	for fact := range with.facts.Each {
		vek32.Add_Inplace(sense.Row(p.change, sense.Relate, fact), p.compared.miss.values)
	}
	p.unapply(sense.Compare, p.asked, p.compared)
	vek32.Add_Inplace(p.gist.miss.values[:sense.GistLen], p.asked.miss.values[:sense.GistLen])
	for at, match := range with.matches {
		if match >= 0 && p.brought.is.row(at)[sense.DetectorsAt] > 0 {
			p.brought.miss.row(at)[sense.DetectorsAt] += p.asked.miss.values[sense.GistLen+match]
		}
	}
}

// learn adds to p.change how the dense weights should move for the embedded words of e, and leaves in p.words how each place's vector should.
func (p *pass) learn(e *exercise) {
	scores := p.score()
	if e.whole { // A drill must mend what the reader makes of the two together.
		p.meetWording(e, scores)
	}
	e.mark(scores, p.answers.miss.values)
	p.unapply(sense.Judge, p.found, p.answers)
	for at := range e.places {
		addScaled(p.brought.miss.row(at)[sense.LeaningAt:], p.answers.miss.values, 16/float32(sense.Damping(len(e.places))))
	}
	if len(e.pairs) > 0 {
		p.digest()
		for i := range e.pairs {
			p.learnPair(&e.pairs[i])
		}
		p.unapply(sense.Digest, p.found, p.gist)
	}
	misses, detectors := p.found.miss.values, p.brought.columns(sense.DetectorsAt, sense.Brought)
	vek32.Mul_Inplace(misses[sense.Width:], p.gain[sense.Width:])
	p.unapply(sense.Combine, p.found.columns(0, sense.Width), p.found.columns(sense.Width, sense.Found))
	for d, at := range &p.best {
		if p.gain[d] > 0 {
			detectors.miss.row(at)[d] += misses[d] * p.gain[d]
		}
	}
	p.unapply(sense.Recall, p.memories, detectors.columns(0, sense.Aware))
	p.unremember()
	p.unapply(sense.Bring, p.words, p.brought)
}

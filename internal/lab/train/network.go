package train

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/viterin/vek/vek32"

	"crest/internal/step/sense"
)

// This file is sense.Network in floats, with its gradients.

type vector = [sense.Dim]float32

// network holds what is learnt. It has a row of vectors for each feature.
type network struct {
	dense    []float32
	features []sense.Feature
	vectors  []vector
}

// place is a sense.Place, with the rows of its word's features.
type place struct {
	rows  []int32
	marks []sense.Mark
	// clause numbers its clause.
	clause int
}

// exercise is a message with its targets.
type exercise struct {
	places      []place
	want, known uint64 // by output
	pairs       []pair
}

// pair says whether the message ends a report.
type pair struct {
	facts sense.Pair
	ends  bool
}

// local is the length of what a detector sees of a word's own surroundings.
const local = int(sense.InClause) * sense.Dim

// fading is what is left of the earlier words at each word.
const fading = 0.75

// pass is the working memory of one example.
type pass struct {
	*network
	// dice is nil if nothing is dropped.
	dice *rand.Rand
	// noise is the share of the dropout that applies. It falls towards the end, so that the network settles on whole texts.
	noise float32
	// kept and marks hold what dropout left of each place.
	kept  [][]int32
	marks [][]sense.Mark
	words []vector
	seen  [][local]float32
	// means holds each clause's, and then the text's, and shares what each word counts for in it.
	means  []vector
	shares []float32
	best   [sense.Width]int
	found  [sense.Found + 1]float32
	// gain is what dropout multiplied each unit by.
	gain [sense.Found]float32
}

// addScaled adds by times x to y.
func addScaled(y, x []float32, by float32) {
	var room [local]float32
	vek32.Add_Inplace(y, vek32.MulNumber_Into(room[:], x, by))
}

func resized[T any](s []T, n int) []T {
	for len(s) < n && len(s) < cap(s) {
		s = s[:len(s)+1]
	}
	return append(s, make([]T, max(n-len(s), 0))...)[:n]
}

func (p *pass) drops(chance float32) bool { return p.dice != nil && p.dice.Float32() < chance*p.noise }

// weightOf makes up for the features that dropout takes.
func (p *pass) weightOf(row int32) float32 {
	if p.dice == nil || p.features[row].Family() == sense.Shape {
		return 1
	}
	return 1 / (1 - featureDropout*p.noise)
}

// embed sums each word's vector. The part that a word plays is never dropped, or "not" would be.
func (p *pass) embed(e *exercise) {
	n, noLexicon := len(e.places), p.drops(lexiconDropout)
	p.kept, p.marks, p.words, p.seen = resized(p.kept, n), resized(p.marks, n), resized(p.words, n), resized(p.seen, n)
	for at, place := range e.places {
		p.kept[at], p.marks[at], p.words[at] = p.kept[at][:0], p.marks[at][:0], vector{}
		unspelt, unknown := p.drops(spellingDropout), p.drops(wordDropout)
		for _, row := range place.rows {
			switch family := p.features[row].Family(); {
			case family != sense.Shape && (unknown || p.drops(featureDropout)), unspelt && (family == sense.Spelling || family == sense.Letters):
			default:
				p.kept[at] = append(p.kept[at], row)
				addScaled(p.words[at][:], p.vectors[row][:], p.weightOf(row))
			}
		}
		for _, mark := range place.marks {
			if !mark.OfLexicon() || !noLexicon {
				p.marks[at] = append(p.marks[at], mark)
			}
		}
	}
}

func tapOf(row []float32, tap sense.Tap) []float32 { return row[int(tap)*sense.Dim:][:sense.Dim] }

// surround fills in what the detectors see at each place.
func (p *pass) surround(e *exercise) {
	clauses := e.places[len(e.places)-1].clause + 1
	p.means, p.shares = resized(p.means, clauses+1), resized(p.shares, clauses+1)
	clear(p.means)
	clear(p.shares)
	for at, place := range e.places {
		seen := p.seen[at][:]
		clear(seen)
		copy(tapOf(seen, sense.Self), p.words[at][:])
		if at > 0 {
			copy(tapOf(seen, sense.Previous), p.words[at-1][:])
			copy(tapOf(p.seen[at-1][:], sense.Next), p.words[at][:])
		}
		if at > 0 && e.places[at-1].clause == place.clause {
			copy(tapOf(seen, sense.Earlier), p.words[at-1][:])
			addScaled(tapOf(seen, sense.Earlier), tapOf(p.seen[at-1][:], sense.Earlier), fading)
		}
		for _, c := range [...]int{place.clause, clauses} {
			vek32.Add_Inplace(p.means[c][:], p.words[at][:])
			p.shares[c]++
		}
	}
	for c, words := range p.shares {
		p.shares[c] = 4 / float32(sense.MeanOver(int(words)))
		vek32.MulNumber_Inplace(p.means[c][:], p.shares[c])
	}
}

func (p *pass) detect(e *exercise) {
	clear(p.found[:])
	var inText, around [sense.Width]float32
	for d := range inText {
		inText[d] = vek32.Dot(tapOf(sense.Row(p.dense, sense.Detect, d), sense.InText), p.means[len(p.means)-1][:])
	}
	vek32.Add_Inplace(inText[:], sense.Row(p.dense, sense.Marked, int(sense.Everywhere)))
	for at, place := range e.places {
		if at == 0 || e.places[at-1].clause != place.clause {
			for d := range around {
				around[d] = inText[d] + vek32.Dot(tapOf(sense.Row(p.dense, sense.Detect, d), sense.InClause), p.means[place.clause][:])
			}
		}
		sums := around
		for _, mark := range p.marks[at] {
			vek32.Add_Inplace(sums[:], sense.Row(p.dense, sense.Marked, int(mark)))
		}
		for d, sum := range &sums {
			if sum += vek32.Dot(sense.Row(p.dense, sense.Detect, d)[:local], p.seen[at][:]); sum > p.found[d] {
				p.found[d], p.best[d] = sum, at
			}
		}
	}
}

// apply returns a layer's answer to in, in out.
func (p *pass) apply(l sense.Layer, in, out []float32) {
	copy(out, sense.Row(p.dense, l, len(in)))
	for r, activity := range in {
		if activity != 0 {
			addScaled(out, sense.Row(p.dense, l, r), activity)
		}
	}
}

func (p *pass) activate(from, to int) {
	for i := from; i < to; i++ {
		switch {
		case p.found[i] <= 0 || p.drops(unitDropout):
			p.gain[i] = 0
		case p.dice == nil:
			p.gain[i] = 1
		default:
			p.gain[i] = 1 / (1 - unitDropout*p.noise)
		}
		p.found[i] *= p.gain[i]
	}
}

// score returns the outputs, in log odds.
func (p *pass) score(e *exercise) (scores [sense.Answers]float32) {
	p.embed(e)
	p.surround(e)
	p.detect(e)
	p.activate(0, sense.Width)
	p.apply(sense.Combine, p.found[:sense.Width], p.found[sense.Width:sense.Found])
	p.activate(sense.Width, sense.Found)
	p.apply(sense.Judge, p.found[:sense.Found], scores[:])
	return scores
}

type gist = [sense.GistLen]float32

// ends is sense.Network.Ends. It also returns the activity of its units.
func (p *pass) ends(g gist, facts sense.Pair) (score float32, units gist) {
	for fact := range facts.Each {
		vek32.Add_Inplace(g[:], sense.Row(p.dense, sense.Relate, int(fact)))
	}
	for i := range g {
		g[i] = max(g[i], 0)
	}
	weights := sense.Row(p.dense, sense.Conclude, 0)
	return weights[sense.GistLen] + vek32.Dot(g[:], weights[:sense.GistLen]), g
}

func chanceOf(score float32) float32 { return float32(1 / (1 + math.Exp(-float64(score)))) }

// missesOf returns how each output should change. The stances compete, and each other output stands by itself.
func missesOf(e *exercise, scores *[sense.Answers]float32) (misses [sense.Answers]float32) {
	top, total := vek32.Max(scores[sense.FirstStance:sense.SaysDanger]), 0.0
	for _, score := range scores[sense.FirstStance:sense.SaysDanger] {
		total += math.Exp(float64(score - top))
	}
	for rest := e.known; rest != 0; rest &= rest - 1 {
		o := bits.TrailingZeros64(rest)
		want, got := float32(e.want>>o&1), chanceOf(scores[o])
		if sense.FirstStance <= o && o < sense.SaysDanger {
			want, got = want*(1-6*labelDoubt)+labelDoubt, float32(math.Exp(float64(scores[o]-top))/total)
		}
		misses[o] = want - got
	}
	return misses
}

// unapply adds to a layer's wanted change, and to that of its inputs.
func (p *pass) unapply(l sense.Layer, change, in, misses, inMisses []float32) {
	vek32.Add_Inplace(sense.Row(change, l, len(in)), misses)
	for r, activity := range in {
		if activity != 0 {
			addScaled(sense.Row(change, l, r), misses, activity)
			inMisses[r] += vek32.Dot(sense.Row(p.dense, l, r), misses) * p.gain[r]
		}
	}
}

func (p *pass) learnPairs(e *exercise, change, foundMisses []float32) {
	var g, gistMisses gist
	p.apply(sense.Digest, p.found[:sense.Found], g[:])
	weights, weightChange := sense.Row(p.dense, sense.Conclude, 0), sense.Row(change, sense.Conclude, 0)
	for _, pair := range e.pairs {
		score, units := p.ends(g, pair.facts)
		miss := labelDoubt - chanceOf(score)
		if pair.ends {
			miss += 1 - 2*labelDoubt
		}
		addScaled(weightChange[:sense.GistLen], units[:], miss)
		weightChange[sense.GistLen] += miss
		for i := range units {
			if units[i] > 0 {
				units[i] = miss * weights[i]
			}
		}
		for fact := range pair.facts.Each {
			vek32.Add_Inplace(sense.Row(change, sense.Relate, int(fact)), units[:])
		}
		vek32.Add_Inplace(gistMisses[:], units[:])
	}
	p.unapply(sense.Digest, change, p.found[:sense.Found], gistMisses[:], foundMisses)
}

// learn adds to change how the dense weights should move for e, and leaves in p.words how each word's vector should.
func (p *pass) learn(e *exercise, change []float32) {
	scores := p.score(e)
	misses := missesOf(e, &scores)
	var found [sense.Found]float32
	p.unapply(sense.Judge, change, p.found[:sense.Found], misses[:], found[:])
	if len(e.pairs) > 0 {
		p.learnPairs(e, change, found[:])
	}
	p.unapply(sense.Combine, change, p.found[:sense.Width], found[sense.Width:], found[:])

	seen, means := make([][local]float32, len(p.seen)), make([]vector, len(p.means))
	for d, miss := range found[:sense.Width] {
		if miss == 0 {
			continue
		}
		at, row, rowChange := p.best[d], sense.Row(p.dense, sense.Detect, d), sense.Row(change, sense.Detect, d)
		addScaled(rowChange[:local], p.seen[at][:], miss)
		addScaled(seen[at][:], row[:local], miss)
		for i, c := range [...]int{e.places[at].clause, len(means) - 1} {
			tap := sense.InClause + sense.Tap(i)
			addScaled(tapOf(rowChange, tap), p.means[c][:], miss)
			addScaled(means[c][:], tapOf(row, tap), miss)
		}
		sense.Row(change, sense.Marked, int(sense.Everywhere))[d] += miss
		for _, mark := range p.marks[at] {
			sense.Row(change, sense.Marked, int(mark))[d] += miss
		}
	}
	p.unsurround(e, seen, means)
}

func (p *pass) unsurround(e *exercise, seen [][local]float32, means []vector) {
	for at := len(e.places) - 1; at >= 0; at-- {
		word, clause := p.words[at][:], e.places[at].clause
		copy(word, tapOf(seen[at][:], sense.Self))
		addScaled(word, means[clause][:], p.shares[clause])
		addScaled(word, means[len(means)-1][:], p.shares[len(means)-1])
		if at > 0 {
			vek32.Add_Inplace(word, tapOf(seen[at-1][:], sense.Next))
		}
		if at+1 == len(e.places) {
			continue
		}
		vek32.Add_Inplace(word, tapOf(seen[at+1][:], sense.Previous))
		if later := tapOf(seen[at+1][:], sense.Earlier); e.places[at+1].clause == clause {
			vek32.Add_Inplace(word, later)
			addScaled(tapOf(seen[at][:], sense.Earlier), later, fading)
		}
	}
}

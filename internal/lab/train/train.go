package train

import (
	"math/bits"
	"slices"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
	"crest/internal/step/sense"
)

// What a round of training has, all written anew: each message of the corpus so many times, and so on.
var (
	variants, expansions, tagRepeats = 2, 12, 3
	// strangers is the number of troubles in made-up words.
	strangers = 400
	// replyRepeats is how many times each reply of a talk is.
	replyRepeats = int(knob("rr", 3))
	// publicShare is the share of the public messages.
	publicShare = float64(knob("ps", 0.5))
)

// minUses keeps out the features of made-up names and of single public messages.
const minUses = 5

// Course is what a model is taught from.
type Course struct {
	Corpus, Public []Message
	Talks          []Talk
}

// trainer turns messages into examples.
type trainer struct {
	Course
	*fit
	writer *writer
	// familiar marks the words of English and Spanish. reader and model know only those, which is enough to tell languages apart.
	familiar map[sense.Feature]bool
	model    *sense.Model
	reader   *feature.Extractor
	// publicTexts holds the public messages as the model gets them.
	publicTexts []*sense.Text
	rows        map[sense.Feature]int32
	uses        map[sense.Feature]int
	// wordRows spares listing a word's features at each use, once all have a row.
	wordRows map[*sense.Word][]int32
}

// Train returns a model's weights in their file form, after some rounds.
// The same course and seed give the same file on the same sort of processor.
func Train(c Course, seed uint64, rounds int) ([]byte, error) {
	t, err := newTrainer(c, seed)
	if err != nil {
		return nil, err
	}
	for round := range rounds {
		lessons, err := t.lessons(round)
		if err != nil {
			return nil, err
		}
		t.round(t.examples(lessons), 1-float32(round)/float32(rounds), 1-float32(round+1)/float32(rounds))
	}
	t.debug()
	return t.encoded(), nil
}

func newTrainer(c Course, seed uint64) (*trainer, error) {
	g, err := parseGrammars()
	if err != nil {
		return nil, err
	}
	t := &trainer{Course: c, fit: newFit(seed), writer: newWriter(seed, g, c.Corpus), rows: map[sense.Feature]int32{}, uses: map[sense.Feature]int{}}
	if t.familiar, err = t.familiarWords(); err != nil {
		return nil, err
	}
	if t.model, t.reader, err = readerWith(t.encoded()); err != nil {
		return nil, err
	}
	t.publicTexts = parallel.Map(c.Public, func(m Message) *sense.Text {
		return t.withoutNames(t.reader.Example(&report.Report{Text: m.Text}, false))
	})
	return t, nil
}

func (t *trainer) encoded() []byte {
	weights := t.rounded()
	weights.Familiar = t.familiar
	return weights.Encode()
}

func readerWith(weights []byte) (*sense.Model, *feature.Extractor, error) {
	model, err := sense.Decode(weights)
	return model, feature.NewExtractorWith(rules.Default(), model), err
}

// withoutNames hides the words that are not everyday ones. In real texts they are mostly the
// places of one disaster, and would come to mean whatever was needed there.
func (t *trainer) withoutNames(text *sense.Text) *sense.Text {
	for i := range text.Tokens {
		if token := &text.Tokens[i]; token.Class == sense.Other && !token.Word.Everyday {
			token.Word = sense.Unspelt
		}
	}
	t.model.Lay(text)
	return text
}

// lesson is a message, and the earlier reports that it ends or leaves standing.
type lesson struct {
	Message
	earlier []earlier
	text    *sense.Text
	pairs   []pair
	// public is true of a real message, and again if an earlier round had it.
	public, again bool
}

// lessons returns those of one round. Reports are read by the model as it then is, so the first round has no pairs.
func (t *trainer) lessons(round int) ([]lesson, error) {
	tags, err := Parse(tagsFile)
	if err != nil {
		return nil, err
	}
	_, current, err := readerWith(t.encoded())
	if err != nil {
		return nil, err
	}
	var all []lesson
	for _, m := range t.writer.drafts(t.Corpus) {
		all = append(all, lesson{Message: t.writer.vary(m), earlier: t.writer.unrelatedTo(m)})
	}
	for _, m := range slices.Repeat(tags, tagRepeats) { // These teach which tags say by themselves that a life is in danger.
		all = append(all, lesson{Message: Message{Tags: []string{m.Text}, Maybe: anyKind, Danger: m.Danger}})
	}
	all = parallel.Map(append(all, t.writer.replies(t.Talks)...), func(l lesson) lesson {
		l.text = t.reader.Example(&report.Report{Text: l.Text, Tags: l.Tags}, false)
		if t.model.Lay(l.text); round > 0 {
			l.pairs = pairsOf(current, &l)
		}
		return l
	})
	for i, m := range t.Public {
		unglossed := m.Language == unknownLanguage && len(t.publicTexts[i].Source) == 0
		if share := publicShare; !unglossed && (round == 0 || t.writer.chance(share) && (m.Stance != Chatter || t.writer.chance(0.5))) {
			all = append(all, lesson{Message: m, text: t.publicTexts[i], public: true, again: round > 0})
		}
	}
	return all, nil
}

func (t *trainer) examples(lessons []lesson) []example {
	t.wordRows = map[*sense.Word][]int32{}
	uses := map[*sense.Word]int{}
	var words []*sense.Word
	for _, l := range lessons {
		for _, p := range l.text.Places {
			if _, listed := uses[p.Word]; !listed {
				words, uses[p.Word] = append(words, p.Word), 0
			}
			if !l.again {
				uses[p.Word]++
			}
		}
	}
	var features []sense.Feature
	for _, w := range words {
		for _, f := range w.Features() {
			features, t.uses[f] = append(features, f), t.uses[f]+uses[w]
		}
	}
	slices.Sort(features)
	for _, f := range slices.Compact(features) {
		if _, known := t.rows[f]; !known && t.uses[f] >= minUses {
			t.rows[f] = t.addRow(f)
		}
	}
	all := make([]example, len(lessons))
	for i := range lessons {
		all[i] = t.example(&lessons[i])
	}
	return all
}

func (t *trainer) rowsOf(w *sense.Word) []int32 {
	rows, listed := t.wordRows[w]
	if !listed {
		for _, f := range w.Features() {
			if row, known := t.rows[f]; known {
				rows = append(rows, row)
			}
		}
		t.wordRows[w] = rows
	}
	return rows
}

func (t *trainer) example(l *lesson) example {
	e := example{pairs: l.pairs, places: make([]place, 0, len(l.text.Places))}
	e.want, e.known = l.targets()
	for from, to, clause := 0, 0, 0; from < len(l.text.Places); from, clause = to, clause+1 {
		to = l.text.ClauseEnd(from)
		for at := from; at < to; at++ {
			e.places = append(e.places, place{t.rowsOf(l.text.Places[at].Word), l.text.MarksAt(at), clause})
		}
	}
	return e
}

// targets returns the outputs that should hold, and those that are known. In a model-written trouble, a kind that the lexicon
// finds stated is not held against the model, since the label may just have left it out.
// In a public text with some kinds labelled, any other is held against it unless the lexicon has some clue to that.
func (l *lesson) targets() (want, known uint64) {
	m, text := l.Message, l.text
	m.Kinds |= m.IfStated & text.Stated()
	if m.Kinds&sense.SetOf("building") != 0 {
		m.Kinds |= text.Clued() & sense.SetOf("collapse") // which most labels leave out
	}
	if l.public && m.Maybe != anyKind {
		m.Maybe &= text.Clued()
	}
	if !l.public && m.Stance != Chatter {
		m.Maybe |= text.Stated() &^ m.Not
	}
	want, known = uint64(m.Kinds), uint64(anyKind&^m.Maybe|m.Kinds)
	teach := func(output int, isKnown, holds bool) {
		if isKnown {
			known |= 1 << output
		}
		if holds {
			want |= 1 << output
		}
	}
	for stance, output := range stanceOutputs {
		teach(output, m.Stance != Unlabelled, m.Stance == stance)
	}
	teach(sense.Danger, m.Danger || !m.MaybeDanger, m.Danger)
	teach(sense.Dying, m.Dying || m.Steady, m.Dying)
	teach(sense.Recants, m.Recants || m.Concludes, m.Recants)
	return want, known
}

// earlier is a report that a lesson follows.
type earlier struct {
	text string
	// kinds stands in for a text: the report is of just what the lesson speaks of.
	kinds  sense.Set
	ticked bool
	ends   bool
}

func pairsOf(reader *feature.Extractor, l *lesson) (pairs []pair) {
	if len(l.earlier) == 0 {
		return nil
	}
	news := reader.NewsOf(l.Text)
	for _, e := range l.earlier {
		if e.kinds != 0 { // The built-in rules number the model's kinds from 1.
			pairs = append(pairs, pair{reader.Pair(&news, reader.Fitting(&news, feature.Kind(1+bits.TrailingZeros64(uint64(e.kinds))))), e.ends})
		} else if f := reader.Extract(&report.Report{Text: e.text, Danger: e.ticked}, nil); f.Stance == feature.Happening {
			pairs = append(pairs, pair{reader.Pair(&news, f.Trouble()), e.ends})
		}
	}
	return pairs
}

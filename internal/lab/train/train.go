package train

import (
	"cmp"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
	"crest/internal/step/sense"
)

// The settings of training. journal/trained-reader.md has what each is worth.
const (
	// How many times each message of the corpus, and each pattern, is written anew.
	variants, expansions = 12, 100
	// entryRepeats is how many times each entry of the lexicon is.
	entryRepeats = 4
	// tagRepeats is how many times each line of tags.txt is.
	tagRepeats = 30
	// publicRepeats keeps the real messages from being outweighed by those.
	publicRepeats = 3
	// strangers is the number of troubles in made-up words.
	strangers = 2000
	passes    = 4
	rate      = 0.7
	// damping keeps a rare feature's first steps small.
	damping = 10
	// dropout is the share of an example's features that each pass ignores, so that none is relied on.
	dropout = 0.35
	// familyDropout is how often the early passes ignore a whole family, so that each can read a text
	// that the others cannot. The later passes must not, or "not out" stays a denial by its words alone.
	familyDropout, earlyPasses = 0.3, 2
	// fade is the share of each weight that a round takes away.
	fade = 0.04
	// minError spares the weights an update from an output that is already right.
	minError = 0.02
)

// minWeight is the least that is kept, in the model's units, for the kinds and for the
// judgements. Their many small weights are mostly against, so dropping more makes false calls.
var minWeight = [2]float64{2.5, 1.5}

// minFeature is the weight that a feature must reach for some output. A smaller table is quicker to read by.
const minFeature = 3

// trust scales the steps of each family's features, for the kinds and for the
// judgements. A family with little is leaned on only where the others fall short.
var trust = [sense.Families][2]float32{
	sense.Spelling: {1, 1.5}, sense.Letters: {0.5, 0.5}, sense.Topic: {3, 1.5}, sense.Field: {3, 1.5}, sense.WordPair: {0.3, 1},
	sense.Shape: {0, 1.2}, sense.Lexicon: {2, 1}, sense.TopicPair: {0.6, 1}, sense.Source: {0.7, 0.7},
}

// example is a message as features, with its targets.
type example struct {
	// parts holds the features of the whole text, and then those of each clause.
	parts [][]int32
	want  uint64 // by output
	known uint64
	// emphasis is how much the clauses count for the kinds.
	emphasis float32
}

// trainer gathers examples.
type trainer struct {
	reader   *feature.Extractor
	rows     map[sense.Feature]int32
	features []sense.Feature
	// wordRows spares listing a word's features at each use.
	wordRows map[*sense.Word][]int32
	examples []example
}

// Train returns a model's weights in their file form. They are the mean of a model
// for each seed, since one alone reads a doubtful text by the luck of its draws.
// The same messages and seeds give the same file on the same sort of processor.
func Train(corpus, public []Message, seeds []uint64) ([]byte, error) {
	shared, err := newCourse(corpus, public)
	if err != nil {
		return nil, err
	}
	members := make([]map[sense.Feature]*row, len(seeds))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, seed := range seeds {
		workers.Go(func() (err error) {
			members[i], err = shared.trainOne(seed)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	weights := quantisedMean(members)
	for feature, mark := range shared.words {
		weights[feature] = append(weights[feature], mark...)
	}
	return sense.Encode(weights), nil
}

// course is what all members are taught from.
type course struct {
	corpus, public []Message
	// publicTexts holds the public messages as the model gets them.
	publicTexts []*sense.Text
	grammars    grammars
	// words marks the familiar ones. reader knows only those, which is enough to tell languages apart.
	words  map[sense.Feature][]sense.Weight
	reader *feature.Extractor
}

func newCourse(corpus, public []Message) (_ *course, err error) {
	c := &course{corpus: corpus, public: public}
	if c.grammars, err = parseGrammars(); err != nil {
		return nil, err
	}
	if c.words, err = c.familiarWords(); err != nil {
		return nil, err
	}
	if c.reader, err = readerWith(c.words); err != nil {
		return nil, err
	}
	c.publicTexts = parallel.Map(public, func(m Message) *sense.Text {
		return withoutNames(c.reader.Example(&report.Report{Text: m.Text}, false))
	})
	return c, nil
}

func readerWith(weights map[sense.Feature][]sense.Weight) (*feature.Extractor, error) {
	model, err := sense.Decode(sense.Encode(weights))
	return feature.NewExtractorWith(rules.Default(), model), err
}

func (c *course) trainOne(seed uint64) (map[sense.Feature]*row, error) {
	t := &trainer{reader: c.reader, rows: map[sense.Feature]int32{}, wordRows: map[*sense.Word][]int32{}}
	w := newWriter(seed, c.grammars, c.corpus)
	for _, m := range w.drafts(c.corpus) {
		t.add(w.vary(m))
	}
	if err := t.addTags(); err != nil {
		return nil, err
	}
	var repeated []int
	for i, m := range c.public {
		if m.Language == unknownLanguage && c.publicTexts[i].Language == "" {
			continue
		}
		if t.addText(m, c.publicTexts[i], false); m.Stance != Chatter { // of which there is plenty
			repeated = append(repeated, len(t.examples)-1)
		}
	}
	t.dropRare()
	for _, i := range slices.Repeat(repeated, publicRepeats-1) {
		t.examples = append(t.examples, t.examples[i])
	}
	fitted, weights := t.fit(seed), map[sense.Feature]*row{}
	for n, feature := range t.features {
		weights[feature] = fitted.effective(n)
	}
	return weights, nil
}

// addTags teaches which tags say by themselves that a life is in danger.
func (t *trainer) addTags() error {
	tags, err := Parse(tagsFile)
	for _, m := range slices.Repeat(tags, tagRepeats) {
		t.add(Message{Tags: []string{m.Text}, Maybe: anyKind, Danger: m.Danger})
	}
	return err
}

// withoutNames hides the words that are not everyday ones. In real texts they are mostly the
// places of one disaster, and would come to mean whatever was needed there.
func withoutNames(text *sense.Text) *sense.Text {
	for i := range text.Tokens {
		if token := &text.Tokens[i]; token.Class == sense.Other && !token.Word.Everyday {
			token.Word = sense.Unspelt
		}
	}
	text.Analyse()
	return text
}

func (t *trainer) add(m Message) {
	text := t.reader.Example(&report.Report{Text: m.Text, Tags: m.Tags}, false)
	text.Analyse()
	t.addText(m, text, true)
}

// addText makes an example of m. If lenient, a kind that the lexicon finds stated in
// a trouble is not held against the model, since the label may just have left it out.
// Otherwise, of a text with some kinds labelled, any other is held against it unless the lexicon has some clue to that.
func (t *trainer) addText(m Message, text *sense.Text, lenient bool) {
	m.Kinds |= m.IfStated & text.Stated()
	if m.Kinds&sense.SetOf("building") != 0 {
		m.Kinds |= text.Clued() & sense.SetOf("collapse") // which most labels leave out
	}
	if !lenient && m.Maybe != anyKind {
		m.Maybe &= text.Clued()
	}
	if lenient && m.Stance != Chatter {
		m.Maybe |= text.Stated() &^ m.Not
	}
	e := example{want: uint64(m.Kinds), known: uint64(anyKind&^m.Maybe | m.Kinds), emphasis: float32(text.Emphasis()) / sense.FullEmphasis}
	teach := func(output int, known, want bool) {
		if known {
			e.known |= 1 << output
		}
		if want {
			e.want |= 1 << output
		}
	}
	for stance, output := range stanceOutputs {
		teach(output, m.Stance != Unlabelled, m.Stance == stance)
	}
	teach(sense.Danger, m.Stance != Dispute && (m.Danger || !m.MaybeDanger), m.Danger)
	teach(sense.Dying, m.Dying || m.Steady, m.Dying)
	e.parts = [][]int32{t.rowsOf(nil, text.Whole)}
	for _, c := range text.Clauses {
		p := t.rowsOf(nil, c.Features)
		for _, token := range text.Tokens[c.From:c.To] {
			if t.wordRows[token.Word] == nil {
				t.wordRows[token.Word] = t.rowsOf(nil, token.Word.Features())
			}
			p = append(p, t.wordRows[token.Word]...)
		}
		e.parts = append(e.parts, p)
	}
	t.examples = append(t.examples, e)
}

func (t *trainer) rowsOf(rows []int32, features []sense.Feature) []int32 {
	for _, f := range features {
		n, known := t.rows[f]
		if !known {
			n = int32(len(t.features))
			t.rows[f], t.features = n, append(t.features, f)
		}
		rows = append(rows, n)
	}
	return rows
}

// minUses keeps out the features of made-up names and of single public messages.
const minUses = 6

// dropRare renumbers the rows without the rare features.
func (t *trainer) dropRare() {
	uses := make([]int32, len(t.features))
	for _, e := range t.examples {
		for _, part := range e.parts {
			for _, n := range part {
				uses[n]++
			}
		}
	}
	var kept []sense.Feature
	renumbered := make([]int32, len(uses))
	for n, f := range t.features {
		if renumbered[n] = -1; uses[n] >= minUses {
			renumbered[n], kept = int32(len(kept)), append(kept, f)
		}
	}
	for _, e := range t.examples {
		for i, part := range e.parts {
			e.parts[i] = part[:0]
			for _, n := range part {
				if renumbered[n] >= 0 {
					e.parts[i] = append(e.parts[i], renumbered[n])
				}
			}
		}
	}
	t.features, t.rows, t.wordRows = kept, nil, nil
}

// quantisedMean rounds the members' mean weights, and drops the small ones.
func quantisedMean(members []map[sense.Feature]*row) map[sense.Feature][]sense.Weight {
	sums := map[sense.Feature]*row{}
	for _, member := range members {
		for feature, weights := range member {
			sum := cmp.Or(sums[feature], new(row))
			for o, w := range weights {
				sum[o] += w
			}
			sums[feature] = sum
		}
	}
	all, least := map[sense.Feature][]sense.Weight{}, minFeature*float32(len(members))/sense.Unit
	for feature, sum := range sums {
		if slices.Max(sum[:]) < least && slices.Min(sum[:]) > -least {
			continue
		}
		for o, w := range sum {
			if value := float64(w) * sense.Unit / float64(len(members)); math.Abs(value) >= minWeight[min(o/len(sense.Kinds), 1)] {
				all[feature] = append(all[feature], sense.Weight{Output: uint8(o), Value: int8(max(min(math.Round(value), math.MaxInt8), math.MinInt8))})
			}
		}
	}
	return all
}

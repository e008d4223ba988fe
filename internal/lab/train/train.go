package train

import (
	"maps"
	"math"
	"slices"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/sense"
)

// The settings of training. journal/trained-reader.md has what each is worth.
var (
	// How many times each message of the corpus, each pattern and each entry of the lexicon is written anew.
	variants, expansions, repeats float64 = 8, 250, 4
	passes                        float64 = 4
	rate                          float64 = 0.18
	// damping keeps a rare feature's first steps small.
	damping float64 = 10
	// dropout is the share of an example's features that each pass ignores, so that none is relied on.
	dropout float64 = 0.15
	// fade is the share of each weight that a round takes away.
	fade float64 = 0.01
	// minError spares the weights an update from an output that is already right.
	minError float64 = 0.02
	// The least weights that are kept, in the model's units: of any feature, and of a word that only the vectors know.
	minWeight, minVectorWeight float64 = 3, 10
)

// trust scales the steps of each family's features, for the kinds and for the
// judgements. A family with little is leaned on only where the others fall short.
var (
	trust = [sense.Families][2]float32{
		sense.Spelling: {1, 1.5}, sense.Letters: {0.3, 0.1}, sense.Topic: {3, 2}, sense.WordPair: {0.3, 1},
		sense.MixedPair: {0.1, 0.5}, sense.Shape: {0.1, 0.7}, sense.Lexicon: {1, 2}, sense.TopicPair: {1, 1},
	}
	vectorTrust = [2]float32{6, 5}
)

// example is a message as features, with its targets.
type example struct {
	// parts holds the features of the whole text, and then those of each clause.
	parts []part
	want  uint64 // by output
	known uint64
}

type part struct {
	rows    []int32
	vectors [][]float32
}

// trainer gathers examples.
type trainer struct {
	reader   *feature.Extractor
	vectors  Vectors
	rows     map[sense.Feature]int32
	features []sense.Feature
	familiar map[sense.Feature]int
	examples []example
}

// Train returns a model's weights in their file form. The same messages and seed
// give the same file on the same sort of processor.
func Train(corpus, public []Message, vectors Vectors, seed uint64) ([]byte, error) {
	blank, err := sense.Decode(sense.Encode(nil))
	if err != nil {
		return nil, err
	}
	r := rules.Default()
	t := &trainer{
		reader: feature.NewExtractorWith(r, blank), vectors: vectors,
		rows: map[sense.Feature]int32{}, familiar: map[sense.Feature]int{},
	}
	g, err := parseGrammar(patternsFile)
	if err != nil {
		return nil, err
	}
	w := newWriter(seed, g, &r.Lexicon, corpus)
	for _, m := range corpus {
		t.noteWords(m.Text, familiarUses)
		for range int(variants) {
			switch draw := w.Float64(); {
			case draw < 0.35:
				t.add(w.vary(w.join(m)), true)
			case draw > 0.95 && m.Stance == Trouble && m.Kinds != 0 && rumourLike(m.Text):
				t.add(w.vary(w.doubt(m)), true)
			default:
				t.add(w.vary(m), true)
			}
		}
	}
	for _, pattern := range g.patterns {
		for range int(expansions) {
			m := w.expand(pattern)
			if w.chance(0.15) {
				m = w.join(m)
			}
			t.noteWords(m.Text, 1)
			t.add(w.vary(m), true)
		}
	}
	for range int(repeats) {
		for _, m := range w.fromLexicon() {
			t.add(w.vary(m), true)
		}
	}
	for _, m := range w.fromAnyWords(slices.Sorted(maps.Keys(vectors))) {
		t.add(w.vary(m), true)
	}
	for _, m := range public {
		t.noteWords(m.Text, 1)
		t.add(m, false)
	}
	t.dropRare()
	return sense.Encode(t.quantised(t.fit(seed), blank)), nil
}

// familiarUses is how often the public messages, which have stray words of other
// languages, must use a word for it to be familiar.
const familiarUses = 3

func (t *trainer) noteWords(text string, uses int) {
	for _, token := range t.reader.Example(&report.Report{Text: text}).Tokens {
		if features := token.Word.Features(); len(features) > 0 {
			t.familiar[features[0]] += uses
		}
	}
}

// add makes an example of m. If lenient, a kind that the lexicon finds stated in
// a trouble is not held against the model, since the label may just have left it out.
func (t *trainer) add(m Message, lenient bool) {
	text := t.reader.Example(&report.Report{Text: m.Text, Tags: m.Tags})
	m.Kinds |= m.IfStated & text.Stated()
	if lenient && m.Stance != Chatter {
		m.Maybe |= text.Stated() &^ m.Not
	}
	e := example{want: uint64(m.Kinds), known: uint64(anyKind&^m.Maybe | m.Kinds)}
	teach := func(output int, known, want bool) {
		if known {
			e.known |= 1 << output
		}
		if want {
			e.want |= 1 << output
		}
	}
	teach(sense.Trouble, m.Stance != Unlabelled, m.Stance == Trouble)
	teach(sense.Dispute, m.Stance != Unlabelled, m.Stance == Dispute)
	teach(sense.Danger, m.Stance != Dispute && (m.Danger || !m.MaybeDanger), m.Danger)
	e.parts = []part{{rows: t.rowsOf(nil, text.Whole)}}
	for _, c := range text.Clauses {
		p := part{rows: t.rowsOf(nil, c.Features)}
		for _, token := range text.Tokens[c.From:c.To] {
			p.rows = t.rowsOf(p.rows, token.Word.Features())
			if v := t.vectors[token.Word.Text]; v != nil {
				p.vectors = append(p.vectors, v)
			}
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
const minUses = 3

// dropRare renumbers the rows without the rare features.
func (t *trainer) dropRare() {
	uses := make([]int32, len(t.features))
	for _, e := range t.examples {
		for _, part := range e.parts {
			for _, n := range part.rows {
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
			e.parts[i].rows = part.rows[:0]
			for _, n := range part.rows {
				if renumbered[n] >= 0 {
					e.parts[i].rows = append(e.parts[i].rows, renumbered[n])
				}
			}
		}
	}
	t.features, t.rows = kept, nil
}

// quantised folds what each word's vector adds into the word's own weights, so
// that the reader needs no vectors.
func (t *trainer) quantised(f *fit, blank *sense.Model) map[sense.Feature][]sense.Weight {
	rows := map[sense.Feature]*row{}
	for n, feature := range t.features {
		rows[feature] = f.effective(n)
	}
	least := map[sense.Feature]float64{}
	for _, text := range slices.Sorted(maps.Keys(t.vectors)) {
		id := blank.Word(text).Features()[0]
		if t.familiar[id] = familiarUses; rows[id] == nil {
			rows[id], least[id] = new(row), minVectorWeight
		}
		f.addVector(rows[id], t.vectors[text], float32(1-dropout))
	}
	all := map[sense.Feature][]sense.Weight{}
	for feature, weights := range rows {
		for o, w := range weights {
			if value := math.Round(float64(w) * sense.Unit); math.Abs(value) >= max(minWeight, least[feature]) {
				all[feature] = append(all[feature], sense.Weight{Output: uint8(o), Value: int16(value)})
			}
		}
	}
	for feature, uses := range t.familiar {
		if uses >= familiarUses {
			all[feature] = append(all[feature], sense.Weight{Output: uint8(sense.Familiar), Value: 1})
		}
	}
	return all
}

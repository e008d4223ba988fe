package train

import (
	"embed"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
	"crest/internal/step/sense"
)

// What a round of training has, all written anew: each message of the corpus twice, each pattern so many times, and so on.
const (
	netExpansions, netTagRepeats = 20, 3
	// replyRepeats is how many times each reply of a talk is.
	replyRepeats = 5
	// publicShare is the share of the public messages.
	publicShare = 0.5
)

// leastUses keeps out the features of made-up names and of single public messages.
const leastUses = 5

// Course is what a network is taught from.
type Course struct {
	Corpus, Public []Message
	Talks          []Talk
	// Linear is the model that the network is to give a second opinion to.
	Linear *sense.Model
}

// NewCourse returns the model-written messages and talks, for a network that is to read beside a linear model.
func NewCourse(linear *sense.Model) (Course, error) {
	corpus, corpusErr := Corpus()
	chatty, chattyErr := Chatty()
	talks, err := Talks()
	return Course{Corpus: append(corpus, chatty...), Talks: talks, Linear: linear}, errors.Join(corpusErr, chattyErr, err)
}

// tutor turns messages into examples.
type tutor struct {
	Course
	*netFit
	writer *writer
	// reader has no network.
	reader *feature.Extractor
	// blank only lays out texts.
	blank *sense.Network
	// publicTexts holds the public messages as the model gets them.
	publicTexts []*sense.Text
	rows        map[sense.Feature]int32
	uses        map[sense.Feature]int
	// wordRows spares listing a word's features at each use, once all have a row.
	wordRows map[*sense.Word][]int32
}

// Network returns a network's weights in their file form, after some rounds.
// The same course and seed give the same file on the same sort of processor.
func Network(c Course, seed uint64, rounds int) ([]byte, error) {
	t, err := newTutor(c, seed)
	if err != nil {
		return nil, err
	}
	err = t.teach(rounds)
	return t.encoded(), err
}

func (t *tutor) teach(rounds int) error {
	for round := range rounds {
		lessons, err := t.lessons(round)
		if err != nil {
			return err
		}
		t.round(t.examples(lessons), 1-float32(round)/float32(rounds), 1-float32(round+1)/float32(rounds))
	}
	return nil
}

func newTutor(c Course, seed uint64) (*tutor, error) {
	g, err := parseGrammars()
	if err != nil {
		return nil, err
	}
	t := &tutor{Course: c, netFit: newNetFit(seed), writer: newWriter(seed, g, slices.DeleteFunc(slices.Clone(c.Corpus), Message.hasSlots)), rows: map[sense.Feature]int32{}, uses: map[sense.Feature]int{}}
	t.reader = feature.NewExtractorWith(rules.Default(), c.Linear.With(nil))
	if t.blank, err = sense.DecodeNetwork(t.encoded()); err != nil {
		return nil, err
	}
	t.publicTexts = parallel.Map(c.Public, func(m Message) *sense.Text {
		text := withoutNames(t.reader.Example(&report.Report{Text: m.Text}, false))
		t.blank.Lay(text)
		return text
	})
	return t, nil
}

func (t *tutor) encoded() []byte { return t.rounded().Encode() }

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
func (t *tutor) lessons(round int) ([]lesson, error) {
	tags, err := Parse(tagsFile)
	if err != nil {
		return nil, err
	}
	soFar, err := sense.DecodeNetwork(t.encoded())
	if err != nil {
		return nil, err
	}
	current := feature.NewExtractorWith(rules.Default(), t.Linear.With(soFar))
	var all []lesson
	for _, m := range t.writer.netDrafts(t.Corpus) {
		all = append(all, lesson{Message: t.writer.vary(m), earlier: t.writer.unrelatedTo(m)})
	}
	for _, m := range slices.Repeat(tags, netTagRepeats) { // These teach which tags say by themselves that a life is in danger.
		all = append(all, lesson{Message: Message{Tags: []string{m.Text}, Maybe: anyKind, Danger: m.Danger}})
	}
	all = parallel.Map(append(all, t.writer.replies(t.Talks)...), func(l lesson) lesson {
		l.text = t.reader.Example(&report.Report{Text: l.Text, Tags: l.Tags}, false)
		if t.blank.Lay(l.text); round > 0 {
			l.pairs = pairsOf(current, &l)
		}
		return l
	})
	for i, m := range t.Public {
		unglossed := m.Language == unknownLanguage && len(t.publicTexts[i].Source) == 0
		if !unglossed && (round == 0 || t.writer.chance(publicShare) && (m.Stance != Chatter || t.writer.chance(0.5))) {
			all = append(all, lesson{Message: m, text: t.publicTexts[i], public: true, again: round > 0})
		}
	}
	return all, nil
}

func (t *tutor) examples(lessons []lesson) []exercise {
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
		for _, f := range w.NetworkFeatures() {
			features, t.uses[f] = append(features, f), t.uses[f]+uses[w]
		}
	}
	slices.Sort(features)
	for _, f := range slices.Compact(features) {
		if _, known := t.rows[f]; !known && t.uses[f] >= leastUses {
			t.rows[f] = t.addRow(f)
		}
	}
	all := make([]exercise, len(lessons))
	for i := range lessons {
		all[i] = t.exercise(&lessons[i])
	}
	return all
}

func (t *tutor) rowsOf(w *sense.Word) []int32 {
	rows, listed := t.wordRows[w]
	if !listed {
		for _, f := range w.NetworkFeatures() {
			if row, known := t.rows[f]; known {
				rows = append(rows, row)
			}
		}
		t.wordRows[w] = rows
	}
	return rows
}

func (t *tutor) exercise(l *lesson) exercise {
	e := exercise{pairs: l.pairs, places: make([]place, 0, len(l.text.Places))}
	e.want, e.known = l.targets()
	for from, to, clause := 0, 0, 0; from < len(l.text.Places); from, clause = to, clause+1 {
		to = l.text.EndOfClause(from)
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
		teach(sense.FirstStance+slices.Index(sense.Stances[:], output), m.Stance != Unlabelled, m.Stance == stance)
	}
	teach(sense.SaysDanger, m.Danger || !m.MaybeDanger, m.Danger)
	teach(sense.SaysDying, m.Dying || m.Steady, m.Dying)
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
	over := reader.AsEnding(l.Text)
	if over == nil {
		return nil
	}
	for _, e := range l.earlier {
		if e.kinds != 0 { // The built-in rules number the model's kinds from 1.
			pairs = append(pairs, pair{over.Pair(reader.Fitting(&over.Opinion.News, feature.Kind(1+bits.TrailingZeros64(uint64(e.kinds))))), e.ends})
		} else if f := reader.Extract(&report.Report{Text: e.text, Danger: e.ticked}, nil); f.Stance == feature.Happening {
			pairs = append(pairs, pair{over.Pair(f.Trouble()), e.ends})
		}
	}
	return pairs
}

//go:embed chatty/*.txt
var chattyFiles embed.FS

// Chatty returns the model-written messages in chatty/, which only the network is taught. They may have the slots of patterns.
func Chatty() (all []Message, _ error) {
	files, _ := chattyFiles.ReadDir("chatty") // They are embedded.
	for _, file := range files {
		text, _ := chattyFiles.ReadFile("chatty/" + file.Name())
		messages, err := Parse(string(text))
		if err != nil {
			return nil, fmt.Errorf("chatty/%s: %w", file.Name(), err)
		}
		for _, m := range messages {
			if language := file.Name()[:2]; language != "en" { // which has the Spanish too
				m.Language = language
			}
			all = append(all, m)
		}
	}
	return all, nil
}

// netDrafts is drafts for one round of a network's training.
func (w *writer) netDrafts(corpus []Message) (drafts []Message) {
	for _, m := range corpus {
		if !m.hasSlots() {
			drafts = append(drafts, w.recast(m), w.recast(m))
		}
		for n := 0; m.hasSlots() && n < netExpansions; n++ {
			drafts = append(drafts, w.recast(w.expand(m)))
		}
	}
	for _, language := range slices.Sorted(maps.Keys(w.grammars)) {
		for _, pattern := range slices.Repeat(w.grammars[language].patterns, netExpansions) {
			pattern.Language = language
			m := w.expand(pattern)
			if w.chance(0.25) {
				m = w.join(m)
			}
			drafts = append(drafts, m)
		}
	}
	return slices.Concat(drafts, w.fromAnyWords()[:strangers/4], w.fromLexicon())
}

func (m Message) hasSlots() bool { return strings.Contains(m.Text, "{") }

// recast sometimes joins m to other messages, or doubts it.
func (w *writer) recast(m Message) Message {
	switch draw := w.Float64(); {
	case draw < 0.35:
		return w.join(m)
	case draw < 0.4 && (m.Danger || m.Stance == Chatter):
		return w.bury(m)
	case draw > 0.9 && m.Stance == Trouble && m.Kinds != 0 && w.rumourLike(m):
		return w.doubt(m)
	}
	return m
}

// bury puts m among much other talk, which changes no label.
func (w *writer) bury(m Message) Message {
	m.Language = m.language()
	for range 2 + w.IntN(4) {
		other := w.like(m, pick(w, []Stance{Chatter, Chatter, Question, Offer}))
		if m.Maybe |= other.Maybe | other.Kinds; m.Stance == Chatter && other.Stance != Chatter {
			continue
		}
		if w.chance(0.3) {
			m.Text, other.Text = other.Text, m.Text
		}
		m.Text = other.Text + w.oneOf(". |, ") + m.Text
	}
	return m
}

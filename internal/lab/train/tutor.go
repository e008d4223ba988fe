package train

import (
	"errors"
	"maps"
	"math/bits"
	"slices"

	"crest/internal/model/report"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
	"crest/internal/step/sense"
)

// Course is what a model is taught from.
type Course struct {
	Corpus, Public []Message
	Talks          []Talk
	// Settled are readings that no model may get wrong.
	Settled []Settled
	// From, unless nil, is a model to go on from. Far fewer of its readings change than if training starts anew.
	From *sense.Model
	// Progress, unless nil, is told after each round how many of those are still misread.
	Progress func(round, misread int)
}

// NewCourse returns all that is model-written.
func NewCourse() (Course, error) {
	corpus, corpusErr := Corpus()
	talks, talksErr := Talks()
	settled, err := AllSettled()
	for _, s := range settled {
		if s.after == nil && s.Text != "" && (s.Danger && len(s.Tags) == 0 || s.Specific) { // These are also taught in other words around them.
			s.Language = s.language() // Some are in other languages, so none may make a word familiar.
			corpus = append(corpus, s.Message)
		}
	}
	return Course{Corpus: corpus, Talks: talks, Settled: settled}, errors.Join(corpusErr, talksErr, err)
}

const (
	// publicShare is the share of the public messages that a round has. With more, their noisy labels are learnt by heart.
	publicShare = 0.35
	// leastUses keeps out the features of made-up names and of single public messages.
	leastUses = 5
	// After the last round come up to mostMends short ones, at mendingRate, until no settled reading is wrong.
	mostMends, mendingRate, mendingLen = 40, 0.04, 12_000
	// resumingRate is the share of the full rates at which training goes on from an earlier model.
	resumingRate = 0.3
	// drills is how many more times a round has a settled reading, for each time that it was found wrong.
	drills = 2
)

// tutor turns messages into exercises.
type tutor struct {
	Course
	*fit
	writer *writer
	tags   []Message
	words  map[sense.Feature]sense.Usage
	// blank only lays out texts, and current reads by the weights of the last round.
	blank, current *Judge
	weights        []byte
	// public and settled are the lessons that are the same in each round. wrong counts how often each of the second was misread.
	public, settled []lesson
	wrong           []int
	rows            map[sense.Feature]int32
	uses            map[sense.Feature]int
}

// Train returns a model's weights in their file form, after some rounds.
// The same course and seed give the same file on the same sort of processor.
func Train(c Course, seed uint64, rounds int) ([]byte, error) {
	t, err := newTutor(c, seed)
	if err != nil {
		return nil, err
	}
	t.teach(rounds)
	return t.weights, nil
}

func newTutor(c Course, seed uint64) (*tutor, error) {
	g, grammarErr := parseGrammars()
	tags, err := Parse(tagsFile)
	if err := errors.Join(grammarErr, err); err != nil {
		return nil, err
	}
	t := &tutor{Course: c, fit: newFit(seed), writer: newWriter(seed, g, c.Corpus), tags: tags, rows: map[sense.Feature]int32{}, uses: map[sense.Feature]int{}}
	t.writer.talks = c.Talks
	t.takeStock()
	t.words = t.familiarWords()
	if c.From != nil {
		earlier := c.From.Weights()
		t.resume(earlier)
		for row, f := range t.features {
			t.rows[f] = int32(row)
		}
		for word, usage := range earlier.Words {
			t.words[word] = max(t.words[word], usage)
		}
	}
	t.takeStock()
	t.blank, t.wrong = t.current, make([]int, len(c.Settled))
	t.public = parallel.Map(c.Public, func(m Message) lesson {
		l := t.laidOut(lesson{Message: m, public: true})
		hideNames(l.text)
		return l
	})
	t.public = slices.DeleteFunc(t.public, lesson.misleads)
	t.settled = parallel.Map(c.Settled, func(s Settled) lesson { return t.laidOut(s.lesson()) })
	t.admit(t.public)
	return t, nil
}

func (t *tutor) takeStock() {
	t.weights = t.encoded(t.words)
	model, _ := sense.Decode(t.weights) // It has just been encoded.
	t.current = NewJudge(model)
}

func (t *tutor) teach(rounds int) {
	var all []*exercise
	misread, rate := 0, float32(1)
	if t.From != nil {
		rate = resumingRate
	}
	for round := 0; round < rounds || round < rounds+mostMends && misread > 0; round++ {
		if round < rounds {
			withPairs := round > 0 || t.From != nil
			all = t.exercises(t.lessons(), withPairs)
			t.round(slices.Concat(all, t.drill(withPairs)), rate*(1-float32(round)/float32(rounds)), rate*(1-float32(round+1)/float32(rounds)))
		} else {
			t.dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			t.round(slices.Concat(all[:min(len(all), mendingLen)], t.drill(true)), mendingRate, 0)
		}
		t.takeStock()
		if misread = t.countMisread(2*round >= rounds); t.Progress != nil {
			t.Progress(round+1, misread)
		}
	}
}

// countMisread returns how many settled readings are wrong, and if asked, notes them for more drill.
func (t *tutor) countMisread(note bool) (n int) {
	for i, miss := range parallel.Map(t.Settled, t.current.Misreads) {
		if miss != "" {
			n++
		}
		if miss != "" && note {
			t.wrong[i]++
		}
	}
	return n
}

// drill returns the exercises of the settled readings.
func (t *tutor) drill(withPairs bool) (all []*exercise) {
	for i, e := range t.exercises(t.settled, withPairs) {
		whole := *e
		whole.whole = true
		all = append(append(all, e), slices.Repeat([]*exercise{&whole}, drills*t.wrong[i])...)
	}
	return all
}

// lesson is a message, and the earlier reports that it ends or leaves standing.
type lesson struct {
	Message
	earlier []earlier
	text    *sense.Text
	// public is true of a real message.
	public bool
}

// earlier is a report that a lesson follows.
type earlier struct {
	text string
	// kinds stands in for a text: the report is of just what the lesson speaks of.
	kinds  sense.Set
	ticked bool
	ends   bool
}

func (t *tutor) laidOut(l lesson) lesson {
	l.text = t.blank.reader.Example(l.report(), false)
	return l
}

// hideNames hides the words that are not everyday ones. In real texts they are mostly the
// places of one disaster, and would come to mean whatever was needed there.
func hideNames(text *sense.Text) {
	for i, place := range text.Places {
		if place.Token >= 0 && text.Tokens[place.Token].Class == sense.Other && !place.Word.Everyday {
			text.Places[i].Word = sense.Unspelt
		}
	}
}

// misleads is true of a public text that no glossary reads, and of some chatter. That which is only off one disaster's topic
// may report another trouble, and that which is largely hidden would teach that unknown words are chatter.
func (l lesson) misleads() bool {
	hidden := 0
	for _, place := range l.text.Places {
		if place.Word == sense.Unspelt {
			hidden++
		}
	}
	return l.Language == unknownLanguage && len(l.text.Own) == 0 || l.OffTopic && (l.text.Stated() != 0 || 5*hidden > len(l.text.Places))
}

// lessons returns those of one round: all that is model-written, written anew, and some of the public messages.
func (t *tutor) lessons() []lesson {
	var written [shards][]lesson
	seed := t.dice.Uint64()
	parallel.Each(shards, func(i int) { written[i] = t.writer.forPart(seed, i).lessons(t.Corpus, t.tags) })
	all := parallel.Map(slices.Concat(written[:]...), t.laidOut)
	t.admit(slices.Concat(all, t.settled))
	for _, l := range t.public {
		if l.Danger || t.writer.chance(publicShare) && (l.Stance != Chatter || t.writer.chance(0.5)) { // There is plenty of chatter.
			all = append(all, l)
		}
	}
	return all
}

// wordsOf counts the uses of each word and mark.
func wordsOf(lessons []lesson) map[*sense.Word]int {
	uses := map[*sense.Word]int{}
	for i := range lessons {
		for at, place := range lessons[i].text.Places {
			uses[place.Word]++
			for _, mark := range lessons[i].text.MarksAt(at) {
				uses[mark]++
			}
		}
	}
	return uses
}

// admit gives a vector to each feature that some more lessons make common enough.
func (t *tutor) admit(lessons []lesson) {
	for word, uses := range wordsOf(lessons) {
		for _, f := range word.Features() {
			if _, known := t.rows[f]; !known {
				t.uses[f] += uses
			}
		}
	}
	for _, f := range slices.Sorted(maps.Keys(t.uses)) {
		if t.uses[f] >= leastUses {
			t.rows[f] = t.addRow(f)
			delete(t.uses, f)
		} else if t.uses[f]--; t.uses[f] == 0 { // Slips of the finger must not add up over the rounds.
			delete(t.uses, f)
		}
	}
}

// exercises returns one for each lesson. Reports are read by the model as it is, so the first round has no pairs.
func (t *tutor) exercises(lessons []lesson, withPairs bool) []*exercise {
	rows := map[*sense.Word][]int32{}
	for word := range wordsOf(lessons) {
		for _, f := range word.Features() {
			if row, known := t.rows[f]; known {
				rows[word] = append(rows[word], row)
			}
		}
	}
	return parallel.Map(lessons, func(l lesson) *exercise {
		e := &exercise{places: make([][]int32, len(l.text.Places)), wording: l.text.AppendWording(nil)}
		for at, place := range l.text.Places {
			e.places[at] = slices.Clip(rows[place.Word])
			for _, mark := range l.text.MarksAt(at) {
				e.places[at] = append(e.places[at], rows[mark]...)
			}
		}
		if e.want, e.known = l.targets(); withPairs && len(l.earlier) > 0 {
			e.pairs = l.pairs(t.current.reader)
		}
		return e
	})
}

// targets returns the outputs that should hold, and those that are known. In a model-written trouble, a kind that the lexicon
// finds stated is not held against the model, since the label may just have left it out.
// In a public text with some kinds labelled, any other is held against it unless the lexicon has some clue to that.
func (l *lesson) targets() (want, known uint64) {
	m, text := l.Message, l.text
	m.Kinds |= m.IfStated & text.Stated()
	if m.Kinds&sense.SetOf("building") != 0 {
		m.Kinds |= text.Clued() & sense.SetOf("collapse") &^ m.Not // which most labels leave out
	}
	if l.public && m.Maybe != anyKind {
		m.Maybe &= text.Clued()
	}
	if !l.public && m.Stance != Chatter {
		m.Maybe |= text.Stated()
	}
	want, known = uint64(m.Kinds), uint64(anyKind&^m.Maybe|m.Kinds|m.Not)
	teach := func(output int, isKnown, holds bool) {
		if isKnown {
			known |= 1 << output
		}
		if holds {
			want |= 1 << output
		}
	}
	for output := sense.Trouble; output < sense.Danger; output++ {
		teach(output, m.Stance != Unlabelled, slices.Contains(stanceOutputs[m.Stance], output))
	}
	teach(sense.Danger, m.Danger || !m.MaybeDanger, m.Danger)
	teach(sense.MayPlead, m.Danger || m.PleaLabelled || !m.MaybeDanger, m.Danger || m.MaybePlea)
	teach(sense.Dying, m.Dying || m.Steady || !m.Danger && !m.MaybeDanger, m.Dying)
	teach(sense.Closes, m.Closes || m.Specific || m.Stance != Dispute && m.Stance != Unlabelled || m.Kinds|text.Clued() != 0, m.Closes)
	teach(sense.Recants, m.Closes, m.Recants)
	return want, known
}

func (l *lesson) pairs(reader *feature.Extractor) (pairs []pair) {
	over, terms := reader.AsEnding(l.report())
	for _, e := range l.earlier {
		var trouble feature.Trouble
		if over == nil {
			break
		} else if e.kinds != 0 { // The built-in rules number the model's kinds from 1.
			trouble = reader.Fitting(over.News, feature.Kind(1+bits.TrailingZeros64(uint64(e.kinds))))
		} else if f := reader.Extract(e.report(), nil); f.Stance == feature.Happening {
			trouble = f.Trouble()
		} else {
			continue
		}
		p := pair{over.Pair(trouble), make([]int8, len(terms)), e.ends}
		for at, term := range terms {
			if p.matches[at] = int8(trouble.Match(term)); term == 0 {
				p.matches[at] = -1
			}
		}
		pairs = append(pairs, p)
	}
	return pairs
}

func (e *earlier) report() *report.Report {
	rep := withTags(Message{}, e.text).report()
	rep.Danger = e.ticked
	return rep
}

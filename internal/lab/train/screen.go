package train

import (
	"embed"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"crest/internal/step/gloss"
	"crest/internal/step/parallel"
	"crest/internal/step/screen"
	"crest/internal/step/sense"
)

//go:embed foreign/*.txt
var foreignFiles embed.FS

// The settings of fitting the screen. journal/doubtful-messages.md has what was tried.
const (
	screenRounds, screenRate, screenDropout = 12, 1.5, 0.15
	// A round has each line of foreign/ and each real plea so many times.
	foreignRepeats, realPleaRepeats = 12, 3
)

// sample is a text with the answers that the screen should give, where they are known.
type sample struct {
	rows        []uint16
	want, known [screen.Questions]bool
}

// Screen returns the table of package screen, from a course and the public data in dir.
func Screen(c Course, dir string, seed uint64) (screen.Table, error) {
	g, grammarErr := parseGrammars()
	foreign, foreignErr := foreignMessages()
	tweets, tweetsErr := foreignTweets(dir)
	if err := errors.Join(grammarErr, foreignErr, tweetsErr); err != nil {
		return nil, err
	}
	w, public := newWriter(seed, g, c.Corpus), publicSamples(slices.Concat(c.Public, tweets))
	w.talks = c.Talks
	table := make(screenFit, screen.Rows)
	for round := range screenRounds {
		var written [shards][]sample
		roundSeed := w.Uint64()
		parallel.Each(shards, func(i int) { written[i] = w.forPart(roundSeed, i).samples(c.Corpus, foreign) })
		all := append(slices.Concat(written[:]...), public...)
		w.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		table.learn(all, screenRate*(1-float32(round)/screenRounds), w.Rand)
	}
	return table.encoded(), nil
}

func foreignMessages() ([]Message, error) {
	pleas, _ := foreignFiles.ReadFile("foreign/pleas.txt") // They are embedded.
	others, _ := foreignFiles.ReadFile("foreign/others.txt")
	return Parse(string(pleas) + string(others))
}

// foreignTweets returns the tweets of the disasters in Italy, Brazil and Russia. They teach only what other languages look like.
func foreignTweets(dir string) (messages []Message, _ error) {
	rows, err := readTable(filepath.Join(dir, "messages/crisislex_more_events.csv"))
	for _, row := range rows {
		if !slices.Contains(moreDisasters, row["event"]) {
			messages = append(messages, Message{Text: row["Tweet Text"], MaybeDanger: true, Language: unknownLanguage})
		}
	}
	return messages, err
}

// newSample leaves the text's language open.
func newSample(m Message) (s sample) {
	s.rows = screen.AppendRows(nil, m.Text)
	s.want[screen.Plea], s.known[screen.Plea] = m.Danger || m.MaybePlea, m.Danger || m.PleaLabelled || !m.MaybeDanger
	s.want[screen.Trouble], s.known[screen.Trouble] = m.Stance == Trouble, m.Stance != Unlabelled
	return s
}

// englishWords are common, and are no Spanish.
var englishWords = strings.Fields("the is are and of to in on at we my our it for you with")

// inLanguage returns s as a sample of a foreign text, or else of English or Spanish, if its commonest words tell which.
func (s sample) inLanguage(text string, foreign bool) sample {
	text = strings.ToLower(text)
	english := slices.ContainsFunc(strings.Fields(text), func(word string) bool { return slices.Contains(englishWords, word) })
	s.want[screen.Foreign], s.known[screen.Foreign] = foreign, true
	s.want[screen.Spanish], s.known[screen.Spanish] = !english, !foreign && english != spanish(text)
	return s
}

// publicSamples takes a public text's language for known only if its words agree with its source.
func publicSamples(messages []Message) []sample {
	model := sense.Builtin()
	return slices.Concat(parallel.Map(messages, func(m Message) []sample {
		s, familiar := newSample(m), Share{}
		for _, word := range gloss.Split(m.Text).Words() {
			familiar.add(model.Word(word).Familiar())
		}
		if foreign := m.Language != ""; foreign && familiar.Value() < 0.6 || !foreign && familiar.Value() > 0.75 {
			s = s.inLanguage(m.Text, foreign)
		}
		if m.Danger {
			return slices.Repeat([]sample{s}, realPleaRepeats)
		}
		return []sample{s}
	})...)
}

// samples returns w's part of a round: the network's lessons, some of them typed worse, and the foreign messages.
func (w *writer) samples(corpus, foreign []Message) (all []sample) {
	for _, l := range w.lessons(corpus, nil) {
		m := l.Message
		if m.Text == "" {
			continue
		}
		if w.chance(0.3) {
			m.Text = w.garble(m.Text)
		}
		all = append(all, newSample(m).inLanguage(l.Text, !slices.Contains([]string{"", "en", "es"}, m.Language)))
	}
	for _, m := range slices.Repeat(partOf(w, foreign), foreignRepeats) {
		if m.Danger {
			m.Stance = Trouble
		} else {
			m.Stance = Unlabelled // or any strange text would be taken for chatter
		}
		m.Text = w.mistype(w.mixed(m.Text), "")
		all = append(all, newSample(m).inLanguage(m.Text, true))
		if word := pick(w, strings.Fields(m.Text)); isStrange(word) {
			all = append(all, newSample(Message{Text: word, MaybeDanger: true}).inLanguage(word, true))
		}
	}
	return all
}

// isStrange reports whether a word is long enough to show by itself that it is foreign.
func isStrange(word string) bool {
	const shortest = 5
	folded := gloss.Split(word).Words()
	return len(folded) == 1 && len(folded[0]) >= shortest && !sense.Builtin().Word(folded[0]).Familiar()
}

// mixed returns a foreign text whole, in part, or beside idle English.
func (w *writer) mixed(text string) string {
	const fewest = 3
	switch words, draw := strings.Fields(text), w.Float64(); {
	case draw < 0.3 && len(words) > fewest:
		from := w.IntN(len(words) - fewest)
		return strings.Join(words[from:from+fewest+w.IntN(len(words)-from-fewest+1)], " ")
	case draw < 0.5:
		return w.withNames(text + " " + w.frame(Message{}, w.oneOf("$place|$tail|$since")))
	}
	return text
}

// screenFit is the screen's table in floats, with AdaGrad's sums.
type screenFit []struct{ weights, squares [screen.Questions]float32 }

func (t screenFit) learn(samples []sample, rate float32, dice *rand.Rand) {
	var kept []uint16
	for i := range samples {
		s := &samples[i]
		kept = slices.DeleteFunc(append(kept[:0], s.rows...), func(uint16) bool { return dice.Float32() < screenDropout })
		by := 1 / (1 - screenDropout) / float32(screen.Divisor(len(s.rows)))
		for q, known := range s.known {
			if known {
				t.step(q, kept, by, s.want[q], rate)
			}
		}
	}
}

// step moves the weights of some rows towards one answer. Each row counts by so much.
func (t screenFit) step(question int, rows []uint16, by float32, want bool, rate float32) {
	const damping = 0.1
	var score float32
	for _, row := range rows {
		score += t[row].weights[question] * by
	}
	change := (doubted(want) - chanceOf(score)) * by
	for _, row := range rows {
		t[row].squares[question] += change * change
		t[row].weights[question] += rate * change / float32(math.Sqrt(float64(t[row].squares[question]+damping)))
	}
}

func (t screenFit) encoded() (table screen.Table) {
	for row := range t {
		for _, weight := range t[row].weights {
			table = append(table, byte(int8(fixed(weight, screen.WeightUnit, math.MaxInt8))))
		}
	}
	return table
}

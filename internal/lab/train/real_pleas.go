package train

import (
	"crypto/sha256"
	_ "embed" // for the labels
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
)

// The public sets have no label for a life in danger, so real/pleas.txt adds one. real/README.md describes it and the parts.

//go:embed real/pleas.txt
var realPleasFile string

// The labels of real/pleas.txt. A message that it does not list is no plea.
const (
	surePlea  = "plea"
	maybePlea = "maybe"
)

// realPleas holds that file's labels by the start of a text's SHA-256.
var realPleas = sync.OnceValue(func() map[string]string {
	labels, label := map[string]string{}, ""
	for line := range strings.Lines(realPleasFile) {
		if name, isLabel := strings.CutPrefix(line, "= "); isLabel {
			label = strings.TrimSpace(name)
			continue
		}
		for key := range strings.FieldsSeq(line) {
			labels[key] = label
		}
	}
	return labels
})

// withPleaLabel returns m with the label of the public text that it is, or is the original of.
func withPleaLabel(m Message, text string) Message {
	const keyBytes = 5
	sum := sha256.Sum256([]byte(text))
	switch m.PleaLabelled = true; realPleas()[hex.EncodeToString(sum[:keyBytes])] {
	case surePlea:
		m.Stance, m.Danger, m.MaybeDanger = Trouble, true, false
	case maybePlea:
		m.MaybePlea, m.MaybeDanger = true, true
	}
	return m
}

// Part is a share of the real messages that were labelled for pleas.
type Part string

// Training sees only the first part. The bars were chosen on the second. The misses of the third must never be looked at.
const (
	Taught Part = "taught"
	Tuning Part = "tuning"
	Sealed Part = "sealed"
)

// partOfMessage divides the messages of the training file.
func partOfMessage(text string) Part {
	return [...]Part{Sealed, Tuning, Taught, Taught, Taught}[sha256.Sum256([]byte(text))[0]%5]
}

func partOfTweet(text string) Part {
	return [...]Part{Sealed, Taught}[sha256.Sum256([]byte(text))[0]%2]
}

// RealSet is some real messages of one source and language.
type RealSet struct {
	Name     string
	Messages []Message
}

// RealMessages returns one part of the messages from the public in dir, with their labels for pleas.
func RealMessages(dir string, part Part) ([]RealSet, error) {
	var sets []RealSet
	for _, file := range []string{"disaster_response_training.csv", "disaster_response_messages.csv"} {
		rows, err := readTable(filepath.Join(dir, "messages", file))
		if err != nil {
			return nil, err
		}
		english, originals := RealSet{Name: file + " in English"}, RealSet{Name: file + " as sent"}
		for _, row := range rows {
			_, isHeldOut := row["split"]
			if row["genre"] != "direct" || isHeldOut && part != Sealed || !isHeldOut && partOfMessage(row["message"]) != part {
				continue
			}
			m := munroMessage(row)
			if english.Messages = append(english.Messages, m); isTranslated(row) {
				m.Text, m.Language = row["original"], unknownLanguage
				originals.Messages = append(originals.Messages, m)
			}
		}
		sets = append(sets, english, originals)
	}
	tweets, err := floodTweets(dir, part)
	return append(sets, RealSet{"tweets of the Manila floods", tweets}), err
}

// floodTweets returns one part of the only tweets that have many pleas. Many mix English and Tagalog.
// A tweet that is not taught is left out if it shares a run of words with an earlier or a taught one, as a retweet does.
func floodTweets(dir string, part Part) (messages []Message, _ error) {
	rows, err := readTable(filepath.Join(dir, "messages/crisislex/2012_Philipinnes_floods-tweets_labeled.csv"))
	seen := map[string]bool{}
	for _, reading := range []Part{Taught, Sealed} {
		for _, row := range rows {
			text := row["Tweet Text"]
			if partOfTweet(text) == reading && !repeats(text, seen) && reading == part {
				messages = append(messages, withPleaLabel(Message{Text: text, Maybe: anyKind, Language: mixedLanguages}, text))
			}
		}
	}
	return messages, err
}

// repeats reports whether a text has a run of words that is in seen, and adds its runs.
func repeats(text string, seen map[string]bool) (repeated bool) {
	const run = 6
	var words []string
	for word := range strings.FieldsSeq(strings.ToLower(text)) {
		if !strings.ContainsAny(word, "@#") {
			words = append(words, word)
		}
	}
	for from := 0; from+run <= len(words); from++ {
		key := strings.Join(words[from:from+run], " ")
		repeated, seen[key] = repeated || seen[key], true
	}
	return repeated
}

// Rows says what becomes of some messages. Each is counted once, under the first that it is.
type Rows struct{ Of, Calls, Unread, Doubtful int }

// Any is the share that gets a row of some sort.
func (r Rows) Any() Share { return Share{r.Of, r.Calls + r.Unread + r.Doubtful} }

func (r Rows) String() string {
	return fmt.Sprintf("a row for %v: %d calls, %d unread, %d doubtful", r.Any(), r.Calls, r.Unread, r.Doubtful)
}

// ScoreRows counts the rows that pleas get, those that may be pleas, and all other messages.
func (j *Judge) ScoreRows(messages []Message) (pleas, maybe, others Rows) {
	for _, m := range messages {
		rows := &others
		if m.Danger {
			rows = &pleas
		} else if m.MaybePlea || m.MaybeDanger && !m.PleaLabelled {
			rows = &maybe
		}
		rows.Of++
		switch f, _ := j.read(m.Text, m.Tags); {
		case f.Danger:
			rows.Calls++
		case f.Unread || j.reader.MayBeForeign(m.Text):
			rows.Unread++
		case f.PleaChance > 0:
			rows.Doubtful++
		}
	}
	return pleas, maybe, others
}

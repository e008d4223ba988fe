package train

import (
	"embed"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"crest/internal/model/report"
	"crest/internal/step/sense"
)

//go:embed corpus/*.txt corpus/*/*.txt
var corpusFiles embed.FS

//go:embed tags.txt
var tagsFile string

// Stance is a message's label. Question, Offer, Chatter and Warning are all asides to the reader.
type Stance string

// The stances. Unlabelled teaches kinds only.
const (
	Trouble  Stance = "trouble"
	Dispute  Stance = "dispute"
	Question Stance = "question"
	Offer    Stance = "offer"
	Chatter  Stance = "chatter"
	Warning  Stance = "warning"
	// Aside is any of the last four.
	Aside      Stance = "aside"
	Unlabelled Stance = ""
)

var stanceOutputs = map[Stance][]int{
	Trouble: {sense.Trouble}, Dispute: {sense.Dispute}, Question: {sense.Question}, Offer: {sense.Offer}, Chatter: {sense.Chatter}, Warning: {sense.Warning},
	Aside: {sense.Question, sense.Offer, sense.Chatter, sense.Warning},
}

// Message is a labelled text. "~" in Text stands for any name.
type Message struct {
	Text   string
	Tags   []string
	Stance Stance
	// Kinds are stated, Maybe are neither right nor wrong, and Not are wrong
	// although the lexicon finds them.
	Kinds, Maybe, Not sense.Set
	// IfStated are stated if the lexicon finds them so, and are otherwise Maybe.
	IfStated sense.Set
	// MaybeDanger leaves Danger unlabelled.
	Danger, MaybeDanger bool
	// PleaLabelled is true for a real message that real/pleas.txt covers, and MaybePlea for one of those that a person should read, though it may be no plea.
	PleaLabelled, MaybePlea bool
	// Dying is a danger that is a matter of minutes, and Steady one that can wait. Most are labelled as neither.
	Dying, Steady bool
	// Closes ends a report of any trouble, and Recants does so by taking it back. Specific does neither. Most disputes leave that open.
	Closes, Recants, Specific bool
	// Language is empty for English and Spanish.
	Language string
	// Edited is true for a public text whose names have their capitals, and OffTopic for one that is only known to be of no disaster.
	Edited, OffTopic bool
}

const anyKind = sense.Set(1)<<len(sense.Kinds) - 1

// Corpus returns the model-written messages in corpus/.
func Corpus() ([]Message, error) {
	native, _ := fs.Glob(corpusFiles, "corpus/*.txt") // The patterns are valid.
	others, _ := fs.Glob(corpusFiles, "corpus/*/*.txt")
	var all []Message
	for _, name := range append(native, others...) {
		data, err := corpusFiles.ReadFile(name)
		if err != nil {
			return nil, err
		}
		messages, err := Parse(string(data))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for _, m := range messages {
			m.Language = strings.TrimPrefix(strings.TrimPrefix(path.Dir(name), "corpus"), "/")
			all = append(all, m)
		}
	}
	return all, nil
}

// Parse reads messages in the format that corpus/README.md describes.
func Parse(text string) (messages []Message, err error) {
	var label Message
	for n, line := range strings.Split(text, "\n") {
		switch line = strings.TrimSpace(line); {
		case line == "" || strings.HasPrefix(line, "# "):
		case line[0] == '=':
			if label, err = parseLabel(strings.Fields(line[1:])); err != nil {
				return nil, fmt.Errorf("line %d: %w", n+1, err)
			}
		case label.Stance == Unlabelled:
			return nil, fmt.Errorf(`line %d has no label: put a line such as "= trouble flood" above it`, n+1)
		default:
			messages = append(messages, withTags(label, line))
		}
	}
	return messages, nil
}

// withTags returns a label with the text and tags of a line.
func withTags(m Message, line string) Message {
	parts := strings.Split(line, "|")
	m.Text, m.Tags = parts[0], parts[1:]
	return m
}

func (m Message) report() *report.Report { return &report.Report{Text: m.Text, Tags: m.Tags} }

func parseLabel(words []string) (m Message, err error) {
	if len(words) == 0 || stanceOutputs[Stance(words[0])] == nil {
		return m, fmt.Errorf("a label starts with trouble, dispute, question, offer, chatter or warning, not %q", words)
	}
	if m.Stance = Stance(words[0]); m.Stance == Offer || m.Stance == Warning {
		m.Maybe = anyKind
	}
	for _, word := range words[1:] {
		switch kind := sense.SetOf(strings.TrimLeft(word, "?-")); {
		case word == "danger":
			m.Danger = true
		case word == "dying":
			m.Dying = true
		case word == "steady":
			m.Steady = true
		case word == "closes", word == "recants":
			m.Closes, m.Recants = true, word == "recants"
		case word == "specific":
			m.Specific = true
		case word == "?danger":
			m.MaybeDanger = true
		case word == "?":
			m.Maybe = anyKind
		case kind == 0:
			return m, fmt.Errorf("%q is no kind that the model knows", word)
		case word[0] == '?':
			m.Maybe |= kind
		case word[0] == '-':
			m.Not |= kind
		default:
			m.Kinds |= kind
		}
	}
	return m, nil
}

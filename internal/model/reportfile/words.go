package reportfile

import (
	"bytes"
	"embed"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"

	"crest/internal/base/table"
)

// What names and cells mean is data, in the folder words. It is loaded when a file is first read.

//go:embed words/*.yaml
var wordFiles embed.FS

// pattern matches the words of a name or a cell, as table.Words gives them.
type pattern struct{ *regexp.Regexp }

// UnmarshalYAML takes one pattern, or a list of alternatives.
func (p *pattern) UnmarshalYAML(node *yaml.Node) (err error) {
	alternatives := []string{node.Value}
	if node.Kind == yaml.SequenceNode {
		err = node.Decode(&alternatives)
	}
	if err == nil {
		p.Regexp, err = regexp.Compile(strings.Join(alternatives, "|"))
	}
	return err
}

// in reports whether the pattern matches the words of a text.
func (p pattern) in(text string) bool { return p.MatchString(table.Words(text)) }

// namePatterns and cellPatterns are described in words/patterns.yaml.
type namePatterns struct {
	Somebody, SomebodyElse, Staff, OnlyStaff, CallersOwn, Home, FormsOwn, OfIncident, NotTheReport, Response, Translation                                                                                 pattern
	BareNumber, NotAnID, CallersPhone, PhoneClause, Taker, Surveyor, Person, PersonsName, ForOthers, Account                                                                                              pattern
	SurveyApp, Section, NoSubject, WholeQuestion, OpenQuestion, ChoiceOfNone, Need                                                                                                                        pattern
	Scene, Postal, FurtherLine, Describes, HouseNumber, Street, StreetSide, StreetType, Flat, Unit, Town, Postcode, OfATown, Victims, Another, Informant, OfNetwork, OfARegion, Coordinate, MayBePin, Own pattern
	WestOrSouth, EitherSide, LatFirst, LonFirst, Accuracy                                                                                                                                                 pattern
	HalfOfDay, Direction, CodedDirection, MessageType, TicksIncoming, TicksOutgoing                                                                                                                       pattern
	Danger, Harm, Urgency, Safety, Wellbeing, NoQuestion, AnyKind, Reversed, NotOfPeople                                                                                                                  pattern
}

type cellPatterns struct {
	Yes, No, Denial, Reservation, Peril, Cry, Negated, Harmless, Unsafe, NoHarm, Nobody, Role pattern
	Channel, Outgoing, SaysOutgoing, StartsIncoming, KnownDirection                           pattern
	Ditto, MaybeDitto, OtherRow, Total, HasTotal, Footer, Address, Inexact                    pattern
}

type patternFile struct {
	Parts map[string]string
	Names namePatterns
	Cells cellPatterns
}

var (
	keyInFile = regexp.MustCompile(`(?m)^  \w+:`)
	partName  = regexp.MustCompile(`\$\{\w+\}`)
)

// loadWords panics, since its files are part of the program.
func loadWords[T any](name string, parts map[string]string) *T {
	data, err := wordFiles.ReadFile("words/" + name)
	data = keyInFile.ReplaceAllFunc(data, bytes.ToLower) // as the library names a struct's fields
	data = partName.ReplaceAllFunc(data, func(name []byte) []byte {
		return []byte(parts[strings.ToLower(string(name[2:len(name)-1]))])
	})
	loaded := new(T)
	if err == nil {
		err = yaml.Unmarshal(data, loaded)
	}
	if err != nil {
		panic(name + ": " + err.Error())
	}
	return loaded
}

var (
	patternParts = sync.OnceValue(func() map[string]string {
		return loadWords[struct{ Parts map[string]string }]("patterns.yaml", nil).Parts
	})
	patterns = sync.OnceValue(func() *patternFile { return loadWords[patternFile]("patterns.yaml", patternParts()) })
)

func ofName() *namePatterns { return &patterns().Names }
func ofCell() *cellPatterns { return &patterns().Cells }

// glossary is words/terms.yaml, by each word.
type glossary struct {
	english, answers map[string]string
	metres           map[string]float64
}

var terms = sync.OnceValue(func() glossary {
	file := loadWords[struct {
		English               string
		Terms, Answers, Units map[string]string
	}]("terms.yaml", nil)
	byWord := func(lists map[string]string) map[string]string {
		meanings := map[string]string{}
		for meaning, list := range lists {
			for term := range strings.SplitSeq(list, ",") {
				meanings[table.Words(term)] = meaning
			}
		}
		return meanings
	}
	g := glossary{byWord(file.Terms), byWord(file.Answers), map[string]float64{}}
	for phrase := range file.Terms {
		file.English += " " + phrase
	}
	for word := range strings.FieldsSeq(file.English) {
		g.english[word] = word
	}
	for unit, metres := range byWord(file.Units) {
		g.metres[unit], _ = strconv.ParseFloat(metres, 64)
	}
	return g
})

// respell puts a name into English words, and parts those that are run together. It returns the name itself if that changes none.
func respell(name string) string {
	const longestTerm, longestName = 3, 12
	words := strings.Fields(table.NameWords(name))
	if len(words) > longestName {
		return name
	}
	var english []string
	for rest := words; len(rest) > 0; {
		n := min(longestTerm, len(rest))
		for n > 1 && terms().english[strings.Join(rest[:n], " ")] == "" {
			n--
		}
		english, rest = append(english, splitWord(strings.Join(rest[:n], " "))...), rest[n:]
	}
	if respelt := strings.Join(english, " "); respelt != strings.Join(words, " ") {
		return respelt
	}
	return name
}

// splitWord returns the English for the fewest known words that make up a word, or else the word.
func splitWord(word string) []string {
	const longest, leastMeanLetters = 60, 3
	if len(word) > longest {
		return []string{word}
	}
	fewest := make([][]string, len(word)+1)
	fewest[0] = []string{}
	for end := 1; end <= len(word); end++ {
		for start, before := range fewest[:end] {
			english := terms().english[word[start:end]]
			if before != nil && english != "" && (fewest[end] == nil || len(before)+1 < len(fewest[end])) {
				fewest[end] = append(before[:len(before):len(before)], english)
			}
		}
	}
	// Short words make up many a longer one by chance.
	if parts := fewest[len(word)]; len(parts) == 1 || parts != nil && len(word) >= leastMeanLetters*len(parts) {
		return parts
	}
	return []string{word}
}

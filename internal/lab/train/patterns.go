package train

import (
	"embed"
	"fmt"
	"maps"
	"regexp"
	"strings"

	"crest/internal/step/sense"
)

//go:embed patterns.txt
var patternsFile string

//go:embed frames/*.txt
var frameFiles embed.FS

// grammars holds those of frames/ by language, and that of patterns.txt under none.
type grammars map[string]grammar

func parseGrammars() (grammars, error) {
	base, err := parseGrammar(patternsFile, nil)
	if err != nil {
		return nil, fmt.Errorf("patterns.txt: %w", err)
	}
	all := grammars{"": base}
	files, _ := frameFiles.ReadDir("frames") // They are embedded.
	for _, file := range files {
		text, _ := frameFiles.ReadFile("frames/" + file.Name())
		if all[strings.TrimSuffix(file.Name(), ".txt")], err = parseGrammar(string(text), base.lists); err != nil {
			return nil, fmt.Errorf("frames/%s: %w", file.Name(), err)
		}
	}
	return all, nil
}

// grammar holds lists and patterns, which teach how one small word turns a sentence
// around. The corpus alone has too few such pairs.
type grammar struct {
	lists    map[string][]string
	patterns []Message
}

var (
	listLine = regexp.MustCompile(`(?m)^\$(\w+) = (.*(?:\n  .*)*)`)
	slot     = regexp.MustCompile(`\$\w+|\{[^{}]*\}`)
	kindMark = regexp.MustCompile(`@(\w+)`)
)

// parseGrammar reads a file that may use the lists of another, and replace them.
func parseGrammar(text string, inherited map[string][]string) (g grammar, err error) {
	g.lists = map[string][]string{}
	maps.Copy(g.lists, inherited)
	for _, list := range listLine.FindAllStringSubmatch(text, -1) {
		g.lists["$"+list[1]] = strings.Split(list[2], ";")
	}
	for _, name := range slot.FindAllString(strings.NewReplacer("{", "", "}", "").Replace(text), -1) {
		if g.lists[name] == nil {
			return g, fmt.Errorf("there is no list %s", name)
		}
	}
	g.patterns, err = Parse(listLine.ReplaceAllString(text, ""))
	return g, err
}

// expand fills in a pattern's slots, and adds the kinds that its choices are marked with.
func (w *writer) expand(m Message) Message {
	for slot.MatchString(m.Text) {
		m.Text = slot.ReplaceAllStringFunc(m.Text, func(s string) string {
			if s[0] == '$' {
				return strings.TrimSpace(pick(w, w.grammars[m.Language].lists[s]))
			}
			return pick(w, strings.Split(s[1:len(s)-1], "/"))
		})
	}
	for _, mark := range kindMark.FindAllStringSubmatch(m.Text, -1) {
		if m.Stance != Chatter {
			m.Kinds |= sense.SetOf(mark[1])
		}
	}
	m.MaybeDanger = m.MaybeDanger || m.Stance == Trouble && m.Kinds&mayEndanger != 0
	m.Text = strings.Join(strings.Fields(kindMark.ReplaceAllString(m.Text, "")), " ")
	return m
}

package train

import (
	_ "embed" // for the patterns
	"fmt"
	"regexp"
	"strings"

	"crest/internal/step/sense"
)

//go:embed patterns.txt
var patternsFile string

// grammar holds patterns.txt, which teaches how one small word turns a sentence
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

func parseGrammar(text string) (g grammar, err error) {
	g.lists = map[string][]string{}
	for _, list := range listLine.FindAllStringSubmatch(text, -1) {
		g.lists["$"+list[1]] = strings.Split(list[2], ";")
	}
	for _, name := range slot.FindAllString(strings.NewReplacer("{", "", "}", "").Replace(text), -1) {
		if g.lists[name] == nil {
			return g, fmt.Errorf("patterns.txt has no list %s", name)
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
				return strings.TrimSpace(pick(w, w.lists[s]))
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

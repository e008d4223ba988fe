package feature

import (
	_ "embed"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/step/gloss"
	"crest/internal/step/screen"
)

//go:embed unglossed.txt
var unglossedText string

// mostUnglossed is how many lines unglossed.txt may have.
const mostUnglossed = 32

// unglossed gives the lines of unglossed.txt that have a word.
var unglossed = func() map[string][]int {
	lines := map[string][]int{}
	for n, line := range strings.Split(unglossedText, "\n") {
		_, words, _ := strings.Cut(line, ":")
		for word := range strings.FieldsSeq(words) {
			lines[word] = append(lines[word], n)
		}
	}
	return lines
}()

// wordCount sorts the words of a text, as they were typed.
type wordCount struct {
	known, strange, surelyNoNames int
	// common counts those that are among each unglossed language's commonest, and telling those of them that are no everyday words of ours.
	common, telling [mostUnglossed]int
}

// MayBeForeign reports whether a text may be in a language that the reader lacks. The reader makes names,
// typos and run-ons of unknown words where it can, and so may not see that it has understood nothing.
func (e *Extractor) MayBeForeign(text string) bool {
	text = text[:min(len(text), maxTextBytes)]
	const surely = screen.Unit / 2
	c, scores := e.countWords(text), screen.Read(text)
	looksForeign := scores[screen.Foreign] > surely && c.surelyNoNames > 0
	if !looksForeign && !c.hasForeignGrammar() && (!c.isHalfUnknown() || scores.IsNative()) {
		return false
	}
	language, _ := e.Gloss(text)
	return language == ""
}

func (c *wordCount) isHalfUnknown() bool { return c.strange >= max(c.known, 2) && c.surelyNoNames > 0 }

// hasForeignGrammar reports whether over a third of the words are among the commonest of one language.
func (c *wordCount) hasForeignGrammar() bool {
	for n, common := range c.common {
		unlikeOurs := c.strange > 0 && c.telling[n] > 0 || c.surelyNoNames >= 2 && common > c.strange
		if unlikeOurs && common >= 2 && 3*common > c.known+c.strange {
			return true
		}
	}
	return false
}

func (e *Extractor) countWords(text string) (c wordCount) {
	for _, typed := range strings.FieldsFunc(text, func(c rune) bool { return unicode.IsSpace(c) || c == ',' }) {
		words := gloss.Split(typed).Words()
		if len(words) != 1 || strings.ContainsAny(typed, "#@/0123456789") {
			continue
		}
		w := e.lookupWord([]byte(words[0]))
		for _, n := range unglossed[words[0]] {
			if c.common[n]++; w.class == unknown && !w.learnt(e.model).Everyday {
				c.telling[n]++
			}
		}
		if w.class != unknown || w.listed || w.learnt(e.model).Familiar() {
			c.known++
			continue
		}
		c.strange++
		if initial, _ := utf8.DecodeRuneInString(typed); !unicode.IsUpper(initial) || text == strings.ToUpper(text) {
			c.surelyNoNames++
		}
	}
	return c
}

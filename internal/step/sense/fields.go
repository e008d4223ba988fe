package sense

import (
	_ "embed" // for the fields
	"iter"
	"slices"
	"strings"
	"sync"
)

//go:embed fields.txt
var fieldsFile string

// fields holds fields.txt by stem.
var fields = sync.OnceValue(func() map[string][]Feature {
	all := map[string][]Feature{}
	for head, word := range listed(fieldsFile) {
		if key, field := stem(word), named("^"+head).in(Field); !slices.Contains(all[key], field) {
			all[key] = append(all[key], field)
		}
	}
	return all
})

// listed yields each word of a file of lines "head: words", with its head. A line
// without a head goes on from the last.
func listed(file string) iter.Seq2[string, string] {
	return func(yield func(head, word string) bool) {
		head := ""
		for line := range strings.Lines(file) {
			if line[0] == '#' {
				continue
			}
			if before, words, found := strings.Cut(line, ":"); found {
				head, line = before, words
			}
			for word := range strings.FieldsSeq(line) {
				if !yield(head, word) {
					return
				}
			}
		}
	}
}

// endings are those of English and Spanish words without their plural, the longest first.
var endings = strings.Fields("iendo ieron ando aron aban amo emo imo ing ado ada ido ida aba ed in io ia an en ar er ir ie a e o y i")

// stem returns what the inflections of a word have in common. It is crude, and
// leaves at least four letters, so that few unrelated words meet.
func stem(word string) string {
	const least = 4
	if len(word) >= least && !strings.HasSuffix(word, "ss") {
		word = strings.TrimSuffix(word, "s")
	}
	for _, ending := range endings {
		if rest, ok := strings.CutSuffix(word, ending); ok && len(rest) >= least {
			word = rest
			break
		}
	}
	if n := len(word); n >= least && word[n-1] == word[n-2] {
		return word[:n-1]
	}
	return word
}

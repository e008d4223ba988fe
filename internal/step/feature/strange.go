package feature

import (
	"slices"
	"strings"

	"crest/internal/model/report"
)

// EndsByAGuess reports whether a message that reads as good news does so only by the look of words that the reader does not know.
func (e *Extractor) EndsByAGuess(rep *report.Report) bool {
	words := strings.Fields(rep.Text)
	known := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return e.countWords(word).strange > 0 })
	if language, _ := e.Gloss(rep.Text); language != "" || len(known) == len(words) {
		return false
	}
	plain := *rep
	plain.Text = strings.Join(known, " ")
	return e.Extract(&plain, nil).Stance != Disputing
}

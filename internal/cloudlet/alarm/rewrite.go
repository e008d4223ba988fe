package alarm

import (
	"slices"
	"strings"
)

// takingBack are the words by which a sender says that they had told of too much.
var takingBack = strings.Fields("actually correction instead meant mistake sorry wrong corrección corrijo equivoqué error perdón perdon")

// rewrites reports whether a correction tells its call anew, as "Sorry, 4 are trapped" does and "One of us is diabetic" does not. The call may be nil.
func rewrites(got, corrected *reading) bool {
	var earlier []string
	if corrected != nil {
		earlier = wordsOf(strings.ToLower(corrected.Report.Text))
	}
	words, kept := wordsOf(strings.ToLower(got.Report.Text)), 0
	for _, word := range words {
		if slices.Contains(takingBack, word) {
			return true
		} else if slices.Contains(earlier, word) {
			kept++
		}
	}
	return fromForm(got) || 2*kept > len(words)
}

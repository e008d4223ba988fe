package rules

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
)

// earlierLexicons holds the wordsDigest of the built-in lexicon of each earlier release.
var earlierLexicons = []string{
	"5ade98c330744042", // commit 481f85f
	"14e72c70f553eb8a", // commit e62e221
}

// wordsDigest leaves out the weights, which are an operator's choice and not words.
func (l Lexicon) wordsDigest() string {
	l.Kinds = slices.Clone(l.Kinds)
	for i := range l.Kinds {
		l.Kinds[i].Weight = 0
	}
	text, _ := json.Marshal(l) // it holds only strings and integers
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

// Renewed returns the built-in lexicon with l's weights, if l has exactly the
// words of an earlier release's. Any other lexicon is somebody's own.
func (l Lexicon) Renewed() (_ Lexicon, ok bool) {
	digest := l.wordsDigest()
	if !slices.Contains(earlierLexicons, digest) {
		return l, false
	}
	next := Default().Lexicon
	for _, was := range l.Kinds {
		if kind := next.kind(was.Name); kind != nil {
			kind.Weight = was.Weight
		}
	}
	return next, next.wordsDigest() != digest
}

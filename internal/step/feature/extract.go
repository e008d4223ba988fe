package feature

import (
	"strings"

	"crest/internal/geo"
	"crest/internal/report"
	"crest/internal/rules"
)

// Extractor reads reports by one version of the rules. It is safe for
// concurrent use.
type Extractor struct {
	siteM int64
	kinds map[string]Kind
}

// NewExtractor prepares to read reports by r.
func NewExtractor(r *rules.Rules) *Extractor {
	e := &Extractor{siteM: r.Settings.SiteM, kinds: map[string]Kind{}}
	for i, k := range r.Lexicon.Kinds {
		e.kinds[k.Name] = Kind(i + 1)
	}
	return e
}

// Extract returns the features of a report received at site, which may be nil.
func (e *Extractor) Extract(r *report.Report, site *geo.Point) Features {
	f := Features{Tagged: len(r.Tags) > 0}
	e.readPin(&f, r.Location, site)
	for _, word := range append(strings.Fields(r.Text), r.Tags...) {
		if k := e.kinds[strings.ToLower(word)]; k != 0 {
			f.Kind, f.Kinds = k, f.Kinds|1<<k
		} else if word != strings.ToLower(word) && len(f.Phrases) < MaxPhrases && len(word) <= maxPhraseBytes {
			f.Phrases = append(f.Phrases, e.Phrase(word))
		}
	}
	return f
}

// Phrase returns the phrase that a run of words makes.
func (e *Extractor) Phrase(text string) *Phrase {
	return &Phrase{Text: text, Names: []string{strings.ToLower(text)}}
}

// MaxPhrases is the most phrases that a report yields.
const MaxPhrases = 4
const maxPhraseBytes = 60

package catalog

import "crest/internal/step/feature"

// OnPlaceholder reports whether a report's pin is a point that devices give when they do not know where they are.
func (m *Matcher) OnPlaceholder(f *feature.Features) bool {
	return f.Source == feature.Pin && !f.Meant && m.placeholders[f.Place]
}

package tally

import "crest/internal/step/feature"

// OnPlaceholder reports whether a report's pin is a known default, and so no place.
func (s *Scheme) OnPlaceholder(f *feature.Features) bool { return s.matcher.OnPlaceholder(f) }

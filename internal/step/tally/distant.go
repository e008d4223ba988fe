package tally

import "crest/internal/step/feature"

// InRegion returns a report at its distant pin if that is near some event, and otherwise f itself.
func (s *Scheme) InRegion(f *feature.Features) *feature.Features { return s.matcher.InRegion(f) }

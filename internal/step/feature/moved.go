package feature

import (
	"cmp"

	"crest/internal/model/geo"
)

// Shelter returns where the cloudlet that is now at site stood when it saved the report.
func (f *Features) Shelter(site *geo.Point) *geo.Point { return cmp.Or(f.FormerSite, site) }

// ForPresentSite returns f for a reader who takes a place of the source Site to be where its cloudlet stands now.
func (f Features) ForPresentSite() Features {
	switch {
	case f.FormerSite == nil || f.Source != Site:
		return f
	case len(f.Phrases) > 0:
		return f.Unpinned()
	}
	return f.Exact()
}

// AsCarried returns f as another cloudlet counts it. A name moves with its own cloudlet, but
// the carrier's site says nothing of it, so a report with no place goes by its names alone.
func (f Features) AsCarried() Features {
	if len(f.Phrases) > 0 && (f.Source == Nowhere || f.Source == Site) {
		f.Source, f.Place, f.PrecisionM, f.Relayed = Nowhere, geo.Point{}, 0, true
	}
	return f
}

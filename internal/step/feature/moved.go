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

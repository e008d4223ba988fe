package ledger

import (
	"slices"

	"crest/internal/model/rules"
)

// formerSites returns an edition's, and the site that a cloudlet leaves if it has saved reports there.
func (e *edition) formerSites(cloudlet string, moved *move) []rules.FormerSite {
	former, site := e.rules.FormerSites, e.rules.Site(cloudlet)
	known := slices.ContainsFunc(former, func(f rules.FormerSite) bool { return f.Cloudlet == cloudlet && f.Through >= moved.Through })
	if site == nil || moved.Through == 0 || known {
		return former
	}
	return append(slices.Clip(former), rules.FormerSite{Cloudlet: cloudlet, Through: moved.Through, At: *site})
}

// forgetFormerSites follows an accepted loss, after which a cloudlet's seqs may be those of other reports.
func (m *memory) forgetFormerSites(loss *Loss) {
	r := *m.newest().rules
	r.FormerSites = slices.DeleteFunc(slices.Clone(r.FormerSites), func(f rules.FormerSite) bool { return f.Cloudlet == loss.Cloudlet })
	if len(r.FormerSites) == len(m.newest().rules.FormerSites) {
		return
	}
	// This is openEpoch, from the facts alone, since a replay has no state yet.
	from := max(r.Settings.EpochOf(loss.At), m.newest().from)
	for _, step := range m.published {
		from = max(from, step.Epoch+1)
	}
	m.editions = append(slices.Clip(m.editions), newEdition(&r, from, m.newest().file))
}

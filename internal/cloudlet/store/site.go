package store

import (
	"cmp"
	"context"
	"slices"

	"crest/internal/model/report"
)

// sites are where the cloudlet has stood while it kept this log.
type sites struct {
	// Now is nil until it is known.
	Now *report.Site `json:"now,omitempty"`
	// Former are by rising seq.
	Former []formerSite `json:"former,omitempty"`
	// Stamped means that every report after the last of those is stored with its site, so a move need add no other.
	Stamped bool `json:"stamped,omitempty"`
}

// formerSite is where the reports up to a seq were saved, but for those of an earlier one.
type formerSite struct {
	Through uint64      `json:"through"`
	At      report.Site `json:"at"`
}

// WithSite says where the cloudlet stands. If it stood elsewhere, the reports so far keep that place, which
// is before if the log does not know. A nil site changes nothing.
func WithSite(site, before *report.Site) Option {
	return func(s *Store) { s.site.Store(site); s.siteBefore = before }
}

// Site returns where the cloudlet stands, or nil.
func (s *Store) Site() *report.Site {
	return cmp.Or(s.site.Load(), s.current.Load().Sites.Now)
}

// MoveTo has later reports saved at another site. The first move changes how the earlier ones read, so it ends the Mode's term.
func (s *Store) MoveTo(ctx context.Context, site report.Site) error {
	return s.change(ctx, func(next state) error {
		if s.term.Load().mode != Numbering { // Resuming notes the move.
			s.site.Store(&site)
			return nil
		}
		if err := s.standAt(next, &site); err != nil {
			return err
		}
		if s.site.Store(&site); len(next.Sites.Former) == 0 && len(s.current.Load().Sites.Former) > 0 {
			s.beginTerm(Numbering)
		}
		return nil
	})
}

// LearnSite keeps a hub's word on where the cloudlet stands, unless that is known.
func (s *Store) LearnSite(ctx context.Context, site report.Site) error {
	if s.Site() != nil {
		return nil
	}
	return s.change(ctx, func(next state) error { return s.standAt(next, &site) })
}

// standAt must come before the first report that is numbered at a site.
func (s *Store) standAt(next state, site *report.Site) error {
	if known := next.Sites.Now; site == nil || known != nil && *known == *site {
		return nil
	}
	if was := cmp.Or(next.Sites.Now, s.siteBefore); was != nil && !next.Sites.Stamped {
		next.Sites.Former, next.Sites.Stamped = append(slices.Clip(next.Sites.Former), formerSite{next.Head, *was}), true
	}
	next.Sites.Now = site
	return s.commit(next)
}

// at returns where a report was saved, or nil.
func (s sites) at(seq uint64) *report.Site {
	if i := slices.IndexFunc(s.Former, func(f formerSite) bool { return seq <= f.Through }); i >= 0 {
		return &s.Former[i].At
	}
	return s.Now
}

// trimmed leaves the seqs after keep to the present site.
func (s sites) trimmed(keep uint64) sites {
	s.Former = slices.Clone(s.Former)
	for i := range s.Former {
		s.Former[i].Through = min(s.Former[i].Through, keep)
	}
	return s
}

// named returns at, the site of a report, or nil if the cloudlet has never stood elsewhere. After a move even
// the present site is named, since the rules that a report is read under may be from a stay at any other.
func (s sites) named(at, present *report.Site) *report.Site {
	if at == nil || present == nil || *at == *present && len(s.Former) == 0 {
		return nil
	}
	return new(*at)
}

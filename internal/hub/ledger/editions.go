package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// edition is one version of the rules. Each ruling, new rules file, gazetteer,
// site or change of custody makes one. Their first epochs never decrease.
type edition struct {
	rules *rules.Rules
	from  int64
	// file is the rules file as it was loaded, or nil for the first rules.
	file    []byte
	version func() string
	// onlySites means that it differs from the edition before only in sites.
	onlySites bool
	// loadsMap means that it came with a gazetteer or with borders.
	loadsMap bool
}

func newEdition(r *rules.Rules, from int64, file []byte) *edition {
	return &edition{rules: r, from: from, file: file, version: sync.OnceValue(r.Version)}
}

func (m *memory) absorbRuling(ruling rules.Ruling) {
	r := *m.newest().rules
	if m.rulings == nil {
		m.rulings = slices.Clone(r.Rulings)
	}
	m.rulings = append(m.rulings, ruling)
	r.Rulings = slices.Clip(m.rulings)
	m.editions = append(m.editions, newEdition(&r, ruling.FromEpoch, m.newest().file))
}

func (e *edition) withChange(f *rulesFact) *edition {
	r, file := *e.rules, e.file
	if f.File != nil {
		r.Settings, r.Lexicon, file = f.File.Settings, f.File.Lexicon, f.File.Text
	}
	r.Settings.Drill = e.rules.Settings.Drill || f.Drill
	if f.Weights != nil {
		r.Lexicon, file = r.Lexicon.Weighted(*f.Weights), nil
	}
	if f.Places != nil {
		r.Places = *f.Places
	}
	if f.Districts != nil {
		r.Districts, r.DistrictK = f.Districts, cmp.Or(f.DistrictK, r.DistrictK, rules.DefaultDistrictK)
	}
	next := newEdition(&r, f.FromEpoch, file)
	next.loadsMap = f.Places != nil || f.Districts != nil
	return next
}

func (e *edition) withSite(cloudlet string, moved *move) *edition {
	r := *e.rules
	r.Sites = make(map[string]geo.Point, len(e.rules.Sites)+1)
	maps.Copy(r.Sites, e.rules.Sites)
	if delete(r.Sites, cloudlet); moved.To != nil {
		r.Sites[cloudlet] = *moved.To
	}
	next := newEdition(&r, moved.FromEpoch, e.file)
	next.onlySites = true
	return next
}

func (m memory) newest() *edition { return m.editions[len(m.editions)-1] }

// editionFor returns the index of the edition in force in an epoch.
func (m *memory) editionFor(epoch int64) int {
	return sort.Search(len(m.editions)-1, func(i int) bool { return m.editions[i+1].from > epoch })
}

// openEpoch returns the first epoch that a decision made at the given time can
// affect: the one running, unless that has had its Learn, or a clock that went back
// would put it before a published epoch or an earlier decision.
func (m *memory) openEpoch(at time.Time) int64 {
	return max(m.newest().rules.Settings.EpochOf(at), m.newest().from, m.firstOpenEpoch())
}

// firstOpenEpoch returns the first epoch that has had no step.
func (m *memory) firstOpenEpoch() (epoch int64) {
	if m.latest != nil {
		epoch = m.latest.Epoch + 1
	}
	if m.state != nil && m.state.Learned > 0 {
		epoch = max(epoch, m.state.Learned+1)
	}
	return epoch
}

// RulesFor returns the rules of an epoch: those with every ruling and change
// that takes effect in it or before. It is the same pointer while they are
// unchanged, and the one that Head gives after a step that followed them.
func (l *Ledger) RulesFor(epoch int64) *rules.Rules {
	m := l.view()
	i := m.editionFor(epoch)
	if m.latest != nil && epoch <= m.latest.Epoch {
		i = m.revisedEdition(i)
	}
	return m.editions[i].rules
}

// RulesOf returns the rules that a revision was published with, or the newest for one that never was.
func (l *Ledger) RulesOf(epoch int64, revision int) *rules.Rules {
	index, err := l.stepOf(epoch, revision)
	m := l.view()
	if err != nil {
		return m.newest().rules
	}
	return m.editions[m.published[index-1].Edition].rules
}

// FixedSites returns a function that gives a cloudlet's site, or nil if it has none or has been moved.
func (l *Ledger) FixedSites() func(cloudlet string) *geo.Point {
	editions := l.view().editions
	return func(cloudlet string) *geo.Point {
		now := editions[len(editions)-1].rules.Site(cloudlet)
		for i, e := range editions[1:] {
			if was := editions[i].rules; e.onlySites && was.Site(cloudlet) != nil && !samePoint(was.Site(cloudlet), now) {
				return nil
			}
		}
		return now
	}
}

// FirstRules returns the rules that the ledger was started with.
func (l *Ledger) FirstRules() *rules.Rules { return l.view().editions[0].rules }

// NewestRules returns the rules with every ruling and change so far, and the
// rules file that was last loaded, if any was.
func (l *Ledger) NewestRules() (r *rules.Rules, file []byte) {
	m := l.view()
	return m.newest().rules, m.newest().file
}

// RulesVersions returns every version of the rules, oldest first.
func (l *Ledger) RulesVersions() []*rules.Rules {
	var versions []*rules.Rules
	for _, e := range l.view().editions {
		versions = append(versions, e.rules)
	}
	return versions
}

// Version is r.Version(), worked out only once for rules that the ledger gave.
func (l *Ledger) Version(r *rules.Rules) string {
	for _, e := range slices.Backward(l.view().editions) {
		if e.rules == r {
			return e.version()
		}
	}
	return r.Version()
}

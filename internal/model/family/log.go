package family

import (
	"cmp"
	"slices"

	"crest/internal/model/report"
)

// Log turns the rule into what a count can follow from any stretch of a log, without the rest of it.
//
// Each saved version has a Link. Its Corrects makes it the next of a chain, and a count takes the last
// version of each chain, unless that is Replaced. Log chooses the links so that, after each arrival, those
// are just the versions that stand. A Log holds one reporter's corrections, and the reports that they name.
type Log struct {
	set set
	// chains gives the chain of each seq.
	chains map[uint64]*chain
}

// Link is how a version is saved. Its fields are those of report.Report.
type Link struct {
	Corrects             uint64
	Replaced, PhotosOnly bool
}

// LinkOf returns the link of a saved report.
func LinkOf(r *report.Report) Link { return Link{r.Corrects, r.Replaced, r.PhotosOnly} }

// Set gives a report the link.
func (l Link) Set(r *report.Report) {
	r.Corrects, r.Replaced, r.PhotosOnly = l.Corrects, l.Replaced, l.PhotosOnly
}

// Place is where a version is in a log. Precedes is as in report.Report.
type Place struct{ Seq, Precedes uint64 }

// order puts a version that came late just before the one that it precedes.
func (p Place) order() uint64 { return cmp.Or(2*p.Precedes, 2*p.Seq+1) }

// Repeat says to save the version at a seq once more, with another link.
type Repeat struct {
	Of uint64
	Link
}

// chain has the version that a count takes from it, or nil.
type chain struct{ counted *member }

// inLog is what a Log knows of a member.
type inLog struct {
	// vote is the seq that counts for it, which is an earlier one if it only changed photos.
	seq, vote uint64
	chain     *chain
}

// NewLog returns an empty Log.
func NewLog() *Log { return &Log{set{}, map[uint64]*chain{}} }

// Has reports whether the log knows the version at a seq.
func (l *Log) Has(seq uint64) bool { return l.chains[seq] != nil }

// Names reports whether the log has v, or a correction of it.
func (l *Log) Names(v Version) bool {
	return slices.ContainsFunc(namesOf(v.Origin.ID, v.ID), func(n name) bool { return l.set[n] != nil })
}

// StandingFor returns the version that stands for the family of one. One that the log lacks is a family of its own.
func (l *Log) StandingFor(origin report.OriginID) report.OriginID {
	if m := l.set.bearer(origin, ""); m != nil {
		return m.family().standing().origin.ID
	}
	return origin
}

// Family returns the seqs, rising, of the family of the version with an origin. They are none if the log lacks it.
func (l *Log) Family(origin report.OriginID) (seqs []uint64) {
	if m := l.set.bearer(origin, ""); m != nil {
		for _, relative := range m.family().members {
			seqs = append(seqs, relative.seq)
		}
	}
	slices.Sort(seqs)
	return seqs
}

// Note takes a version that has been saved. The one at link.Corrects must have been noted before.
func (l *Log) Note(v Version, at Place, link Link) {
	m := l.set.bearer(v.Origin.ID, "")
	if m == nil {
		m = l.set.add(v, at.order())
	}
	l.follow(m, at.Seq, link)
}

func (l *Log) follow(m *member, seq uint64, link Link) {
	c := cmp.Or(l.chains[link.Corrects], new(chain))
	l.chains[seq], c.counted = c, nil
	if m.chain != nil && link.Replaced {
		return // It was saved again only to end that chain.
	}
	if m.chain != nil && m.chain.counted == m {
		m.chain.counted = nil // It was saved again because it had faded there.
	}
	if m.inLog = (inLog{seq, seq, c}); link.PhotosOnly {
		m.vote = link.Corrects
	}
	if f := m.family(); !link.Replaced {
		c.counted, f.chains = m, append(f.chains, c)
	}
}

// Add takes a new version, whose target must have been noted if it is saved, and returns how to save it. If one link
// cannot put its family right, the repeats follow it at the next seqs. restates tells whether it only changes
// the photos of the version at a seq.
func (l *Log) Add(v Version, at Place, restates func(seq uint64) bool) (link Link, repeats []Repeat) {
	target, m := l.set.bearer(v.CorrectsOrigin, v.CorrectsID), l.set.add(v, at.order())
	standing := m.family().standing()
	ended := m.family().countedBesides(standing)
	link.Replaced = standing != m
	if len(ended) > 0 {
		link.Corrects = ended[0].vote
		if target != nil && target.chain == ended[0].chain {
			link.Corrects = target.vote
			link.PhotosOnly = !link.Replaced && target == ended[0] && restates(target.seq)
		}
		ended = ended[1:]
	}
	l.follow(m, at.Seq, link)
	return link, l.settle(m, ended, at.Seq)
}

// Mend returns the repeats that a saved version's family lacks, to follow the seq last. It lacks
// some if the log was cut back to a point between a version and its repeats.
func (l *Log) Mend(origin report.OriginID, last uint64) []Repeat {
	m := l.set.bearer(origin, "")
	if m == nil {
		return nil
	}
	return l.settle(m, m.family().countedBesides(m.family().standing()), last)
}

// settle ends the chains of some of m's relatives, and has the one that stands count.
func (l *Log) settle(m *member, ended []*member, last uint64) (repeats []Repeat) {
	repeat := func(again *member, link Link) {
		repeats = append(repeats, Repeat{again.seq, link})
		l.follow(again, last+uint64(len(repeats)), link)
	}
	for _, other := range ended {
		repeat(m, Link{Corrects: other.vote, Replaced: true})
	}
	if standing := m.family().standing(); standing.chain.counted != standing {
		repeat(standing, Link{Corrects: standing.vote})
	}
	return repeats
}

// countedBesides returns, by seq, the members other than one that a count would take.
func (g *group) countedBesides(standing *member) (counted []*member) {
	g.chains = slices.DeleteFunc(g.chains, func(c *chain) bool { return c.counted == nil })
	slices.SortFunc(g.chains, func(a, b *chain) int { return cmp.Compare(a.counted.seq, b.counted.seq) })
	g.chains = slices.Compact(g.chains)
	for _, c := range g.chains {
		if c.counted != standing {
			counted = append(counted, c.counted)
		}
	}
	return counted
}

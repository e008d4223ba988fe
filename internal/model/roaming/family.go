package roaming

import (
	"slices"

	"crest/internal/model/report"
)

// fleetFamily is the claims that names join.
type fleetFamily []*posted

// losers gives what each version was told to yield to. It cannot win after that, although its claim
// still shows it standing. Two versions could otherwise yield to each other.
type losers map[report.OriginID]report.OriginID

// judge tells each version but the winner to yield, and returns the names to seek. It settles the family once
// all those have yielded, and no report that the winner may replace is missing.
func (f fleetFamily) judge(lost losers) (sought []Name) {
	winner, allYielded := f.winner(lost), true
	for _, p := range f {
		if p.Yielded || p.Standing.ID == winner {
			continue
		}
		allYielded = false
		if lost[p.Standing.ID].IsZero() {
			lost[p.Standing.ID] = winner
		}
		if p.told.IsZero() {
			p.isCorrected = f.collect((*Claim).corrected).has(p.standing())
			p.tell(lost[p.Standing.ID])
		}
	}
	if !winner.IsZero() && slices.ContainsFunc(f, func(p *posted) bool { return p.Seeks }) {
		sought = f.lacking()
	}
	if allYielded && len(sought) == 0 {
		f.settle()
	}
	return sought
}

func (f fleetFamily) settle() {
	for _, p := range f {
		p.dropped = true
		p.tell(report.OriginID{})
	}
}

// bears returns the names of reports that the claim's cloudlet has.
func (c *Claim) bears() []Name {
	return slices.Concat(c.Version.Names(), c.standing().Names(), Ref{Origin: c.Alias}.Names())
}

// needs returns the reports at other cloudlets that the claim names.
func (c *Claim) needs() []Ref { return []Ref{c.Corrects, {Origin: c.ReplacedBy}} }

// awaitsSuccessor reports whether the version is a late copy, which stands only until what replaced it is found.
func (c *Claim) awaitsSuccessor() bool {
	return !c.ReplacedBy.IsZero() && !c.Yielded && c.Version.Origin == c.Standing.ID
}

// corrected returns the names of a report that the sender has corrected. A note ends only one copy of a version.
func (c *Claim) corrected() []Name {
	if !c.ReplacedBy.IsZero() && !c.awaitsSuccessor() {
		return nil
	}
	return c.Corrects.Names()
}

// beaten returns the names of the versions that the claim shows to have lost.
func (c *Claim) beaten() []Name {
	names := c.Corrects.Names()
	for keys := []byte(c.Outdated); len(keys) >= len(Key{}); keys = keys[len(Key{}):] {
		names = append(names, Name{Key: Key(keys)})
	}
	if c.Version.Origin == c.Standing.ID && !c.awaitsSuccessor() {
		return names
	}
	return append(names, Name{Origin: c.Version.Origin})
}

func (c *Claim) mentions() []Name {
	names := c.bears()
	for _, ref := range c.needs() {
		names = append(names, ref.Names()...)
	}
	return names
}

func familiesOf(claims []*posted) (families []fleetFamily) {
	mentioning, placed := map[Name][]*posted{}, map[*posted]bool{}
	for _, p := range claims {
		for _, name := range p.mentions() {
			mentioning[name] = append(mentioning[name], p)
		}
	}
	for _, first := range claims {
		var f fleetFamily
		for next := []*posted{first}; len(next) > 0; next = next[1:] {
			if p := next[0]; !placed[p] {
				placed[p], f = true, append(f, p)
				for _, name := range p.mentions() {
					next = append(next, mentioning[name]...)
					delete(mentioning, name)
				}
			}
		}
		if len(f) > 0 {
			families = append(families, f)
		}
	}
	return families
}

// nameSet holds names.
type nameSet map[Name]bool

func (f fleetFamily) collect(names func(*Claim) []Name) nameSet {
	set := nameSet{}
	for _, p := range f {
		for _, name := range names(&p.Claim) {
			set[name] = true
		}
	}
	return set
}

func (s nameSet) has(r Ref) bool { return s[Name{Origin: r.Origin}] || s[Name{Key: r.Key}] }

// lacking returns the names of the reports that a claim needs and none bears, and of the originals of displaced copies.
func (f fleetFamily) lacking() (names []Name) {
	borne, originals := f.collect((*Claim).bears), map[report.OriginID]bool{}
	for _, p := range f {
		if p.Version.Origin.Producer == p.at.id {
			originals[p.Version.Origin] = true
		}
	}
	for _, p := range f {
		if id := p.Version.Origin; p.Displaced && !originals[id] {
			names = append(names, Name{Origin: id})
		}
		for _, ref := range p.needs() {
			if !borne.has(ref) {
				names = append(names, ref.Names()...)
			}
		}
	}
	return names
}

// winner returns the newest standing version that has lost nowhere, or else the newest, among those that
// have not yielded. It is zero if all have.
func (f fleetFamily) winner(lost losers) report.OriginID {
	beaten := f.collect((*Claim).beaten)
	corrected := f.collect((*Claim).corrected)
	for _, p := range f {
		for _, held := range []Ref{p.Version, p.standing()} {
			if held.Key != (Key{}) && corrected.has(held) {
				beaten[Name{Key: held.Key}] = true
			}
		}
	}
	prevails := func(a, b *posted) bool {
		if aIs, bIs := beaten.has(a.standing()), beaten.has(b.standing()); aIs != bIs {
			return bIs
		}
		return a.Standing.Compare(b.Standing) > 0
	}
	var best *posted
	for _, p := range f {
		if eligible := !p.Yielded && lost[p.Standing.ID].IsZero(); eligible && (best == nil || prevails(p, best)) {
			best = p
		}
	}
	if best == nil {
		return report.OriginID{}
	}
	for _, p := range f {
		rival := Ref{Origin: p.Rival.ID}
		if canWin := !rival.Origin.IsZero() && lost[rival.Origin].IsZero() && !corrected.has(rival); canWin && p.Standing.ID == best.Standing.ID && f.outdoes(p) {
			return rival.Origin
		}
	}
	return best.Standing.ID
}

// outdoes reports whether the first cloudlet of a claim's standing copy shows it to be older than the claim's rival, or has yielded to that.
func (f fleetFamily) outdoes(doubt *posted) bool {
	return slices.ContainsFunc(f, func(p *posted) bool {
		isOlder := p.Standing.ID == doubt.Standing.ID && p.Standing.Compare(doubt.Rival) < 0
		return p.at.id == doubt.Standing.ID.Producer && (isOlder || p.ReplacedBy == doubt.Rival.ID)
	})
}

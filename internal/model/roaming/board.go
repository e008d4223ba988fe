package roaming

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"crest/internal/model/report"
)

const (
	// MaxClaims is how many of a cloudlet's claims a Board holds. Beyond that, it gives up the oldest.
	MaxClaims = 1024
	// A Board gives up a claim that it has held for leastSearch, once its version is longestSearch old.
	leastSearch, longestSearch = time.Hour, 7 * 24 * time.Hour

	// These keep News within one packet.
	namesAtOnce, verdictsAtOnce = 24, 8
)

// Board joins the claims of a fleet. It does no I/O, and is not safe for concurrent use.
type Board struct {
	last      Cursor
	senders   map[uint64]*sender
	cloudlets map[string]*cloudlet
	// searches are by rising number. Those that have ended are dropped by Expire.
	searches []*search
	unfound  []Ending
}

type sender struct {
	claims   []*posted
	searches map[Name]*search
	losers   losers
}

type cloudlet struct {
	id string
	// claims are the oldest first.
	claims   []*posted
	verdicts []Verdict
	// partial are the first claims of a family.
	partial []Claim
}

type posted struct {
	Claim
	at    *cloudlet
	since time.Time
	// told is what it was last told that it loses to.
	told                          report.OriginID
	dropped, givenUp, isCorrected bool
}

func (p *posted) tell(losesTo report.OriginID) {
	p.told, p.at.verdicts = losesTo, append(p.at.verdicts, Verdict{p.Version.Origin, p.Standing.ID, losesTo, p.givenUp, p.isCorrected})
}

type search struct {
	number uint64
	name   Name
	ended  bool
}

// NewBoard returns an empty Board. Its id must be above 0, and differ from that of each earlier one.
func NewBoard(id uint64) *Board {
	return &Board{last: Cursor{Board: id}, senders: map[uint64]*sender{}, cloudlets: map[string]*cloudlet{}}
}

// Reconnect begins a cloudlet's new link, on which it posts its open claims again. The earlier ones
// are void: it may have come back on another folder, and no version may yield to one that is gone.
func (b *Board) Reconnect(id string) {
	at := b.cloudlets[id]
	if at == nil {
		return
	}
	at.partial, at.verdicts = nil, nil
	for _, p := range at.claims {
		p.dropped = true // Its searches last until Expire, so that the fleet is not told them twice.
	}
}

// Post takes a cloudlet's claims. Each replaces any earlier one for its version.
func (b *Board) Post(from string, claims []Claim, now time.Time) {
	at, touched := cmp.Or(b.cloudlets[from], &cloudlet{id: from}), map[uint64]bool{}
	b.cloudlets[from] = at
	claims = append(at.partial, claims...)
	whole := len(claims)
	for whole > 0 && claims[whole-1].More {
		whole--
	}
	claims, at.partial = claims[:whole], claims[whole:]
	for _, claim := range claims {
		s := cmp.Or(b.senders[claim.Sender], &sender{losers: losers{}})
		for _, earlier := range s.claims {
			earlier.dropped = earlier.dropped || earlier.at == at && earlier.Version == claim.Version
		}
		p := &posted{Claim: claim, at: at, since: now}
		s.claims, at.claims = append(s.claims, p), append(at.claims, p)
		b.senders[claim.Sender], touched[claim.Sender] = s, true
	}
	for _, id := range slices.Sorted(maps.Keys(touched)) {
		b.judge(id)
	}
	for at.claims = held(at.claims); len(at.claims) > MaxClaims; at.claims = held(at.claims) {
		b.giveUp(at.claims[0])
	}
}

// OpenAt returns a cloudlet's claims that are not settled.
func (b *Board) OpenAt(id string) (claims []Claim) {
	for _, p := range cmp.Or(b.cloudlets[id], new(cloudlet)).claims {
		if claim := p.Claim; !p.dropped {
			claim.More = false // They will be posted at once.
			claims = append(claims, claim)
		}
	}
	return claims
}

func held(claims []*posted) []*posted {
	return slices.DeleteFunc(claims, func(p *posted) bool { return p.dropped })
}

// Expire gives up the claims whose target has not been found in time.
func (b *Board) Expire(now time.Time) {
	for _, at := range b.cloudlets {
		for _, p := range at.claims {
			if !p.dropped && now.Sub(p.since) > leastSearch && now.Sub(p.Standing.Latest) > longestSearch {
				b.giveUp(p)
			}
		}
		at.claims = held(at.claims)
	}
	for _, id := range slices.Sorted(maps.Keys(b.senders)) {
		if slices.ContainsFunc(b.senders[id].claims, func(p *posted) bool { return p.dropped }) {
			b.judge(id)
		}
	}
	b.searches = slices.DeleteFunc(b.searches, func(s *search) bool { return s.ended })
}

// giveUp settles a claim's whole family, whose other claims would only seek it again.
func (b *Board) giveUp(p *posted) {
	for _, f := range familiesOf(held(slices.Clone(b.senders[p.Sender].claims))) {
		if !slices.Contains(f, p) {
			continue
		}
		for _, kin := range f {
			kin.givenUp = true
			for _, name := range kin.corrected() {
				b.unfound = append(b.unfound, Ending{Report: name, By: kin.Version.Origin})
			}
		}
		f.settle()
	}
	b.judge(p.Sender)
}

// TakeUnfound returns, once, an Ending for each report whose search was given up. Its cloudlet may only be away.
func (b *Board) TakeUnfound() (endings []Ending) {
	endings, b.unfound = b.unfound, nil
	return endings
}

// judge pronounces on each of a sender's families, and seeks what they lack.
func (b *Board) judge(id uint64) {
	s, searches := b.senders[id], map[Name]*search{}
	s.claims = held(s.claims)
	for _, f := range familiesOf(s.claims) {
		for _, name := range f.judge(s.losers) {
			if searches[name] = cmp.Or(searches[name], s.searches[name]); searches[name] == nil {
				b.last.Through++
				searches[name] = &search{number: b.last.Through, name: name}
				b.searches = append(b.searches, searches[name])
			}
		}
	}
	for name, search := range s.searches {
		search.ended = searches[name] == nil
	}
	if s.claims, s.searches = held(s.claims), searches; len(s.claims) == 0 {
		delete(b.senders, id)
	}
}

// Next takes the next News for a cloudlet whose last answer on this link was at.
func (b *Board) Next(to string, at Cursor) (_ News, ok bool) {
	n := News{After: at}
	if at.Board != b.last.Board {
		at = Cursor{Board: b.last.Board}
	}
	n.Through = Cursor{at.Board, at.Through, b.last.Losses}
	if c := b.cloudlets[to]; c != nil {
		taken := min(len(c.verdicts), verdictsAtOnce)
		n.Verdicts, c.verdicts = c.verdicts[:taken:taken], c.verdicts[taken:]
		if len(c.verdicts) > 0 {
			return n, true // No search may overtake a verdict, which would settle the claim that answers it.
		}
	}
	for _, s := range b.searches[sort.Search(len(b.searches), func(i int) bool { return b.searches[i].number > at.Through }):] {
		if len(n.Sought) == namesAtOnce {
			break
		}
		if n.Through.Through = s.number; !s.ended {
			n.Sought = append(n.Sought, s.name)
		}
	}
	return n, len(n.Sought)+len(n.Verdicts) > 0 || at.Losses != b.last.Losses
}

// SetLosses takes the number of losses that operators have accepted.
func (b *Board) SetLosses(accepted int) { b.last.Losses = uint64(accepted) }

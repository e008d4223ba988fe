package scene

import (
	"cmp"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/geo"
)

// An address or a name says which place a call is about, and a position only tells namesakes apart.
// journal/scenes.md has the error rates of these distances.
const (
	// sameHouseM is how far apart two senders' pins may be that give one address. They may be looking on from down the street.
	sameHouseM = 2000
	// sameBuildingM is the same for a building's name, which neighbours also use to say where their own house is.
	sameBuildingM = 150
	// sameTownM is how far from its cloudlet the place of a call without a position is taken to be.
	sameTownM = 5000
	// NamesakeM is how far apart two places of one address or name are taken to be different.
	NamesakeM = 20_000
	// Those who have fled write from further away. Up to fledM, a scene without an exact position is still pointed out to its namesakes.
	fledM = 200_000
)

// Spot is what a row says of its place.
type Spot struct {
	// House stands for a number and a street, and Building for the name of a building. Either may be 0.
	House, Building uint64
	// Street stands for the place that a row gives if it has neither. No row is grouped by it.
	Street uint32
	// Rest stands for the street's direction, and for all else that the caller typed as part of the address. It is 0 if there is none.
	Rest uint32
	// Qualifiers stand for the postcode, the street's sort and the town. Each is 0 if the caller left it out.
	Qualifiers [3]uint32
	// Beside means that the row gives its House or Building only as a landmark, or as a place that was left.
	Beside bool
	// At is its own position if ErrorM is above 0, and else its cloudlet's.
	At     geo.Point
	ErrorM int32
	// Cloudlet is set in place of At if neither position is known.
	Cloudlet string
}

// Key is the same for all rows that may be in one scene by their own words. It is 0 if a row names no place of its own.
func (s *Spot) Key() uint64 {
	if s.Beside {
		return 0
	}
	return cmp.Or(s.House, s.Building)
}

func (s *Spot) isExact() bool { return s.ErrorM > 0 && s.ErrorM <= 2*call.SceneM }

// saysWhere reports whether a crew could go by it.
func (s *Spot) saysWhere() bool { return s.House != 0 || s.Building != 0 || s.isExact() }

// slackM is how far from At the place may be.
func (s *Spot) slackM() int64 {
	switch {
	case s.isExact():
		return int64(s.ErrorM)
	case s.ErrorM > 0:
		return min(roughFixSlack*int64(s.ErrorM), sameTownM)
	}
	return sameTownM
}

func (s *Spot) isWithin(metres int64, other *Spot) bool {
	return s.Cloudlet == other.Cloudlet && (s.Cloudlet != "" || s.At.Distance(other.At) <= metres)
}

func (s *Spot) contradicts(other *Spot) bool {
	for i, q := range s.Qualifiers {
		if q != 0 && other.Qualifiers[i] != 0 && q != other.Qualifiers[i] {
			return true
		}
	}
	return false
}

// takes reports whether a spot with the same key is the same place.
func (s *Spot) takes(other *Spot) bool {
	reachM := sameBuildingM + s.slackM() + other.slackM()
	if s.House != 0 {
		reachM += sameHouseM - sameBuildingM
	}
	return s.Rest == other.Rest && !s.contradicts(other) && s.isWithin(min(reachM, sameTownM), other)
}

// mayBe reports whether two spots that are in different scenes may be one place all the same.
func (s *Spot) mayBe(other *Spot) bool {
	sameHouse := s.House != 0 && s.House == other.House
	if sameHouse || s.Building != 0 && s.Building == other.Building {
		mayHaveFled := (!s.isExact() || !other.isExact()) && !s.contradicts(other)
		return s.isWithin(NamesakeM, other) || mayHaveFled && s.isWithin(fledM, other)
	}
	otherHouse := s.House != 0 && other.House != 0 && !s.Beside && !other.Beside
	return !otherHouse && s.isExact() && other.isExact() && s.isWithin(call.SpotM+s.slackM()+other.slackM(), other)
}

// compareAsAnchor puts the spot first that says best where a place is.
func (s *Spot) compareAsAnchor(other *Spot) int {
	unsaid := func(s *Spot) (n int) {
		for _, q := range s.Qualifiers {
			n += oneIf(q == 0)
		}
		return n
	}
	return cmp.Or(cmp.Compare(s.slackM(), other.slackM()), cmp.Compare(unsaid(s), unsaid(other)))
}

// place is some members that have one key, and are surely at one place.
type place struct {
	// Spot is that of its first member, with the qualifiers of all.
	Spot
	members []*Member
}

// placesOf parts some members that have one key. Each place's best placed member is first. The outcome does not depend on their order.
func placesOf(members []*Member) (parted [][]*Member) {
	slices.SortFunc(members, func(a, b *Member) int { return cmp.Or(a.compareAsAnchor(&b.Spot), a.compareAge(b)) })
	var places []*place
	for _, m := range members {
		var fitting []*place
		for _, p := range places {
			if p.takes(&m.Spot) {
				fitting = append(fitting, p)
			}
		}
		switch {
		case len(fitting) == 0:
			places = append(places, &place{m.Spot, []*Member{m}})
		case len(fitting) == 1 || m.isExact() && m.House == 0: // A campus may have begun as two places.
			slices.MinFunc(fitting, func(a, b *place) int { return cmp.Compare(a.At.Distance(m.At), b.At.Distance(m.At)) }).add(m)
		default:
			parted = append(parted, []*Member{m})
		}
	}
	for _, p := range places {
		parted = append(parted, p.members)
	}
	return parted
}

func (p *place) add(m *Member) {
	for i, q := range m.Qualifiers {
		p.Qualifiers[i] = cmp.Or(p.Qualifiers[i], q)
	}
	p.members = append(p.members, m)
}

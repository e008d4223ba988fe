package scene

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// Member is what a Scene needs of a row that is not closed. It must not change once it is in a Set.
type Member struct {
	Row uint64
	ID  string
	Spot
	// Ties are earlier rows of its device that may be about the same household.
	Ties []uint64
	// District is its home, unless it may be Anywhere.
	District string
	Anywhere bool

	// Points is its urgency, but for its wait since the Unix millisecond Since.
	Points int
	Since  uint64
	// Plight is zero once its danger is said to be over.
	Plight plight.Plight
	// Last means that it is listed behind all others, as a flood's row is.
	Last bool
	// HasCall is false for a row that only gives a place, or only may be a plea.
	HasCall bool
	// Open is false once it is acknowledged.
	Open  bool
	Owner string
	// Rivals are the teams that were sent to it from the two sides of a cut, until a commander has seen that.
	Rivals []string
	// Unread means that it has something which no commander has seen: a message, a conflict, or a crew's word that nobody was found.
	Unread bool
	// News is zero unless it is Unread for a message.
	News News
	// Report is its crew's last, which was made at the Unix millisecond Reported.
	Report   call.Report
	Reported uint64
	Return   Return
}

// News sums up the messages of a row that no commander has seen.
type News struct {
	// Points is their urgency by themselves, and At the Unix millisecond of the gravest.
	Points int
	At     uint64
	// TeamHasLeft means that they have reopened a call that was in danger. Most such messages are thanks, so that only breaks a tie.
	TeamHasLeft bool
}

// Rank puts the gravest news first, and then the newest. Old news that nobody reads must not keep new news out of sight.
func (n News) Rank(row uint64) Rank {
	return Rank{Urgency: 2*n.Points + oneIf(n.TeamHasLeft), Since: math.MaxUint64 - n.At, Row: row}
}

func (m *Member) compareAge(other *Member) int {
	return cmp.Or(cmp.Compare(m.Since, other.Since), cmp.Compare(m.Row, other.Row))
}

// Rank orders rows and scenes, the gravest first.
type Rank struct {
	Last    bool
	Urgency int
	// Since and Row are those of the oldest call.
	Since, Row uint64
}

// Compare is negative if r is listed first.
func (r Rank) Compare(other Rank) int {
	if r.Last != other.Last {
		return compareBools(r.Last, other.Last)
	} else if r.Urgency != other.Urgency {
		return other.Urgency - r.Urgency
	}
	return cmp.Or(cmp.Compare(r.Since, other.Since), cmp.Compare(r.Row, other.Row))
}

// RankAt counts its wait up to a time.
func (m *Member) RankAt(now time.Time) Rank {
	return Rank{m.Last, m.Points + plight.ForWait(now.Sub(time.UnixMilli(int64(m.Since)))), m.Since, m.Row}
}

// Scene is the rows at one address or building. It only sums them up, and never changes: a Set replaces it.
type Scene struct {
	// Members has the best placed first.
	Members []*Member
	Oldest  *Member
	// Teams are the members' owners and their rivals, each once, by the age of their calls.
	Teams []string
	Open  bool
	// News means that it has a team, and that a commander must look at it again.
	News   bool
	Report call.Report
}

func newScene(members []*Member) *Scene {
	s, reported := &Scene{Members: members}, uint64(0)
	for _, m := range slices.SortedFunc(slices.Values(members), (*Member).compareAge) {
		s.Oldest, s.Open, s.News = cmp.Or(s.Oldest, m), s.Open || m.Open, s.News || m.Unread
		for _, team := range append([]string{m.Owner}, m.Rivals...) {
			if team != "" && !s.Has(team) {
				s.Teams = append(s.Teams, team)
			}
		}
		if m.Reported > reported {
			s.Report, reported = m.Report, m.Reported
		}
	}
	s.News = len(s.Teams) > 1 || len(s.Teams) == 1 && s.News
	return s
}

// IDPrefix begins a scene's ID. The rest is that of one of its calls.
const IDPrefix = "S-"

// ID is made from that of its oldest call.
func (s *Scene) ID() string { return IDPrefix + strings.TrimPrefix(s.Oldest.ID, "C-") }

// CallOf returns the ID of the call in a scene's ID. It leaves a call's ID as it is.
func CallOf(id string) string {
	if rest, isScene := strings.CutPrefix(id, IDPrefix); isScene {
		return "C-" + rest
	}
	return id
}

// Anchor returns the member that says best where it is. All have the same district.
func (s *Scene) Anchor() *Member { return s.Members[0] }

// SameTeam ignores capitals and spaces, since each commander types a team's name anew.
func SameTeam(a, b string) bool {
	return strings.EqualFold(strings.ReplaceAll(a, " ", ""), strings.ReplaceAll(b, " ", ""))
}

// Has reports whether a team has any of its calls.
func (s *Scene) Has(team string) bool {
	return slices.ContainsFunc(s.Teams, func(other string) bool { return SameTeam(team, other) })
}

// RankAt gives it the urgency of its gravest call. Five phones that plead for one house do not make five times the people.
func (s *Scene) RankAt(now time.Time) Rank {
	best := s.Members[0].RankAt(now)
	for _, m := range s.Members[1:] {
		if r := m.RankAt(now); r.Compare(best) < 0 {
			best = r
		}
	}
	best.Since, best.Row = s.Oldest.Since, s.Oldest.Row
	return best
}

// NewsRank is that of its gravest news. Each scene has one.
func (s *Scene) NewsRank() (_ Rank, has bool) {
	m := s.WithGravestNews()
	return m.News.Rank(m.Row), true
}

// ReopeningRank puts those first that have most lately had news after a team has left.
func (s *Scene) ReopeningRank() (first Rank, has bool) {
	for _, m := range s.Members {
		if rank := (News{At: m.News.At}).Rank(m.Row); m.News.TeamHasLeft && (!has || rank.Compare(first) < 0) {
			first, has = rank, true
		}
	}
	return first, has
}

// WithGravestNews returns the member with the gravest news, or any if none has a message that is unread.
func (s *Scene) WithGravestNews() *Member {
	return slices.MinFunc(s.Members, func(a, b *Member) int { return a.News.Rank(a.Row).Compare(b.News.Rank(b.Row)) })
}

// Plight returns the gravest that any member says in each respect, and how many of them give a number of people.
func (s *Scene) Plight() (worst plight.Plight, counted int) {
	for _, m := range s.Members {
		worst, counted = worst.With(m.Plight), counted+oneIf(m.Plight.People > 0)
	}
	return worst, counted
}

// ByUrgency returns its members, the gravest first.
func (s *Scene) ByUrgency(now time.Time) []*Member {
	return slices.SortedFunc(slices.Values(s.Members), func(a, b *Member) int { return a.RankAt(now).Compare(b.RankAt(now)) })
}

// LacksPosition reports whether it has a house or a building, and no member with an exact position.
func (s *Scene) LacksPosition() bool { return s.Anchor().Key() != 0 && !s.Anchor().isExact() }

// WasPlacedBy reports whether a closed row has an exact position, and would be among its members.
func (s *Scene) WasPlacedBy(closed *Member) bool {
	at := s.Anchor()
	contradicts := func(m *Member) bool { return m.Key() == at.Key() && !m.takes(&closed.Spot) }
	return closed.isExact() && closed.Key() == at.Key() && closed.District == at.District && !slices.ContainsFunc(s.Members, contradicts)
}

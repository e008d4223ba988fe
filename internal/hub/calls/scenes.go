package calls

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unique"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// Errors about scenes that callers tell apart.
var (
	ErrNoScene  = errors.New("there is no such scene, or all its calls are closed; take an ID from /v1/scenes")
	ErrNotCrews = errors.New("this is not, or no longer, a scene of this crew's, so nothing was changed")
)

// SecondTeamError refuses an owner for a scene that other teams have, or may have.
type SecondTeamError struct{ Teams []string }

func (e *SecondTeamError) Error() string {
	return fmt.Sprintf("this place, or one that may be the same, has been given to %s, so nothing was changed; read it again, and confirm that another team is to go",
		strings.Join(e.Teams, " and "))
}

// Show chooses scenes by whether they have a team.
type Show string

// WithNews is for those that have a team, and that a commander must look at again. They are listed by the gravity of that news.
// Reopened is for those of them that a team has left, the newest first.
const (
	AllScenes Show = ""
	Unowned   Show = "unowned"
	Owned     Show = "owned"
	WithNews  Show = "news"
	Reopened  Show = "reopened"
)

// arrange takes all scenes by their urgency, and keeps those with news if only they are shown.
func (show Show) arrange(order []ranked) []ranked {
	switch show {
	case WithNews:
		return byNews(order, (*scene.Scene).NewsRank)
	case Reopened:
		return byNews(order, (*scene.Scene).ReopeningRank)
	}
	return order
}

// SceneQuery chooses a page of scenes.
type SceneQuery struct {
	Districts access.Districts
	Show      Show
	// Team, unless "", keeps the scenes that it has.
	Team  string
	Now   time.Time
	After string
	Limit int
}

// SceneCounts sums up some scenes.
type SceneCounts struct {
	Scenes  int `json:"scenes"`
	Unowned int `json:"unowned"`
	News    int `json:"news"`
	Calls   int `json:"calls"`
	// WaitingSince is the time of the oldest call in a scene that nobody has. Gravest is the most urgent such scene, and Urgency is that one's.
	WaitingSince time.Time `json:"waiting_since,omitzero"`
	Gravest      string    `json:"gravest,omitempty"`
	Urgency      int       `json:"urgency,omitempty"`
	// Trace changes when a scene that nobody has grows more urgent, or one with a team has other news.
	Trace uint64 `json:"-"`

	gravest *ranked
	since   uint64
}

// FoundScene is a scene with what only its set can tell.
type FoundScene struct {
	*scene.Scene
	// Guests are its rows that give no place.
	Guests []uint64
	// Nearby are scenes that may be the same place. In a list, it has only those with a team.
	Nearby []*scene.Scene
	// PlacedBy, unless nil, is a closed row at the same place that has the position which its members lack.
	PlacedBy *scene.Member
}

// ScenePage is some scenes, the gravest first.
type ScenePage struct {
	Scenes []FoundScene
	Next   string
	// Now is the time up to which their waits are counted.
	Now time.Time
	// Counts are of the query's districts, and ByDistrict has each one's. Those leave out the scenes that may be anywhere.
	Counts     SceneCounts
	ByDistrict map[string]SceneCounts
	// Partial means that it may lack rows that are not closed.
	Partial bool
}

// sceneBookmark is where a listing of scenes goes on. Its pages count the waits up to the same time.
type sceneBookmark struct {
	began time.Time
	from  scene.Rank
}

const sceneBookmarkFormat = "%x-%t-%x-%x-%x"

func (b sceneBookmark) String() string {
	return fmt.Sprintf(sceneBookmarkFormat, b.began.Unix(), b.from.Last, b.from.Urgency, b.from.Since, b.from.Row)
}

func (q *SceneQuery) bookmark() (b sceneBookmark, _ error) {
	if q.After == "" {
		return sceneBookmark{q.Now.Truncate(waitStep), scene.Rank{Urgency: math.MaxInt32}}, nil
	}
	var began int64
	if _, err := fmt.Sscanf(q.After, sceneBookmarkFormat, &began, &b.from.Last, &b.from.Urgency, &b.from.Since, &b.from.Row); err != nil {
		return b, ErrBadPage
	}
	b.began = time.Unix(began, 0)
	return b, nil
}

func (q *SceneQuery) keeper() func(*ranked) bool {
	homes := []home{{}}
	for _, id := range q.Districts {
		homes = append(homes, unique.Make(id))
	}
	return func(s *ranked) bool {
		switch {
		case q.Show == Unowned && s.hasTeam, q.Show == Owned && !s.hasTeam:
			return false
		case q.Team != "" && (!s.hasTeam || !s.Has(q.Team)):
			return false
		}
		return q.Districts.All() || slices.Contains(homes, s.district)
	}
}

// Scenes returns a page of the rows that are not closed, grouped by their place.
func (r *Register) Scenes(q SceneQuery) (page ScenePage, _ error) {
	b, err := q.bookmark()
	if err != nil {
		return page, err
	}
	err = r.view(func(x index) error {
		return r.withScenes(x, func(g *grouping) error {
			page = ScenePage{Now: b.began, Partial: x.storedHead().Counts.Partial || g.isPartial && q.Team == ""}
			order, keeps := g.orderAt(b.began, q.After != ""), q.keeper()
			order = q.Show.arrange(order)
			first, _ := slices.BinarySearchFunc(order, ranked{Rank: b.from}, compareRanks)
			for i := first; i < len(order) && page.Next == ""; i++ {
				if s := &order[i]; !keeps(s) {
					continue
				} else if len(page.Scenes) < q.Limit {
					page.Scenes = append(page.Scenes, g.placed(x, g.found(s.Scene, true)))
				} else {
					page.Next = sceneBookmark{b.began, s.Rank}.String()
				}
			}
			page.Counts, page.ByDistrict = g.counts(q.Districts)
			return nil
		})
	})
	return page, err
}

func (g *grouping) found(s *scene.Scene, onlyOwned bool) FoundScene {
	found := FoundScene{Scene: s, Nearby: g.set.Nearby(s, onlyOwned)}
	for _, m := range s.Members {
		if g.set.IsGuest(m.Row) {
			found.Guests = append(found.Guests, m.Row)
		}
	}
	return found
}

func (g *grouping) counts(own access.Districts) (sum SceneCounts, byDistrict map[string]SceneCounts) {
	if g.tallies == nil {
		g.tallies = map[home]*SceneCounts{}
		for i := range g.order {
			s := &g.order[i]
			tally := g.tallies[s.district]
			if tally == nil {
				tally = &SceneCounts{}
				g.tallies[s.district] = tally
			}
			one := SceneCounts{Scenes: 1, News: oneIf(s.hasNews), Calls: int(s.calls)}
			if !s.hasTeam {
				one.Unowned, one.gravest, one.since, one.Trace = 1, s, s.Since, uint64(s.Urgency)
			} else if s.hasNews {
				one.Trace = s.WithGravestNews().News.At
			}
			tally.add(&one)
		}
	}
	byDistrict = map[string]SceneCounts{}
	for of, tally := range g.tallies {
		if isAnywhere := of == (home{}); isAnywhere {
			sum.add(tally)
		} else if own.Cover(of.Value()) {
			sum.add(tally)
			byDistrict[of.Value()] = tally.shown()
		}
	}
	delete(byDistrict, "")
	return sum.shown(), byDistrict
}

func (c *SceneCounts) add(other *SceneCounts) {
	c.Scenes, c.Unowned, c.News, c.Calls = c.Scenes+other.Scenes, c.Unowned+other.Unowned, c.News+other.News, c.Calls+other.Calls
	c.Trace += other.Trace
	switch {
	case other.gravest == nil:
	case c.gravest == nil:
		c.gravest, c.since = other.gravest, other.since
	default:
		if c.since = min(c.since, other.since); other.gravest.Compare(c.gravest.Rank) < 0 {
			c.gravest = other.gravest
		}
	}
}

func (c *SceneCounts) shown() SceneCounts {
	shown := SceneCounts{Scenes: c.Scenes, Unowned: c.Unowned, News: c.News, Calls: c.Calls, Trace: c.Trace}
	if c.gravest != nil {
		shown.WaitingSince, shown.Gravest, shown.Urgency = time.UnixMilli(int64(c.since)).UTC(), c.gravest.ID(), c.gravest.Urgency
	}
	return shown
}

// Scene returns the scene that has a call, by the ID of either. If that call is closed, it is the scene that the call would be in.
func (r *Register) Scene(id string) (found FoundScene, _ error) {
	err := r.view(func(x index) error {
		named := x.rowByID(hashOf(scene.CallOf(id)))
		if named == nil && r.recent.Load() != nil {
			return ErrBehind
		} else if named == nil {
			return ErrNoScene
		}
		return r.withScenes(x, func(g *grouping) error {
			s := g.sceneAt(x, named)
			if s == nil {
				return ErrNoScene
			}
			found = g.placed(x, g.found(s, false))
			return nil
		})
	})
	return found, err
}

// sceneAt returns the scene that has a row, or else the one at its place, or nil.
func (g *grouping) sceneAt(x index, r *row) *scene.Scene {
	if s := g.set.Of(r.number()); s != nil {
		return s
	}
	return g.set.At(placedMember(r, &quoter{index: x, read: map[uint64]*message{}}, g.homes))
}

// Rows returns the rows of some members, with so much history each. It leaves out any that has since become part of another.
func (r *Register) Rows(members []*scene.Member, history int) (rows []Row, _ error) {
	err := r.view(func(x index) error {
		rows = nil
		for _, m := range members {
			if found := x.row(m.Row); found != nil {
				shown := x.present(found, math.MaxInt, history)
				q := &quoter{index: x, read: map[uint64]*message{}}
				if shown.GravestText = q.gravestText(found); m.Unread {
					shown.News = q.newsOf(found, x.decisionsOn(found))
				}
				rows = append(rows, shown)
			}
		}
		return nil
	})
	return rows, err
}

// SceneRules say who may decide on a scene's calls, beside what holds for any decision.
type SceneRules struct {
	// Crew, unless "", makes the decision. It must have each call, or the scene of a call that nobody has.
	Crew string
	// Despite are the other teams that the maker of an assignment knows of.
	Despite []string
	// SawOwners counts the owners of the rows themselves among those. A row whose owner its maker has not seen is spared anyway.
	SawOwners bool
}

func (rules SceneRules) known(x index, rows []call.Sight) []string {
	teams := slices.Clone(rules.Despite)
	for _, seen := range rows {
		if named := x.rowByID(hashOf(seen.ID)); named != nil && rules.SawOwners {
			owner, _ := chargeOf(x.decisionsOn(named))
			teams = append(teams, owner)
		}
	}
	return slices.Compact(teams)
}

// RuleOnScene is RuleOnAll. Its error may also be ErrNotCrews or a SecondTeamError.
func (r *Register) RuleOnScene(ctx context.Context, d call.Decision, rows []call.Sight, rules SceneRules, at time.Time) (Coverage, error) {
	assigns := d.Owner != nil && *d.Owner != ""
	return r.ruleOnAll(ctx, d, rows, at, func(x index, made *call.Decision) error {
		if !assigns && rules.Crew == "" {
			return nil
		}
		return r.withScenes(x, func(g *grouping) error {
			if assigns {
				return g.checkTeams(x, made, rows, append(rules.known(x, rows), *d.Owner))
			}
			return g.checkCrew(x, rows, rules.Crew)
		})
	})
}

// RuleOnCall is Rule. Its error is a SecondTeamError if a row's new owner would join a team other than its last one and those in despite.
func (r *Register) RuleOnCall(ctx context.Context, d call.Decision, despite []string, at time.Time) (Outcome, error) {
	d.Key = keyOf(&d)
	return r.ruleOnce(ctx, d, at, func(x index, made *call.Decision) error {
		owner, _ := chargeOf(x.decisionsOn(x.rowByID(hashOf(d.ID))))
		if d.Owner == nil || *d.Owner == "" || scene.SameTeam(*d.Owner, owner) {
			return nil
		}
		return r.withScenes(x, func(g *grouping) error {
			return g.checkTeams(x, made, []call.Sight{{ID: d.ID}}, append([]string{owner, *d.Owner}, despite...))
		})
	})
}

// checkTeams refuses rows at or near whose place there is a team that is not among some. It sets a decision's Beside.
func (g *grouping) checkTeams(x index, d *call.Decision, rows []call.Sight, known []string) error {
	var others []string
	var own []*scene.Scene
	checked := map[*scene.Scene]bool{nil: true}
	for _, seen := range rows {
		named := x.rowByID(hashOf(seen.ID))
		if named == nil {
			continue
		}
		s := g.sceneAt(x, named)
		if checked[s] {
			continue
		}
		checked[s], own = true, append(own, s)
		for _, there := range append([]*scene.Scene{s}, g.set.Nearby(s, true)...) {
			for _, team := range there.Teams {
				if !slices.ContainsFunc(known, func(other string) bool { return scene.SameTeam(team, other) }) {
					known, others = append(known, team), append(others, team)
				}
			}
		}
	}
	if len(others) > 0 {
		return &SecondTeamError{others}
	}
	d.Beside = g.unownedAround(own, rows)
	return nil
}

// mostBeside bounds an entry. Two teams that are sent at once to a place of more rows may both be confirmed, and the scene then shows both.
const mostBeside = 200

// unownedAround returns the rows without a team in some scenes and then near them, but for some.
func (g *grouping) unownedAround(own []*scene.Scene, but []call.Sight) (ids []string) {
	isListed := map[string]bool{}
	for _, seen := range but {
		isListed[seen.ID] = true
	}
	add := func(scenes []*scene.Scene) {
		for _, s := range scenes {
			for _, m := range s.Members {
				if m.Owner == "" && !isListed[m.ID] && len(ids) < mostBeside {
					ids, isListed[m.ID] = append(ids, m.ID), true
				}
			}
		}
	}
	add(own)
	for i := 0; i < len(own) && len(ids) < mostBeside; i++ {
		add(g.set.Nearby(own[i], false))
	}
	return ids
}

// hasOtherTeam reports whether any of some rows has another owner than a team. Scenes depend on each hub's rules of the moment, but this is the same at all.
func (x index) hasOtherTeam(ids []string, team *string) bool {
	return team != nil && slices.ContainsFunc(ids, func(id string) bool {
		r := x.rowByID(hashOf(id))
		if r == nil {
			return false
		}
		owner, _ := chargeOf(x.decisionsOn(r))
		return owner != "" && !scene.SameTeam(owner, *team)
	})
}

func (g *grouping) checkCrew(x index, rows []call.Sight, crew string) error {
	for _, seen := range rows {
		named := x.rowByID(hashOf(seen.ID))
		if named == nil {
			return ErrNotCrews
		}
		owner, _ := chargeOf(x.decisionsOn(named))
		if s := g.set.Of(named.number()); s == nil || !s.Has(crew) || owner != "" && !scene.SameTeam(owner, crew) {
			return ErrNotCrews
		}
	}
	return nil
}

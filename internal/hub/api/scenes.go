package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/redact"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
)

const (
	// A list gives at most mostListedHouseholds rows in all, and a scene by itself mostCalls.
	mostListedHouseholds = 2000
	// Redacting a scene takes ten times as long as reading it, so such a page has at most mostRedactedScenes.
	mostRedactedScenes = usualCalls
	mostNearby         = 20
	mostTitleRunes     = 80
)

var sceneParameters = []string{"show", "district", "owner", "households", "districts", "after", "limit"}

func (s *server) sceneRoutes() []route {
	return []route{
		{http.MethodGet, "/v1/scenes", access.Viewer, s.withCalls(s.limited(s.getScenes))},
		{http.MethodGet, "/v1/scenes/{id}", access.Viewer, s.withScene(s.limited(s.getScene))},
		{http.MethodPost, "/v1/scenes/{id}", access.Commander, s.withScene(s.postScene)},
	}
}

// admits lets a crew use the routes of scenes, whose handlers keep it to its own.
func (r route) admits(role access.Role) bool {
	return role >= r.least || role == access.Crew && strings.HasPrefix(r.path, "/v1/scenes")
}

// crewOf returns the name of the crew that sent a request, or "".
func crewOf(r *http.Request) string {
	if holder := holderOf(r); holder.Role == access.Crew {
		return holder.Name
	}
	return ""
}

// withScene is withCalls for the call in a scene's ID.
func (s *server) withScene(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		r.SetPathValue("id", scene.CallOf(r.PathValue("id")))
		return s.withCalls(next)(w, r)
	}
}

func (s *server) sceneMap() (*rules.Rules, func(string) *geo.Point) {
	return s.newestRules(), s.Ledger.FixedSites()
}

// shownScene is a scene as the API gives it. Its words and its urgency are those of its gravest call, its reasons those of all, and its place that of its best placed.
type shownScene struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	Text  string `json:"text"`
	calls.Place
	Producer string      `json:"producer"`
	District string      `json:"district,omitempty"`
	Urgency  int         `json:"urgency"`
	Reasons  []string    `json:"reasons"`
	People   int32       `json:"people,omitempty"`
	Received time.Time   `json:"received"`
	State    call.State  `json:"state"`
	Owner    string      `json:"owner"`
	Teams    []string    `json:"teams,omitempty"`
	Report   call.Report `json:"report,omitempty"`
	News     bool        `json:"news"`
	Real     bool        `json:"real,omitempty"`
	// Said is there if its News is a message.
	Said  *shownNews `json:"said,omitempty"`
	Calls []string   `json:"calls"`
	// Unplaced are those of its Calls that give no place, and Unread those with something that no commander has seen.
	Unplaced   []string      `json:"unplaced,omitempty"`
	Unread     []string      `json:"unread,omitempty"`
	Households []calls.Row   `json:"households,omitempty"`
	Nearby     []nearbyScene `json:"nearby,omitempty"`
	// Crews, in a scene by itself, are the names of the crews' tokens that could see it.
	Crews []string `json:"crews,omitempty"`
}

// shownNews is the gravest message at a scene with a team that no commander has seen. Its urgency and its reasons are those of all such messages of that call.
type shownNews struct {
	Text     string    `json:"text"`
	Received time.Time `json:"received"`
	Urgency  int       `json:"urgency"`
	Reasons  []string  `json:"reasons"`
}

// nearbyScene may be the same place as another. It has only its owner for a reader who may not see it.
type nearbyScene struct {
	ID    string `json:"id,omitempty"`
	Title string `json:"title,omitempty"`
	Owner string `json:"owner"`
	// DistanceM is left out unless both have a position of their own.
	DistanceM int64 `json:"distance_m,omitempty"`
}

type scenePage struct {
	Scenes    []shownScene                 `json:"scenes"`
	Counts    calls.SceneCounts            `json:"counts"`
	Districts map[string]calls.SceneCounts `json:"districts,omitzero"`
	Next      string                       `json:"next,omitempty"`
	Partial   bool                         `json:"partial,omitempty"`
	// Crew is only for a crew's token, which cannot read the status.
	Crew *crewStatus `json:"crew,omitempty"`
}

// crewStatus has what a crew's page needs to name itself, and to find another hub.
type crewStatus struct {
	Name        string            `json:"name"`
	Hub         string            `json:"hub"`
	Hubs        map[string]string `json:"hubs"`
	Fresh       bool              `json:"fresh"`
	Provisional bool              `json:"provisional,omitempty"`
	Drill       bool              `json:"drill,omitempty"`
}

// sceneQuery asks for a page of scenes, as a reader may see them.
type sceneQuery struct {
	calls.SceneQuery
	reader access.Holder
	// households is how many rows of each scene to give, the gravest first.
	households int
}

func (s *server) getScenes(r *http.Request) (any, error) {
	asked := r.URL.Query()
	chosen, err := scenesChosenBy(r)
	if err != nil {
		return nil, err
	}
	q := sceneQuery{SceneQuery: chosen, reader: holderOf(r)}
	q.After = asked.Get("after")
	households, err := queryNumber(r, "households")
	if err != nil {
		return nil, err
	}
	if q.Limit, err = queryLimit(r, usualCalls, mostCalls); err != nil {
		return nil, err
	}
	if q.Districts, err = s.districtsAskedFor(r); err != nil {
		return nil, err
	}
	q.households = int(min(households, mostCalls))
	page, err := s.scenePage(q)
	if err != nil {
		return nil, err
	}
	for i := range page.Scenes {
		calls.NoteShown(r.Context(), page.Scenes[i].Households)
	}
	if !asked.Has("districts") {
		page.Districts = nil
	}
	if crew := crewOf(r); crew != "" {
		now := s.freshness(s.hubState())
		page.Crew = &crewStatus{crew, s.Hub, s.HubURLs, now.Fresh, s.Provisional, s.isDrill()}
	}
	return page, nil
}

// scenePage sets the query's time, and gives a crew only its own scenes. Its Districts must be among the reader's.
func (s *server) scenePage(q sceneQuery) (*scenePage, error) {
	if q.Now = s.Now(); q.reader.Role == access.Crew {
		q.Team = q.reader.Name
	} else if q.reader.Role.Redacted() {
		q.Limit = min(q.Limit, mostRedactedScenes)
	}
	found, err := s.Calls.Scenes(q.SceneQuery)
	if err != nil {
		return nil, err
	}
	page := &scenePage{Scenes: []shownScene{}, Counts: found.Counts, Districts: found.ByDistrict, Next: found.Next}
	page.Partial = found.Partial || s.LoadingCalls != nil && s.LoadingCalls()
	if q.reader.Role == access.Crew {
		page.Counts, page.Districts = calls.SceneCounts{}, nil
	}
	room := mostListedHouseholds
	for _, one := range found.Scenes {
		shown, err := s.showScene(one, q.reader, found.Now, min(q.households, room))
		if err != nil {
			return nil, err
		} else if shown == nil {
			continue
		}
		if page.Scenes, room = append(page.Scenes, *shown), room-len(shown.Households); q.reader.Role == access.Crew {
			page.Counts.Scenes, page.Counts.Calls = page.Counts.Scenes+1, page.Counts.Calls+len(shown.Calls)
		}
	}
	return page, nil
}

func (s *server) getScene(r *http.Request) (any, error) {
	found, err := s.Calls.Scene(r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	reader := holderOf(r)
	if crew := crewOf(r); crew != "" && !found.Has(crew) {
		return nil, calls.ErrNoScene
	} else if err := refuseUnless(isOwnScene(found.Scene, reader.Districts), reader.Districts); err != nil {
		return nil, err
	}
	shown, err := s.showScene(found, reader, s.Now(), mostCalls)
	if shown == nil {
		return nil, cmp.Or(err, calls.ErrNoScene)
	}
	calls.NoteShown(r.Context(), shown.Households)
	for _, t := range s.Ledger.Tokens() {
		if t.Role == access.Crew && t.Revoked == nil && isOwnScene(found.Scene, t.Districts) && reader.Role >= access.Observer {
			shown.Crews = append(shown.Crews, t.Name)
		}
	}
	return shown, nil
}

func isOwnScene(one *scene.Scene, own access.Districts) bool {
	return one.Anchor().Anywhere || own.Cover(one.Anchor().District)
}

// showScene returns nil if the scene's rows have just become part of others.
func (s *server) showScene(found calls.FoundScene, reader access.Holder, now time.Time, households int) (*shownScene, error) {
	members := found.ByUrgency(now)
	history := min(households, 1) * shortHistory
	if households == mostCalls {
		history = max(longHistory/len(members), shortHistory)
	}
	rows, err := s.rowsOf(members[:min(max(households, 1), len(members))], reader, now, history)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	gravest := rows[0]
	anchor, err := s.rowOf(found.Anchor(), rows, reader, now)
	if err != nil {
		return nil, err
	}
	shown := &shownScene{
		ID: found.ID(), Title: titleOf(found.Scene, anchor), Text: cmp.Or(gravest.GravestText, gravest.Text), Place: anchor.Place, Producer: anchor.Home(), District: found.Anchor().District,
		Urgency: gravest.Urgency, Reasons: gravest.Reasons, People: gravest.People, Received: time.UnixMilli(int64(found.Oldest.Since)).UTC(),
		State: call.Acknowledged, Report: found.Report, News: found.News,
	}
	if found.PlacedBy != nil {
		closed, err := s.rowOf(found.PlacedBy, nil, reader, now)
		if err != nil {
			return nil, err
		}
		shown.Location, shown.PrecisionM, shown.AtCloudlet = closed.Location, closed.PrecisionM, false
	}
	if len(members) > 1 && !reader.Role.Redacted() {
		shown.addPlights(found.Scene, gravest)
	}
	if err := s.markIfReal(shown, members, reader, now); err != nil {
		return nil, err
	}
	if found.News {
		told, err := s.rowOf(found.WithGravestNews(), rows, reader, now)
		if err != nil {
			return nil, err
		} else if n := told.News; n != nil {
			shown.Said = &shownNews{n.Text, n.Received, n.Plight.Urgency(), n.Plight.Reasons()}
		}
	}
	if found.Open {
		shown.State = call.Open
	}
	if teams := teamsOf(found.Scene, reader); len(teams) > 1 {
		shown.Owner, shown.Teams = teams[0], teams
	} else if len(teams) == 1 {
		shown.Owner = teams[0]
	}
	for _, m := range members {
		if shown.Calls = append(shown.Calls, m.ID); slices.Contains(found.Guests, m.Row) {
			shown.Unplaced = append(shown.Unplaced, m.ID)
		}
		if m.Unread && shown.Owner != "" {
			shown.Unread = append(shown.Unread, m.ID)
		}
	}
	if households > 0 {
		shown.Households = rows
	}
	shown.Nearby, err = s.showNearby(found, reader, now)
	return shown, err
}

// markIfReal goes by all of a scene's calls, since an actor's may be graver.
func (s *server) markIfReal(shown *shownScene, members []*scene.Member, reader access.Holder, now time.Time) error {
	if s.Ledger.RealInTheDrill() == nil {
		return nil
	}
	rows, err := s.rowsOf(members, reader, now, 0)
	if shown.Real = slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Real }); shown.Real {
		others := slices.DeleteFunc(slices.Clone(shown.Reasons), func(reason string) bool { return reason == calls.NoExercise })
		shown.Reasons = slices.Insert(others, 0, calls.NoExercise)
	}
	return err
}

// addPlights has a scene say what any of its households does. Two of them may count the same people or different ones.
func (shown *shownScene) addPlights(one *scene.Scene, gravest calls.Row) {
	worst, counted := one.Plight()
	if worst == (plight.Plight{}) || gravest.AllClear {
		return
	}
	ofPlights := slices.Concat(worst.Reasons(), plight.Plight{People: gravest.People, WaterCm: gravest.WaterCm}.Reasons())
	others := slices.DeleteFunc(slices.Clone(gravest.Reasons), func(reason string) bool { return slices.Contains(ofPlights, reason) })
	shown.People, shown.Reasons = worst.People, append(worst.Reasons(), others...)
	if i := slices.Index(shown.Reasons, fmt.Sprint(worst.People, " people")); i >= 0 && counted > 1 {
		shown.Reasons[i] += " or more"
	}
}

// rowsOf shows some rows as /v1/calls does. It matches them to events only if they are to be given with their history.
func (s *server) rowsOf(members []*scene.Member, reader access.Holder, now time.Time, history int) ([]calls.Row, error) {
	rows, err := s.Calls.Rows(members, history)
	s.presentRows(reader, rows, now, history > 0)
	isElsewhere := func(id string) bool {
		return !slices.ContainsFunc(members, func(m *scene.Member) bool { return m.ID == id })
	}
	for i := range rows {
		if reader.Role == access.Crew { // It learns of no other scene's calls.
			rows[i].SameSender, rows[i].Follows = slices.DeleteFunc(rows[i].SameSender, isElsewhere), ""
		}
	}
	return rows, err
}

// rowOf looks first among some rows that have been read. It returns a zero row for one that has just become part of another.
func (s *server) rowOf(m *scene.Member, read []calls.Row, reader access.Holder, now time.Time) (calls.Row, error) {
	if i := slices.IndexFunc(read, func(row calls.Row) bool { return row.ID == m.ID }); i >= 0 {
		return read[i], nil
	}
	rows, err := s.rowsOf([]*scene.Member{m}, reader, now, 0)
	return append(rows, calls.Row{})[0], err
}

// titleOf gives the place, unless that may be only a landmark or a stray word, and the whole text has it and fits.
func titleOf(one *scene.Scene, anchor calls.Row) string {
	title := []rune(cmp.Or(anchor.Name, anchor.Text, "A call without words"))
	at, text := one.Anchor(), []rune(anchor.Text)
	if isOwn := at.House+at.Building != 0 && !at.Beside; !isOwn && anchor.Name != "" && len(text) <= mostTitleRunes && strings.Contains(anchor.Text, anchor.Name) {
		title = text
	}
	if len(title) > mostTitleRunes {
		return string(title[:mostTitleRunes]) + "…"
	}
	return string(title)
}

func teamsOf(one *scene.Scene, reader access.Holder) []string {
	if !reader.Role.Redacted() {
		return one.Teams
	}
	teams := make([]string, len(one.Teams))
	for i, team := range one.Teams {
		teams[i] = redact.Owner(team)
	}
	return teams
}

// showNearby puts those with a team first, and then the nearest. A redacted reader gets none, since they would tell who shares a device.
func (s *server) showNearby(found calls.FoundScene, reader access.Holder, now time.Time) (shown []nearbyScene, _ error) {
	if reader.Role.Redacted() {
		return nil, nil
	}
	nearby, here := found.Nearby, found.Anchor()
	slices.SortStableFunc(nearby, func(a, b *scene.Scene) int {
		return cmp.Or(len(b.Teams)-len(a.Teams), cmp.Compare(here.At.Distance(a.Anchor().At), here.At.Distance(b.Anchor().At)))
	})
	for i, other := range nearby {
		isUnnamed := func(team string) bool {
			return !slices.ContainsFunc(shown, func(n nearbyScene) bool { return n.Owner == team })
		}
		if i >= mostNearby && !slices.ContainsFunc(other.Teams, isUnnamed) { // An assignment must name every team.
			continue
		}
		var named nearbyScene
		if isOwnScene(other, reader.Districts) && (reader.Role != access.Crew || other.Has(reader.Name)) {
			anchor, err := s.rowOf(other.Anchor(), nil, reader, now)
			if err != nil {
				return nil, err
			}
			named = nearbyScene{ID: other.ID(), Title: titleOf(other, anchor)}
			if there := other.Anchor(); here.ErrorM > 0 && there.ErrorM > 0 {
				named.DistanceM = max(here.At.Distance(there.At), 1)
			}
		}
		if len(other.Teams) == 0 && named.ID != "" {
			shown = append(shown, named)
		}
		for _, named.Owner = range other.Teams {
			shown = append(shown, named)
		}
	}
	return shown, nil
}

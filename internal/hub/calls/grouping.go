package calls

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"crest/internal/hub/streets"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
	"crest/internal/step/address"
	"crest/internal/step/feature"
)

// mostGrouped bounds the memory of the scenes at about 150 MB. Beyond it, the least urgent rows of scenes that nobody has are only in the list of calls.
// It is a variable for the tests.
var mostGrouped = 200_000

const (
	// Follow has the scenes brought up to date after so many changes, so that no reader has more to take in.
	mostUngroupedChanges = 1000
	// After more than so many, all rows are read again, which keeps within mostGrouped.
	mostCaughtUpChanges = 50_000
	// The waits of scenes are counted in steps, so that their order lasts that long, and is the same at every hub.
	waitStep = 10 * time.Second
)

// Map gives the newest rules, and where each cloudlet is.
type Map func() (_ *rules.Rules, site func(producer string) *geo.Point)

// grouping keeps the rows of one index that are not closed as scenes, in memory. It stores nothing: it reads the rows once, and then the log of their changes.
type grouping struct {
	// version is the Counts.Version that it stands at. It changes under mu.
	version atomic.Uint64
	busy    atomic.Bool

	mu sync.Mutex
	// homes is nil until the rows are read.
	homes *homes
	set   *scene.Set
	// isPartial means that it has left out rows, since they were too many.
	isPartial bool
	left      leftOut
	// order has every scene, by its rank at orderedAt.
	order     []ranked
	orderedAt time.Time
	// tallies go by district. They are nil until somebody asks, and after any change.
	tallies map[home]*SceneCounts
}

// ranked repeats what filters go by, so that a pass over all scenes reads only one array.
type ranked struct {
	scene.Rank
	*scene.Scene
	district home
	// madeAt is no less than the Counts.Version of its last change.
	madeAt  uint64
	calls   int32
	hasTeam bool
	hasNews bool
}

// home is a district, or zero for a scene that may be anywhere.
type home = unique.Handle[string]

// groupedLines are those of the rows that /v1/calls lists as not closed.
var groupedLines = []uint64{acknowledgedLine, openLine, floodLine, handledLine}

// KeepScenes has the scenes kept up to date from now on. It must be called before they are read.
func (r *Register) KeepScenes(m Map) {
	r.sceneMap.Store(&m)
	r.groupSoon()
}

// groupSoon brings the scenes up to date in the background, if they are far behind. A leader, whose cores the rankings need,
// begins with their first reader. Any other hub stays ready, since it may get the boards and the lead in the same moment.
func (r *Register) groupSoon() {
	if r.leader.Load() != nil && !r.scenesAreRead.Load() {
		return
	}
	at, _ := r.position()
	g := r.grouping.Load()
	if r.sceneMap.Load() == nil || at.Counts.Version < g.version.Load()+mostUngroupedChanges || !g.busy.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer g.busy.Store(false)
		if err := r.viewOnce(func(x index) error { return r.group(x, func(*grouping) error { return nil }) }); err != nil {
			slog.Debug("the calls cannot be grouped yet", "error", err)
		}
	}()
}

// withScenes is group, for a reader.
func (r *Register) withScenes(x index, use func(*grouping) error) error {
	r.scenesAreRead.Store(true)
	return r.group(x, use)
}

// group calls use with scenes that are no older than an index that is being viewed.
func (r *Register) group(x index, use func(*grouping) error) error {
	g := r.shown().grouping.Load()
	g.mu.Lock()
	defer g.mu.Unlock()
	now, site := (*r.sceneMap.Load())()
	at := x.storedHead().Counts
	known := g.homes
	g.homes = nil // A read that fails halfway leaves it to be read again.
	isFarBehind := at.Version > g.version.Load()+mostCaughtUpChanges
	switch {
	case known == nil || isFarBehind || g.isPartial && g.set.Len() < mostGrouped/2:
		known = newHomes(now, site)
		if err := g.readAll(x, known, r.isAwaitedForSwap); err != nil {
			return err
		}
		g.version.Store(at.Version)
	case at.Version >= g.version.Load():
		if !known.fits(now, site) {
			onlyListed := known.hasBordersAndSites(now, site)
			known = newHomes(now, site)
			g.readMoved(x, known, onlyListed)
		}
		g.readChanges(x, known)
		g.version.Store(at.Version)
	}
	g.regroupWithTeamsWhole(x, known)
	if g.set.Len() > mostGrouped+mostGrouped/8 {
		g.dropLeastUrgent()
		g.regroupWithTeamsWhole(x, known)
	}
	g.homes = known
	return use(g)
}

// listed goes through the rows that may be in scenes, the most urgent of each line first.
func (x index) listed(yield func(*listing) bool) {
	var b brief
	for _, line := range groupedLines {
		for stored := range x.scan(key(urgentTable, line), nil, true) {
			if decode(stored.Value(), b.code); !yield(&b.listing) {
				return
			}
		}
	}
}

func (g *grouping) readAll(x index, h *homes, mustStop func() bool) error {
	const betweenChecks = 2000
	g.set, g.order, g.tallies, g.left = scene.NewSet(), nil, nil, leftOut{}
	var rows []uint64
	for l := range x.listed {
		rows = append(rows, l.Row)
	}
	all := len(rows)
	if all > mostGrouped {
		beyond := slices.Sorted(slices.Values(rows[mostGrouped:]))
		rows = rows[:mostGrouped]
		for some := range slices.Chunk(beyond, betweenChecks) {
			if mustStop() {
				return ErrBehind
			}
			rows = append(rows, g.left.addUndecided(x, some)...)
		}
	}
	g.isPartial = len(rows) < all
	slices.Sort(rows) // which is the order of the store
	for some := range slices.Chunk(rows, betweenChecks) {
		if mustStop() {
			return ErrBehind
		}
		g.read(x, some, h)
	}
	return nil
}

func (g *grouping) read(x index, rows []uint64, h *homes) {
	type job struct {
		row    uint64
		member *scene.Member
	}
	jobs := make([]*job, len(rows))
	for i, row := range rows {
		jobs[i] = &job{row: row}
	}
	inParallel(jobs, func(_ int, j *job) { j.member = x.memberOf(j.row, h) })
	for _, j := range jobs {
		g.set.Put(j.row, j.member)
	}
}

// readMoved reads the rows that new rules put in another place or district. A new gazetteer moves only those at a listed place.
func (g *grouping) readMoved(x index, h *homes, onlyListed bool) {
	var moved []uint64
	for l := range x.listed {
		if onlyListed && l.Listed == "" {
			continue
		}
		if was, now := g.set.Member(l.Row), (&scene.Member{}); was != nil {
			if h.place(now, l); now.At != was.At || now.District != was.District || now.Anywhere != was.Anywhere {
				moved = append(moved, l.Row)
			}
		}
	}
	g.read(x, moved, h)
}

func (g *grouping) readChanges(x index, h *homes) {
	changed := map[uint64]bool{}
	for _, stored := range x.logAfter(changedTable, g.version.Load()) {
		var l logged
		decode(stored, l.code)
		changed[cmp.Or(l.Row, l.Former)] = true
	}
	g.read(x, slices.Collect(maps.Keys(changed)), h)
}

func compareRanks(a, b ranked) int { return a.Compare(b.Rank) }

// regroup merges the scenes that have changed into the order, and returns them.
func (g *grouping) regroup() []*scene.Scene {
	ended, made := g.set.Regroup()
	if len(ended)+len(made) == 0 {
		return nil
	}
	for _, s := range ended {
		i, _ := slices.BinarySearchFunc(g.order, ranked{Rank: s.RankAt(g.orderedAt)}, compareRanks)
		g.order[i].Scene = nil
	}
	fresh := make([]ranked, len(made))
	for i, s := range made {
		fresh[i] = ranked{Rank: s.RankAt(g.orderedAt), Scene: s, madeAt: g.version.Load(), calls: int32(len(s.Members)), hasTeam: len(s.Teams) > 0, hasNews: s.News}
		if !s.Anchor().Anywhere {
			fresh[i].district = unique.Make(s.Anchor().District)
		}
	}
	slices.SortFunc(fresh, compareRanks)
	g.order = slices.DeleteFunc(g.order, func(s ranked) bool { return s.Scene == nil })
	kept := len(g.order)
	g.order = append(g.order, fresh...)
	for i, s := range slices.Backward(fresh) {
		at, _ := slices.BinarySearchFunc(g.order[:kept], s, compareRanks)
		copy(g.order[at+i+1:], g.order[at:kept])
		g.order[at+i], kept = s, at
	}
	g.tallies = nil
	return made
}

// orderAt returns the scenes by their ranks at a time. It keeps that order unless it is for a later page.
func (g *grouping) orderAt(now time.Time, isLaterPage bool) []ranked {
	order := g.order
	if now.Equal(g.orderedAt) {
		return order
	} else if isLaterPage {
		order = slices.Clone(order)
	} else {
		g.orderedAt, g.tallies = now, nil
	}
	for i := range order {
		order[i].Rank = order[i].RankAt(now)
	}
	slices.SortFunc(order, compareRanks)
	return order
}

// byNews returns the scenes of an order that have news, by the rank of that news.
func byNews(order []ranked, rankOf func(*scene.Scene) (scene.Rank, bool)) (found []ranked) {
	for i := range order {
		if !order[i].hasNews {
			continue
		}
		if rank, isListed := rankOf(order[i].Scene); isListed {
			found = append(found, order[i])
			found[len(found)-1].Rank = rank
		}
	}
	slices.SortFunc(found, compareRanks)
	return found
}

// memberOf returns nil for a row that is in no scene.
func (x index) memberOf(number uint64, h *homes) *scene.Member {
	first := x.storedMessage(number)
	r := decodeRow(first.storedRow)
	if r == nil || !slices.Contains(groupedLines, r.line()) {
		return nil
	}
	q := &quoter{index: x, read: map[uint64]*message{number: first}}
	m := placedMember(r, q, h)
	m.Points, m.Last = r.listing.Points, r.line() == floodLine || r.line() == handledLine
	m.HasCall, m.Open, m.Unread = r.Calls > 0, r.State() == call.Open, x.needsCommander(r)
	if !r.allClear() {
		m.Plight = r.Plight
	}
	made := x.decisionsOn(r)
	m.Return = returnOf(r, made)
	if m.Owner, _ = chargeOf(made); m.Unread {
		m.News = q.newsOf(r, made).summary()
	}
	if m.Owner != "" && m.Unread {
		m.Rivals, _ = x.dispute(r)
	}
	if i := x.standingReport(r, made); i >= 0 {
		m.Report, m.Reported = made[i].Report, r.Decisions[i].Order
	}
	return m
}

// placedMember gives only what a row is grouped by.
func placedMember(r *row, q *quoter, h *homes) *scene.Member {
	m := &scene.Member{Row: r.number(), ID: r.ID, Spot: spotOf(r, q), Ties: r.Kin, Since: r.listing.Since}
	if r.Follows != 0 {
		m.Ties = append(m.Ties, r.Follows)
	}
	if isOwn := h.place(m, &r.listing); !isOwn || r.AtSite {
		m.ErrorM = 0
	}
	return m
}

// namesOf gives only a spot's House and Building, and the parts of the former.
func namesOf(heading *scene.Message) (s scene.Spot, house feature.House) {
	if heading.Name != "" && (heading.House != "" || isNameOf(heading.Name, heading.Place)) {
		s.Building = hashOf("building", heading.Name)
	}
	house.Street = heading.House // A crossing has no parts.
	if feature.IsHouse(heading.House) {
		house = feature.HouseOf(heading.House)
	}
	if heading.House != "" {
		s.House = hashOf("house", address.Number(house), house.Street)
	}
	return s, house
}

// spotOf leaves the position to its caller.
func spotOf(r *row, q *quoter) scene.Spot {
	heading := r.Shown(q.quote)
	s, house := namesOf(&heading)
	if s.ErrorM = heading.PrecisionM; s.Key() == 0 {
		s.Street = standFor(string(appendPlain(nil, heading.Place)))
		return s
	}
	named, town := &q.quote(r.Named).Call, heading.Area
	if town == heading.Name {
		town = ""
	}
	typed := address.Of(named)
	s.Beside = !r.Shared() && streets.IsBeside(named)
	s.Rest, s.Qualifiers = standFor(house.Direction, typed.Rest), [...]uint32{standFor(typed.Postcode), standFor(house.Sort), standFor(town)}
	return s
}

// standFor is 0 only if nothing was said.
func standFor(said ...string) uint32 {
	if cmp.Or(said...) == "" {
		return 0
	}
	return uint32(hashOf(said...)) | 1
}

// isNameOf reports whether a normalised name is that of the first place that a call gives. A later one is often its town, such as "Moss Landing".
func isNameOf(name, place string) bool {
	written := string(appendPlain(nil, place))
	return slices.ContainsFunc(strings.Fields(name), func(word string) bool { return strings.Contains(written, word) })
}

package calls

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
	"crest/internal/model/scene/scenetest"
)

// memoryJournal is a Journal that a Register takes in as each entry is added.
type memoryJournal struct {
	mu      sync.Mutex
	entries []*call.Entry
	hub     *Register
}

func (j *memoryJournal) AddCalls(e *call.Entry) (uint64, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e.Format, j.entries = call.Format, append(j.entries, e)
	at, _ := j.hub.position()
	j.hub.ahead, j.hub.aheadAt = e, at.Entries+1
	return at.Entries + 1, j.hub.takeIn(at)
}

func (j *memoryJournal) CallEntries() uint64 {
	at, _ := j.hub.position()
	return at.Entries
}

func (j *memoryJournal) CallEntry(n uint64) (*call.Entry, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.entries[n-1], nil
}

func (*memoryJournal) Changed() <-chan struct{} { return nil }
func (*memoryJournal) RebornAt() time.Time      { return time.Time{} }

// sceneDesk is a hub whose borders can move.
type sceneDesk struct {
	*Register
	rules *rules.Rules
}

func openSceneDesk(dir string) *sceneDesk {
	j := &memoryJournal{}
	d := &sceneDesk{check(Open(dir, j)), &rules.Rules{}}
	j.hub = d.Register
	d.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return d.rules, func(string) *geo.Point { return nil } })
	return d
}

// listing goes through the scenes in pages of two.
func (d *sceneDesk) listing(q SceneQuery) (all []FoundScene, lines []string) {
	for q.Limit = 2; ; {
		page := check(d.Scenes(q))
		for _, s := range page.Scenes {
			line := fmt.Sprint(s.ID(), s.Teams, s.News, s.Report, s.Guests, len(s.Nearby), page.Counts)
			for _, m := range s.Members {
				line += fmt.Sprintf(" %+v", *m)
			}
			all, lines = append(all, s), append(lines, line)
		}
		if q.After = page.Next; q.After == "" {
			return all, lines
		}
	}
}

func (d *sceneDesk) sights(s *scene.Scene) (sights []call.Sight) {
	for _, row := range check(d.Rows(s.Members, 0)) {
		sights = append(sights, call.Sight{ID: row.ID, Seen: row.Version})
	}
	return sights
}

// shiftAtADesk is commanders and crews who act on what they last read, while messages come.
type shiftAtADesk struct {
	*sceneDesk
	read []call.Sight
}

func (s *shiftAtADesk) act(t *rapid.T, now time.Time) {
	team := rapid.SampledFrom([]string{"Boat 3", "Boat 5"}).Draw(t, "team")
	d, allowed := call.Decision{By: "ops"}, SceneRules{}
	switch act := rapid.SampledFrom([]string{"assign", "assign", "closed", "open", "arrived", "rescued", "nobody-found"}).Draw(t, "act"); act {
	case "assign":
		d.State, d.Owner = call.Acknowledged, &team
	case "closed", "open":
		d.State = call.State(act)
	default:
		d, allowed.Crew = d.Reporting(call.Report(act)), team
	}
	before, _ := s.listing(SceneQuery{Now: now})
	was, _, _ := s.Page(Query{States: []call.State{call.Open, call.Acknowledged, call.Closed}, Limit: 1000, History: 1000})
	coverage, err := s.RuleOnScene(context.Background(), d, s.read, allowed, now)
	if _, isSecond := errors.AsType[*SecondTeamError](err); err != nil && !isSecond && !errors.Is(err, ErrMissed) && !errors.Is(err, ErrNotCrews) {
		t.Fatal(err)
	}
	for _, row := range was {
		is := check(s.Row(row.ID, 0, 0))
		wasRead := slices.ContainsFunc(s.read, func(seen call.Sight) bool { return seen.ID == row.ID })
		if !wasRead && (is.Owner != row.Owner || is.State == call.Closed && row.State != call.Closed) {
			t.Fatalf("%+v on %v has changed %+v to %+v", d, s.read, row, is)
		}
		if !slices.Contains(coverage.Covered, row.ID) {
			continue
		}
		i := slices.IndexFunc(before, func(one FoundScene) bool {
			return slices.ContainsFunc(one.Members, func(m *scene.Member) bool { return m.ID == row.ID })
		})
		switch {
		case d.Report != "" && (i < 0 || !before[i].Has(team)):
			t.Fatalf("%s has reported on %+v", team, row)
		case d.Report == call.NobodyFound && (is.State != call.Open || is.Owner != ""):
			t.Fatalf("nobody was found, and the row is %+v", is)
		case d.Report == call.Rescued && is.State == call.Closed && !isCommandersSinceLastMessage(row):
			t.Fatalf("a crew has closed %+v", row)
		case d.Report == "" && d.Owner != nil && i >= 0 && slices.ContainsFunc(before[i].Teams, func(other string) bool { return other != team }):
			t.Fatalf("%s was sent unwarned to the scene of %v", team, before[i].Teams)
		}
	}
}

// isCommandersSinceLastMessage reports whether a commander has decided on a row since its newest message, or since a crowd's last new words.
func isCommandersSinceLastMessage(row Row) bool {
	for _, past := range row.History {
		if past.Decision == nil && row.State == call.Open || past.Decision != nil && past.Decision.Report == "" {
			return past.Decision != nil
		}
	}
	return false
}

func TestScenesAreAViewOfTheRowsThroughAnyShift(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		s := &shiftAtADesk{sceneDesk: openSceneDesk(check(os.MkdirTemp(dir, "")))}
		defer s.Close()
		now := noon
		for _, m := range rapid.Permutation(scenetest.Readings(t)).Draw(t, "order") {
			check(s.journal.AddCalls(entryOf(m)))
			now = slices.MaxFunc([]time.Time{now, m.Received}, time.Time.Compare).Add(7 * time.Minute)
			if m.PrecisionM > 0 && rapid.IntRange(0, 5).Draw(t, "border") == 0 {
				s.rules = &rules.Rules{Districts: twoBands(m.At, rapid.Int64Range(-100, 100).Draw(t, "east"))}
			}
			for range rapid.IntRange(0, 2).Draw(t, "acts") {
				if all, _ := s.listing(SceneQuery{Now: now}); len(all) > 0 && (s.read == nil || rapid.IntRange(0, 2).Draw(t, "reads") > 0) {
					s.read = s.sights(rapid.SampledFrom(all).Draw(t, "scene").Scene)
				}
				if s.read != nil {
					s.act(t, now)
				}
			}
		}
		all, kept := s.listing(SceneQuery{Now: now})
		s.grouping.Store(&grouping{})
		if _, fresh := s.listing(SceneQuery{Now: now}); !slices.Equal(kept, fresh) {
			t.Fatalf("the scenes are\n%q\nand when read anew\n%q", kept, fresh)
		}
		var got, want []string
		for _, one := range all {
			for _, m := range one.Members {
				got = append(got, fmt.Sprint(m.ID, m.Owner, m.Open))
			}
		}
		rows, _, _ := s.Page(Query{States: []call.State{call.Open, call.Acknowledged}, Limit: 1000})
		for _, row := range rows {
			want = append(want, fmt.Sprint(row.ID, row.Owner, row.State == call.Open))
		}
		slices.Sort(got)
		if slices.Sort(want); !slices.Equal(got, want) || !slices.IsSortedFunc(all, func(a, b FoundScene) int { return a.RankAt(now).Compare(b.RankAt(now)) }) {
			t.Fatalf("the scenes have %v, and the list %v", got, want)
		}
	})
}

func TestWithTooManyRowsTheScenesKeepTheGravestAndTheOwned(t *testing.T) {
	defer func(was int) { mostGrouped = was }(mostGrouped)
	mostGrouped = 8
	d, maker := openSceneDesk(t.TempDir()), &desk{}
	defer d.Close()
	page := func() ScenePage { return check(d.Scenes(SceneQuery{Now: noon, Limit: 100})) }
	for n := range 30 {
		c := maker.from(fmt.Sprint("phone-", n), 1000*int64(n), func(c *call.Call) { c.Plight = plight.Plight{People: int32(1 + 4*n)} })
		check(d.journal.AddCalls(entryOf(scene.Message{Producer: "p1", Call: c})))
		if page(); n == 0 {
			must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", Owner: new("Boat 3"), By: "ops"}, noon))
		}
	}
	for range 2 {
		got := page()
		if last := len(got.Scenes) - 1; !got.Partial || last > 9 || got.Scenes[0].RankAt(noon).Urgency != 82 || !got.Scenes[last].Has("Boat 3") {
			t.Errorf("the page is %+v", got)
		}
		d.grouping.Store(&grouping{})
	}
	for n := 30; n > 5; n-- {
		page()
		must(d.Decide(t.Context(), call.Decision{ID: fmt.Sprint("C-p1-", n), State: call.Closed, By: "ops"}, noon))
	}
	if got := page(); got.Partial || len(got.Scenes) != 5 {
		t.Errorf("with five rows left, the page is %+v", got)
	}
}

func TestOnlyALeaderWaitsForAReaderBeforeItGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, maker := openSceneDesk(t.TempDir()), &desk{}
		defer d.Close()
		rows := 0
		groupsUnasked := func() bool {
			var many []scene.Message
			for range mostUngroupedChanges {
				rows++
				many = append(many, scene.Message{Producer: "p1", Call: maker.from(fmt.Sprint("phone-", rows), 100*int64(rows))})
			}
			check(d.journal.AddCalls(entryOf(many...)))
			d.groupSoon()
			synctest.Wait()
			counts, _ := d.Counts()
			return d.grouping.Load().version.Load() == counts.Version
		}
		if !groupsUnasked() {
			t.Error("a follower is not ready for the boards")
		}
		d.leader.Store(NewCollector(d.Register, time.Now, nil))
		if groupsUnasked() {
			t.Error("a leader groups for nobody")
		}
		if page := check(d.Scenes(SceneQuery{Now: noon, Limit: 3 * rows})); page.Partial || len(page.Scenes) != rows {
			t.Errorf("its first reader gets %d scenes of %d", len(page.Scenes), rows)
		}
		if !groupsUnasked() {
			t.Error("it leaves the work to its next reader")
		}
	})
}

package calls

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/scene/scenetest"
)

var anyState = []call.State{call.Open, call.Acknowledged, call.Closed}

func (d *desk) list(q Query) (rows []Row) {
	must(d.CatchUp(d.db.health, time.Hour))
	for first := true; first || q.After != ""; first = false {
		page, next, err := d.Page(q)
		must(err)
		rows, q.After = append(rows, page...), next
	}
	return rows
}

func idsOf(rows []Row) (ids []string) {
	for _, row := range rows {
		ids = append(ids, row.ID)
	}
	return ids
}

// The model filters and sorts the whole list.
func TestAnyQueryGivesWhatFilteringAndSortingAllRowsWould(t *testing.T) {
	d, dice := openDesk(t, t.TempDir(), t.TempDir()), rand.New(rand.NewPCG(3, 5))
	defer d.stop()
	words, kinds := strings.Fields("help attic roof roofers 45 451 nursing insulin"), []string{"", "rescue", "fire", "gas"}
	var many []call.Call
	for n := range 3 * sieveTurns {
		many = append(many, d.from(fmt.Sprint("device", n), 0, func(c *call.Call) {
			rare := func(n int) int { return min(int(dice.ExpFloat64()*float64(n)/7), n-1) }
			c.Seq += 1000 // so that no ID has a sought number
			c.Text, c.Kind, c.Event, c.Flood = words[rare(len(words))]+" "+words[rare(len(words))], kinds[rare(len(kinds))], uint64(rare(5)), n%9 == 0
			if n/sieveTurns == 1 || n == sieveTurns-1 { // A search passes over a whole sieve in the middle.
				c.Text, c.Kind = "help", ""
			}
			c.Plight, c.Ticked = plight.Plight{Signs: plight.Signs(dice.IntN(8)) * plight.Trapped, People: dice.Int32N(3)}, n%2 == 0
			c.Received = noon.Add(time.Duration(dice.IntN(40)) * 10 * time.Minute)
		}))
	}
	d.deliver(many...)
	undecided := d.rows()
	for i, n := range dice.Perm(len(undecided))[:60] {
		must(d.Decide(t.Context(), call.Decision{ID: undecided[n].ID, State: anyState[i%3], By: "ops"}, noon))
	}
	all := d.rows()
	defer func(usual uint64) { fewTurns = usual }(fewTurns)
	rapid.Check(t, func(t *rapid.T) {
		fewTurns = rapid.SampledFrom([]uint64{0, 9999}).Draw(t, "few")
		sought := rapid.SliceOfN(rapid.SampledFrom(append(words, "nurs", "insuli", "roo", "absent")), 0, 2).Draw(t, "words")
		event := rapid.Uint64Max(4).Draw(t, "event")
		q := Query{
			States: anyState[:rapid.IntRange(1, 3).Draw(t, "states")], Search: NewSearch(strings.Join(sought, " ")), Kind: rapid.SampledFrom(kinds).Draw(t, "kind"),
			Order: Order(rapid.IntRange(0, 2).Draw(t, "order")), Limit: rapid.IntRange(3, 90).Draw(t, "limit"), Now: noon.Add(time.Duration(rapid.IntRange(0, 900).Draw(t, "now")) * time.Minute),
		}
		if event != 0 {
			q.InEvent = func(given uint64, _ *geo.Point) bool { return given == event }
		}
		want := slices.DeleteFunc(slices.Clone(all), func(row Row) bool {
			lacks := func(word string) bool {
				return !slices.ContainsFunc(strings.Fields(row.Text), func(has string) bool { return has == word || len(word) > 3 && strings.HasPrefix(has, word) })
			}
			otherEvent := event != 0 && (row.Event == nil || *row.Event != fmt.Sprint("E-", event))
			return !slices.Contains(q.States, row.State) || q.Kind != "" && row.Kind != q.Kind || otherEvent || slices.ContainsFunc(sought, lacks)
		})
		place := func(row Row) []int64 {
			line := int64(slices.Index(lineStates, row.State))
			if row.Flood && row.State == call.Open {
				line = floodLine
			}
			if row.Weigh(q.Now); q.Order == Urgent && row.State != call.Closed {
				return []int64{line, -int64(row.Urgency), row.Received.Unix(), int64(hashOf(row.ID) >> 1)}
			}
			return []int64{line, int64(row.Seq) * map[bool]int64{true: 1, false: -1}[q.Order == Oldest]}
		}
		slices.SortFunc(want, func(a, b Row) int { return slices.Compare(place(a), place(b)) })
		if got := idsOf(d.list(q)); !slices.Equal(got, idsOf(want)) {
			t.Fatalf("got  %v\nwant %v", got, idsOf(want))
		}
	})
}

func TestACopyThatFollowsTheChangesHasTheWholeList(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, copied, version := newDraftIndex(db), map[string]string{}, uint64(0)
		q := &Query{States: anyState[:rapid.IntRange(2, 3).Draw(t, "states")], Limit: math.MaxInt, History: math.MaxInt, Order: Urgent}
		gist := func(row Row) string {
			return fmt.Sprint(row.State, row.Version, row.Text, row.Location, row.Contact, row.AllClear, row.Owner, row.points, len(row.History))
		}
		for n, m := range rapid.Permutation(scenetest.Readings(t)).Draw(t, "order") {
			m.Plight.People = int32(m.Key % 9)
			x.take(entryOf(m))
			if rows := x.rows(); len(rows) > 0 && rapid.Bool().Draw(t, "decides") {
				d := &call.Decision{ID: rows[n%len(rows)].ID, State: rapid.SampledFrom(anyState).Draw(t, "state"), Owner: new(fmt.Sprint(n))}
				d.Effect, _ = x.effectOf(d, uint64(n+1), noon)
				x.take(&call.Entry{Format: call.Format, Decision: d})
			}
			if rapid.Bool().Draw(t, "waits") {
				continue
			}
			changes, want := x.since(version, q), map[string]string{}
			for _, row := range changes.Rows {
				copied[row.ID] = gist(row)
			}
			for _, id := range changes.Gone {
				delete(copied, id)
			}
			rows, _, _ := x.page(q)
			for _, row := range rows {
				want[row.ID] = gist(row)
			}
			if version = x.head.Counts.Version; !maps.Equal(copied, want) || len(x.since(version, q).Rows) > 0 {
				t.Fatalf("the copy has\n%q\nand the list\n%q", copied, want)
			}
		}
	})
}

func TestASearchFindsWordsAndPhonesHoweverTheyAreWritten(t *testing.T) {
	words := wordSet("").with("Người già ở ĐƯỜNG Lê Lợi, 4512 Elm St. 救命", "+1 (504) 555-0156")
	for sought, want := range map[string]bool{
		"duong le loi": true, "NGƯỜI": true, "4512 elm": true, "5045550156": true, "555 0156": true, "0156": true, "命": true,
		"451": false, "el": false, "555-0157": false, "elm oak": false,
	} {
		if NewSearch(sought).finds(words) != want {
			t.Errorf("%q in %q: want %t", sought, words, want)
		}
	}
}

func FuzzAShortTextFindsItself(f *testing.F) {
	f.Add("Call 504-555-0156 22, Peña ½ 救命")
	f.Fuzz(func(t *testing.T, text string) {
		text = text[:min(len(text), 200)]
		words, s := wordSet("").with(text), make(sieve, sieveBytes)
		for stem := range words.stems() {
			s.add(stem)
		}
		for _, sought := range NewSearch(text) {
			if !(Search{sought}).finds(words) || s.lacks(Search{sought}.stems()[0]) {
				t.Errorf("%q is not found in %q", sought, words)
			}
		}
	})
}

func TestAnOwnerOutlastsTheCallersNextWordAndChangesNoState(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("a", 0))
	for _, step := range []struct {
		call.Decision
		want string
	}{
		{call.Decision{Owner: new("Boat 3")}, "open Boat 3"}, {call.Decision{State: call.Closed}, "closed Boat 3"}, {call.Decision{}, "open Boat 3"},
		{call.Decision{State: call.Acknowledged, Owner: new("Boat 5")}, "acknowledged Boat 5"}, {call.Decision{Owner: new("")}, "acknowledged "},
	} {
		if step.State == "" && step.Owner == nil {
			d.deliver(d.from("a", 0, func(c *call.Call) { c.Says, c.Text = call.FollowUp, "please hurry" }))
		} else {
			check(d.rule(1, step.Decision))
		}
		row := d.rows()[0]
		found := d.list(Query{States: anyState, Search: NewSearch(cmp.Or(row.Owner, "help")), Limit: 9})
		if got := fmt.Sprint(row.State, " ", row.Owner); got != step.want || len(found) != 1 {
			t.Fatalf("it is %q, want %q; a search finds %d", got, step.want, len(found))
		}
	}
}

func TestADecisionOnSeveralRowsSparesThoseWithNews(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("a", 0), d.from("b", 0), d.from("c", 0))
	seen := []call.Sight{{ID: "C-p1-1", Seen: 1}, {ID: "C-p1-2", Seen: 1}, {ID: "C-p1-3", Seen: 1}, {ID: "C-p1-9", Seen: 1}}
	d.deliver(d.from("a", 0, func(c *call.Call) { c.Says, c.Text = call.FollowUp, "you missed us" }), d.from("newcomer", 0))
	got := check(d.RuleOnAll(t.Context(), call.Decision{State: call.Closed, By: "ops"}, seen, noon))
	if want := (Coverage{Outcome{Changed: 2, Left: 2, Undo: got.Undo}, []string{"C-p1-2", "C-p1-3"}, []string{"C-p1-1", "C-p1-9"}}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if board := d.board(); board != "5 ope 1/1, 1 ope 1/1, 3 clo 1/1, 2 clo 1/1" {
		t.Error(board)
	}
	if _, err := d.RuleOnAll(t.Context(), call.Decision{State: call.Closed, By: "ops"}, seen[:1], noon); !errors.Is(err, ErrMissed) {
		t.Errorf("got %v", err)
	}
	if undone := check(d.rule(2, call.Decision{Undo: got.Undo})); undone.Changed != 2 {
		t.Errorf("got %+v", undone)
	}
}

func TestAVersionFromBeforeARestoreIsRefused(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	x.take(&call.Entry{Format: call.Format, Restored: noon})
	if lost, since := x.knowsChangesSince(7), x.knowsChangesSince(x.head.Counts.Version); !errors.Is(lost, ErrLostVersion) || since != nil {
		t.Errorf("got %v and %v", lost, since)
	}
}

func TestAPageThatStandsIsWhatANewOneWouldBe(t *testing.T) {
	same := func(a, b Row) bool {
		a.SameSender, b.SameSender = nil, nil
		return reflect.DeepEqual(a, b)
	}
	db, stood := check(openStore(t.TempDir())), 0
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, version, rows, next := newDraftIndex(db), uint64(0), []Row{}, ""
		q := Query{States: anyState[:2], Limit: rapid.IntRange(1, 4).Draw(t, "limit"), History: 4, Order: Order(rapid.IntRange(0, 2).Draw(t, "order")), Now: noon}
		for n, m := range rapid.Permutation(scenetest.Readings(t)).Draw(t, "order") {
			m.Plight.People = int32(m.Key % 9)
			x.take(entryOf(m))
			if all := x.rows(); len(all) > 0 && n%3 == 0 {
				d := &call.Decision{ID: all[n%len(all)].ID, State: rapid.SampledFrom(anyState).Draw(t, "state")}
				d.Effect, _ = x.effectOf(d, uint64(n+1), noon)
				x.take(&call.Entry{Format: call.Format, Decision: d})
			}
			fresh, freshNext, _ := x.page(&q)
			if !x.stands(q, version, rows, next) {
				rows, next = fresh, freshNext
			} else if stood++; !slices.EqualFunc(rows, fresh, same) || next == "" && freshNext != "" {
				t.Fatalf("it kept\n%+v\nfor\n%+v", rows, fresh)
			}
			version = x.head.Counts.Version
		}
	})
	if stood == 0 {
		t.Error("no page ever stood")
	}
}

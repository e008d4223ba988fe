package outage

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

var closings = []string{"resolve", "mark-false"}

// closeChapel closes an event of eight reporters, whom only one cloudlet hears.
func (r *rig) closeChapel(action string) (id string, reporters []string) {
	r.Helper()
	reporters = r.tell(far, chapel, 8)
	r.tell(near, depot, 10)
	id = r.ranked(chapel)[0]
	r.rule(action, id)
	r.wantClosed()
	return id, reporters
}

func (r *rig) wantClosed() {
	r.Helper()
	if p := r.settled(); p.at(chapel).ID != "" {
		r.Fatalf("the closed event is in %v", p)
	}
}

// wantReturn requires the event to be back under its ID, and that to be announced once.
func (r *rig) wantReturn(s scene, id string, people uint64) {
	r.Helper()
	if p := r.settled(); p.at(s).ID != id || p.at(s).Reporters < people {
		r.Fatalf("got %v, want %s back with its %d new reporters", p, id, people)
	}
	told := slices.DeleteFunc(r.announced(ranking.Ruling), func(c ranking.Change) bool { return c.Note == "" || !slices.Contains(c.From, id) })
	if len(told) != 1 {
		r.Errorf("want the return announced once, got %+v", told)
	}
}

func TestAClosedEventStaysClosedAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, action := range closings {
		for name, f := range map[string]fault{"cut": cut, "kill": kill} {
			t.Run(action+" and "+name, func(t *testing.T) {
				r := start(t, plan{})
				r.closeChapel(action)
				before := r.settled()
				r.miss(f, far, 1)
				r.unchangedSince(before)
			})
		}
	}
}

// The hub has not heard of the later reports, but they were saved before the ruling.
func TestARulingDuringACutClosesAllThatCameBefore(t *testing.T) {
	r := start(t, plan{})
	r.tell(far, chapel, 8)
	id := r.ranked(chapel)[0]
	heal := cut(r, far)
	r.tell(far, chapel, 20)
	r.without(far)
	r.without(far)
	r.rule("resolve", id)
	r.without(far)
	heal()
	r.wantClosed()
	r.tell(far, chapel, 6)
	r.wantReturn(chapel, id, 6)
}

func TestAFalseEventReturnsOnceNewReportersOutnumberTheOld(t *testing.T) {
	r := start(t, plan{})
	id, _ := r.closeChapel("mark-false")
	r.tell(near, chapel, 8)
	r.wantClosed()
	// Without the earlier reporters' cloudlet, the new ones are still no more than they.
	heal := cut(r, far)
	r.without(far)
	if p := r.without(far); p.at(chapel).ID != "" {
		t.Fatalf("a cut brought the false event back, in %v", p)
	}
	heal()
	r.tell(near, chapel, 232)
	r.tell(third, chapel, 240)
	r.wantReturn(chapel, id, 480)
}

func TestAFalseEventStaysOutOfRevisionsFromBeforeItsReturn(t *testing.T) {
	r := start(t, plan{})
	id, _ := r.closeChapel("mark-false")
	r.tell(near, chapel, 4)
	heal := cut(r, third)
	partial := r.without(third)
	r.tell(near, chapel, 20)
	r.await("the event returns", func(p published) bool { return p.at(chapel).ID == id })
	heal()
	if p := r.revised(partial); p.at(chapel).ID != "" {
		t.Fatalf("four new reporters against eight brought the false event into %v", p)
	}
}

func TestOnlyNewReportersReopenAnEvent(t *testing.T) {
	t.Parallel()
	for _, action := range closings {
		t.Run(action, func(t *testing.T) {
			r := start(t, plan{})
			id, reporters := r.closeChapel(action)
			for _, reporter := range slices.Repeat(reporters, 3) {
				r.send(far, chapel, reporter, false)
			}
			r.wantClosed()
			heal := cut(r, far)
			r.tell(far, chapel.north(40), 9)
			r.without(far)
			heal()
			r.wantReturn(chapel, id, 9)
		})
	}
}

// replay sends the reports of a file, each to its own cloudlet.
func (r *rig) replay(path string) {
	r.Helper()
	data, err := os.ReadFile(path)
	r.must(err)
	for line := range bytes.Lines(data) {
		var report struct{ Producer string }
		r.must(json.Unmarshal(line, &report))
		r.post(map[string]int{"p2": far, "p3": third}[report.Producer], "application/json", line)
	}
}

func TestNeighboursOfAResolvedRescueAreRanked(t *testing.T) {
	r := start(t, plan{places: "testdata/places.csv"})
	attic := scene{lat: 29.3931, lon: -89.8147}
	r.replay("testdata/shift.jsonl")
	id := r.ranked(attic)[0]
	r.rule("resolve", id)
	if p := r.settled(); p.at(attic).ID != "" {
		t.Fatalf("the resolved rescue is in %v", p)
	}
	r.replay("testdata/after-resolve.jsonl")
	if p := r.settled(); p.at(attic).Reporters < 2 {
		t.Errorf("the two families beside %s are not in %v", id, p)
	}
}

func TestALiveEventStaysWhenMergedWithAClosedOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		action       string
		closed, live int
	}{
		"resolved and larger":  {"resolve", 30, 20},
		"resolved and smaller": {"resolve", 20, 30},
		"false and larger":     {"mark-false", 30, 20},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{})
			r.tell(far, market, c.closed)
			r.tell(near, library, c.live)
			ids := r.ranked(market, library)
			r.rule(c.action, ids[0])
			before := r.settled()
			r.rule("merge", ids[0], ids[1])
			r.settled()
			r.miss(cut, far, 1)
			for _, p := range r.history(before.Epoch) {
				if p.Complete && (len(p.Events) != 1 || p.Events[0].Reporters < uint64(c.live)) {
					t.Fatalf("the live event's %d reporters are not in %v", c.live, p)
				}
			}
		})
	}
}

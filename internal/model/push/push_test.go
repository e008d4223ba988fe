package push

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// hub is a leader with a queue, and a receiver that may be down.
type hub struct {
	Queue
	watch    Watch
	now      time.Time
	ids      int
	received map[string]int
	// The receiver has seen the pushes, unless areUntried.
	areUntried bool
	singledOut map[string]bool
}

func (h *hub) IsSingledOut(id string) bool { return h.singledOut[id] }
func (h *hub) Hold(string) bool            { return h.areUntried }

func newHub() *hub {
	h := &hub{now: time.Unix(0, 0), received: map[string]int{}, singledOut: map[string]bool{}}
	h.failOver()
	return h
}

func (h *hub) failOver() {
	h.watch = Watch{Epoch: 5 * time.Minute, NewID: func() string { h.ids++; return fmt.Sprint(h.ids) }, Sender: h}
}

func (h *hub) look(after time.Duration, items ...Item) Change {
	h.now = h.now.Add(after)
	c, _ := h.watch.Look(h.Clone(), News{Items: items}, h.now)
	h.Apply(c)
	return c
}

func (h *hub) deliver() {
	for _, p := range slices.Clone(h.Waiting) {
		h.received[p.Keys[0]]++
		h.Apply(Change{Delivered: []string{p.ID}})
	}
}

func item(t Type, ids ...string) Item {
	one := Item{Type: t, Describe: func() json.RawMessage { return json.RawMessage("{}") }}
	for _, id := range ids {
		one.Keys = append(one.Keys, t.Key(id))
	}
	return one
}

// Each time that a scene comes to need a team is pushed once, whenever leaders change, repeat a commit, or know only a part.
func TestEachGraveSceneIsPushedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, open, want := newHub(), []Item{}, map[string]int{}
		t.Repeat(map[string]func(*rapid.T){
			"opens or closes": func(t *rapid.T) {
				one := item(GraveScene, rapid.StringOfN(rapid.RuneFrom([]rune("abcd")), 1, 1, -1).Draw(t, "call"))
				if i := slices.IndexFunc(open, func(o Item) bool { return o.Keys[0] == one.Keys[0] }); i >= 0 {
					open = slices.Delete(open, i, i+1)
				} else {
					open = append(open, one)
					want[one.Keys[0]]++
				}
				if c := h.look(time.Second, open...); rapid.Bool().Draw(t, "twice") {
					h.Apply(c)
				}
			},
			"fails over": func(*rapid.T) {
				h.failOver()
				c, _ := h.watch.Look(h.Clone(), News{open[:len(open)/2], []Type{GraveScene}}, h.now)
				h.Apply(c)
				h.look(time.Second, open...)
			},
			"delivers": func(*rapid.T) {
				if h.deliver(); fmt.Sprint(h.received) != fmt.Sprint(want) {
					t.Fatal("received", h.received, "and not", want)
				}
			},
		})
	})
}

func TestWhatIsNoNews(t *testing.T) {
	h := newHub()
	want := func(pushes int, what string, after time.Duration, items ...Item) {
		t.Helper()
		if c := h.look(after, items...); len(c.Added) != pushes {
			t.Errorf("%s gave %d pushes", what, len(c.Added))
		}
	}
	want(1, "a scene", 0, item(GraveScene, "a"))
	want(0, "its second household", 0, item(GraveScene, "b", "a"))
	want(1, "that one, which no push has named, by itself", 0, item(GraveScene, "b"))
	want(1, "a scene of two", 0, item(GraveScene, "c", "d"))
	want(0, "the closing of its first", 0, item(GraveScene, "d"))
	back := item(GraveScene, "c", "d")
	back.Returned = back.Keys[:1]
	want(1, "that one's return", 0, back)
	want(0, "its stay", 0, back)

	want(0, "a late cloudlet", 0, item(DarkDistrict, "d"))
	want(0, "its revision", 10*time.Second)
	want(0, "a second late one", time.Hour, item(DarkDistrict, "d"))
	want(1, "a minute's darkness", time.Minute, item(DarkDistrict, "d"))

	want(1, "a new event", 0, item(NewLeader, "e"))
	want(0, "its fall", time.Minute)
	want(0, "its quick return", 5*time.Minute, item(NewLeader, "e"))
	h.look(time.Minute)
	h.look(time.Hour)
	want(1, "its return after an hour", 0, item(NewLeader, "e"))
}

func TestADeadReceiversQueueIsBoundedAndLosesNothingThatIsStillSo(t *testing.T) {
	h, items := newHub(), []Item{}
	for i := range MostWaiting + 1 {
		items = append(items, item(NewLeader, fmt.Sprint(i)))
	}
	items = append(items, item(GraveScene, "a"))
	for _, after := range []time.Duration{0, KeptFor + time.Hour} {
		h.now = h.now.Add(after)
		for range 2 * MostWaiting / mostAdded {
			h.look(time.Second, items...)
		}
		if len(h.Waiting) != MostWaiting+1 || (h.Expired > 0) != (after > 0) {
			t.Fatalf("after %v, %d wait and %d have expired", after, len(h.Waiting), h.Expired)
		}
	}
	h.deliver()
	h.look(time.Second, items...)
	if h.deliver(); len(h.received) != len(items) || h.Delivered != len(items) {
		t.Errorf("%d pushes told of %d items of %d", h.Delivered, len(h.received), len(items))
	}
}

func TestAnEventsTimeOutOfTheRankingOutlastsALeader(t *testing.T) {
	h, fire := newHub(), item(NewLeader, "e")
	h.look(0, fire)
	h.look(time.Minute)
	h.now = h.now.Add(lingerEpochs * h.watch.Epoch)
	h.failOver()
	if h.look(0, fire); len(h.look(time.Second, fire).Added) != 1 {
		t.Error("its return was not pushed")
	}
}

func TestNoBacklogKeepsAPushOutOfTheQueue(t *testing.T) {
	h, items := newHub(), []Item{}
	for i := range 3 * MostWaiting {
		items = append(items, item(GraveScene, fmt.Sprint(i)))
	}
	if c := h.look(0, append(items, item(NewLeader, "e"))...); c.Added[len(c.Added)-1].Type != NewLeader {
		t.Error("an event waits for the scenes")
	}
	for len(h.look(time.Second, items...).Added) > 0 {
	}
	dying := item(GraveScene, "dying")
	dying.Urgency = 100
	items = slices.Insert(items, 0, dying)
	if c := h.look(time.Second, items...); len(c.Added) != 1 || c.Added[0].Urgency != 100 {
		t.Errorf("a full queue took %v", c.Added)
	}
	for _, p := range h.Waiting {
		h.singledOut[p.ID] = true
	}
	if c := h.look(time.Second, items...); len(c.Added) != mostAdded {
		t.Errorf("a queue of refused pushes took %d", len(c.Added))
	}
}

func TestOnlyAnUntriedPushOfAnEndedSceneIsWithdrawn(t *testing.T) {
	h := newHub()
	h.look(0, item(GraveScene, "a"), item(GraveScene, "b", "c"), item(NewLeader, "e"))
	if h.look(0, item(GraveScene, "c")); len(h.Waiting) != 3 {
		t.Errorf("of the tried ones, these wait: %v", h.Waiting)
	}
	h.areUntried = true
	if c, _ := h.watch.Look(h.Clone(), News{Lacking: []Type{GraveScene}}, h.now); len(c.Withdrawn)+len(c.Forgot) > 0 {
		t.Errorf("a look that knows no scenes gave %v", c)
	}
	if c := h.look(0, item(GraveScene, "c")); !slices.Equal(c.Withdrawn, []string{"1"}) || len(h.Waiting) != 2 {
		t.Errorf("%v were withdrawn, and these wait: %v", c.Withdrawn, h.Waiting)
	}
}

func TestWhatTheReleaseBeforeHasToldIsNotPushedAgain(t *testing.T) {
	const stored = `{"added":[{"id":"X","type":"scene.grave","keys":["scene.grave C-p0-1"],"data":{},"at":"1970-01-01T00:00:00Z"}],"told":["scene.grave C-p0-2"]}`
	h, change := newHub(), Change{}
	if err := json.Unmarshal([]byte(stored), &change); err != nil {
		t.Fatal(err)
	}
	h.Apply(change)
	scene := Item{Type: GraveScene, Keys: []string{CallKey("C-p0-1", 7), CallKey("C-p0-2", 7)}, Describe: item(GraveScene).Describe}
	for range 3 {
		h.look(time.Second, scene)
	}
	if len(h.Waiting) != 1 || h.Waiting[0].ID != "X" {
		t.Errorf("these wait: %v", h.Waiting)
	}
	if scene.Keys = []string{CallKey("C-p0-1", 8)}; len(h.look(time.Second, scene).Added) != 1 {
		t.Error("its return was not pushed")
	}
}

package api_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/hub/webhook"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/push"
)

// dispatcher is a webhook's receiver, which has each push as soon as it is queued.
type dispatcher struct {
	*hub
	news  webhook.News
	queue push.Queue
	ids   int
}

func newDispatcher(h *hub) *dispatcher {
	return &dispatcher{hub: h, news: api.NewPusher(h.Options).NewsFor(access.Holder{Role: access.ExactFeed})}
}

func (*dispatcher) IsSingledOut(string) bool { return false }
func (*dispatcher) Hold(string) bool         { return false }

// look is that of a new leader each time.
func (d *dispatcher) look() (pushed []shownScene) {
	watch := push.Watch{Epoch: time.Minute, Sender: d, NewID: func() string { d.ids++; return fmt.Sprint(d.ids) }}
	for isUnsettled := true; isUnsettled; {
		var c push.Change
		c, isUnsettled = watch.Look(d.queue.Clone(), d.news(d.t.Context()), d.Now())
		d.queue.Apply(c)
		for _, p := range c.Added {
			pushed = append(pushed, decode[shownScene](d.t, string(p.Data)))
		}
	}
	return pushed
}

func pleaAt(seq uint64, reporter string, house int) call.Call {
	plea := apitest.Attic(seq)
	plea.Reporter, plea.Plight, plea.Text = reporter, plight.Plight{Signs: plight.Trapped}, fmt.Sprint("We are trapped, message ", seq)
	plea.Where = call.Where{Place: fmt.Sprint(house, " Elm Street"), House: fmt.Sprint(house, " elm street")}
	return plea
}

// Once all is quiet, each scene that wants a team has been pushed at its present address, since any of its calls was last closed or handed back.
// However many deeds fall between two looks, a look that follows none pushes nothing.
func TestEachSceneThatWantsATeamHasBeenPushedSinceItCameBack(t *testing.T) {
	type told struct {
		shownScene
		step int
	}
	for seed := range uint64(12) {
		d, dice := newDispatcher(newHub(t)), rand.New(rand.NewPCG(seed, 0))
		var pushes []told
		var sent []call.Call
		var story []string
		leftAt, closed := map[string]int{}, map[string]bool{}
		for step := 1; step <= 40; step++ {
			listed := decode[scenePage](t, d.get("/v1/scenes?households=9")).Scenes
			deed := []string{"plead", "plead", "again", "correct", "assign", "release", "close"}[dice.IntN(7)]
			switch seq := uint64(len(sent) + 1); {
			case deed == "plead" || len(listed) == 0:
				deed, sent = "plead", append(sent, pleaAt(seq, fmt.Sprint("phone-", seq), 10+dice.IntN(4)))
				d.Call("p0", sent[seq-1])
			case deed == "again" || deed == "correct":
				earlier := sent[dice.IntN(len(sent))]
				plea := pleaAt(seq, earlier.Reporter, 10+dice.IntN(6))
				if deed == "again" {
					plea.Where = earlier.Where
				} else {
					plea.Corrects = earlier.Key
				}
				sent = append(sent, plea)
				d.Call("p0", plea)
			default:
				one := listed[dice.IntN(len(listed))]
				one.Households = []calls.Row{one.Households[dice.IntN(len(one.Households))]}
				row := one.Households[0]
				fields := map[string]string{"assign": `"state": "acknowledged", "owner": "Boat 3"`, "release": `"state": "open", "owner": ""`, "close": `"state": "closed"`}[deed]
				if w := d.decideOn(token, one, fields); w.Code != http.StatusOK {
					t.Fatalf("seed %d, %s: %d %s", seed, deed, w.Code, w.Body)
				}
				if closed[row.ID] = deed == "close"; deed != "release" || row.Owner != "" {
					leftAt[row.ID] = step
				}
				deed += " " + row.ID
			}
			if story = append(story, deed); dice.IntN(3) > 0 {
				continue
			}
			for _, one := range d.look() {
				pushes = append(pushes, told{one, step})
			}
			if again := d.look(); len(again) > 0 {
				t.Fatalf("seed %d: a second look pushed %v", seed, again)
			}
			for _, one := range decode[scenePage](t, d.get("/v1/scenes?households=99")).Scenes {
				wantsTeam, isReopened, since := true, false, 0
				for _, row := range one.Households {
					wantsTeam, since = wantsTeam && (row.Owner == "" || closed[row.ID]), max(since, leftAt[row.ID])
					isReopened = isReopened || closed[row.ID]
				}
				tellsOfIt := func(p told) bool {
					return p.step >= since && p.Title == one.Title && slices.ContainsFunc(p.Calls, func(id string) bool { return slices.Contains(one.Calls, id) })
				}
				if isNew := func(p told) bool { return p.step == step && p.ID == one.ID }; wantsTeam && !slices.ContainsFunc(pushes, tellsOfIt) || !wantsTeam && !isReopened && slices.ContainsFunc(pushes, isNew) {
					t.Fatalf("seed %d: after %s, the scene %v has these pushes: %v", seed, strings.Join(story, ", "), one, pushes)
				}
			}
		}
	}
}

func TestAReopenedSceneIsPushedAsNobodys(t *testing.T) {
	d := newDispatcher(newHub(t))
	d.Call("p0", pleaAt(1, "ana", 10))
	d.mustDecide(token, "S-p0-1", `"state": "acknowledged", "owner": "Boat 3"`)
	d.mustDecide(token, "S-p0-1", `"state": "closed"`)
	d.Call("p0", pleaAt(2, "ana", 10))
	if pushed := d.look(); len(pushed) != 1 || pushed[0].Owner != "" || !strings.Contains(string(d.queue.Waiting[0].Data), `"former_teams":["Boat 3"]`) {
		t.Errorf("it pushed %v", pushed)
	}
}

// Whatever teams the neighbours have, a caller who writes again after a closing is pushed, once, and no team's call is.
func TestEachReopenedCallIsPushedBesideAnyTeam(t *testing.T) {
	for seed := range uint64(8) {
		d, dice := newDispatcher(newHub(t)), rand.New(rand.NewPCG(seed, 2))
		const phones = 4
		isClosed, hasTeam, seq := map[string]bool{}, map[string]bool{}, uint64(phones)
		for phone := range uint64(phones) {
			d.Call("p0", pleaAt(phone+1, fmt.Sprint("phone-", phone), 10))
		}
		d.look()
		for range 20 {
			phone := dice.IntN(phones)
			id, wanted := fmt.Sprint("C-p0-", phone+1), 0
			decide := func(fields string) {
				if w := d.do(http.MethodPost, "/v1/calls/"+id, `{"by": "Ruiz", `+fields+`}`); w.Code != http.StatusOK {
					t.Fatalf("seed %d, %s: %d %s", seed, fields, w.Code, w.Body)
				}
			}
			switch {
			case isClosed[id]:
				seq, wanted, isClosed[id] = seq+1, 1, false
				d.Call("p0", pleaAt(seq, fmt.Sprint("phone-", phone), 10))
			case dice.IntN(2) == 0:
				decide(`"state": "acknowledged", "owner": "Boat 3"`)
				hasTeam[id] = true
			default:
				decide(`"state": "closed"`)
				isClosed[id], hasTeam[id] = true, false
			}
			pushed := d.look()
			if wanted == 1 && (len(pushed) != 1 || !slices.Contains(pushed[0].Calls, id)) || len(d.look()) > 0 {
				t.Fatalf("seed %d: %s is reopened, with teams at %v, and it pushed %v", seed, id, hasTeam, pushed)
			}
			for _, one := range pushed {
				if one.Owner != "" || slices.ContainsFunc(one.Calls, func(id string) bool { return hasTeam[id] }) {
					t.Fatalf("seed %d: with teams at %v, it pushed %v", seed, hasTeam, one)
				}
			}
		}
	}
}

func TestAReopenedCallsPushNamesItsSceneAndTheTeamThere(t *testing.T) {
	d := newDispatcher(newHub(t))
	d.Call("p0", pleaAt(1, "ana", 10), pleaAt(2, "ben", 10))
	d.do(http.MethodPost, "/v1/calls/C-p0-2", `{"by": "Ruiz", "state": "closed", "owner": "Boat 2"}`)
	d.do(http.MethodPost, "/v1/calls/C-p0-1", `{"by": "Ruiz", "state": "acknowledged", "owner": "Boat 3"}`)
	d.Call("p0", pleaAt(3, "ben", 10))
	if pushed := d.look(); len(pushed) != 1 || pushed[0].ID != "S-p0-1" || !strings.Contains(string(d.queue.Waiting[0].Data), `"former_teams":["Boat 2"],"other_teams":["Boat 3"]`) {
		t.Fatalf("it pushed %v", pushed)
	}
	d.do(http.MethodPost, "/v1/calls/C-p0-1", `{"by": "Ruiz", "state": "closed"}`)
	if pushed := d.look(); len(pushed) > 0 {
		t.Errorf("once the team had left, it pushed the same call again: %v", pushed)
	}
}

func TestThanksPushNoNeighbourOfATeam(t *testing.T) {
	d := newDispatcher(newHub(t))
	d.Call("p0", pleaAt(1, "ana", 10), pleaAt(2, "ben", 10), pleaAt(3, "cy", 10))
	d.do(http.MethodPost, "/v1/calls/C-p0-2", `{"by": "Ruiz", "state": "closed"}`)
	d.do(http.MethodPost, "/v1/calls/C-p0-1", `{"by": "Ruiz", "state": "acknowledged", "owner": "Boat 3"}`)
	thanks := pleaAt(4, "ben", 10)
	thanks.Says, thanks.Plight, thanks.Text = call.AllClear, plight.Plight{}, "We are safe now, thank you"
	d.Call("p0", thanks)
	if pushed := d.look(); len(pushed) > 0 {
		t.Errorf("it pushed %v", pushed)
	}
}

func TestAFloodIsNotPushedAndTheGravestGoesFirst(t *testing.T) {
	d := newDispatcher(newHub(t))
	trapped, prank, dying := pleaAt(1, "ana", 10), pleaAt(2, "prank", 11), pleaAt(3, "ben", 12)
	prank.Flood, dying.Plight.People = true, 9
	d.Call("p0", trapped, prank, dying)
	if pushed := d.look(); len(pushed) != 2 || pushed[0].ID != "S-p0-3" {
		t.Errorf("it pushed %v", pushed)
	}
}

// In a drill, each scene with a real victim has been pushed as real, in whichever order she and the actors at her address write.
func TestARealVictimInADrillIsPushedAsReal(t *testing.T) {
	for seed := range uint64(8) {
		d, dice := newDispatcher(newHub(t)), rand.New(rand.NewPCG(seed, 1))
		d.publish(0, 0, "a")
		if err := d.ledger.MarkDrill(d.Now()); err != nil {
			t.Fatal(err)
		}
		hasVictim, toldAsReal := map[string]bool{}, map[string]bool{}
		for seq := range uint64(12) {
			phone := dice.IntN(6)
			plea := pleaAt(seq+1, fmt.Sprint("phone-", phone), 10+phone%3)
			if dice.IntN(3) == 0 {
				plea.Plight.Signs |= plight.NoDrill
				hasVictim[plea.Place] = true
			}
			d.Call("p0", plea)
			queued := len(d.queue.Waiting)
			d.look()
			for _, p := range d.queue.Waiting[queued:] {
				if one := decode[map[string]any](t, string(p.Data)); one["real"] == true {
					toldAsReal[fmt.Sprint(one["title"])] = true
				}
			}
			if again := d.look(); !maps.Equal(hasVictim, toldAsReal) || len(again) > 0 {
				t.Fatalf("seed %d: victims are at %v, %v were pushed as real, and a second look pushed %v", seed, hasVictim, toldAsReal, again)
			}
		}
	}
}

func TestAnIndexThatIsBehindGivesAWebhookNoScenes(t *testing.T) {
	made := apitest.New(t, 1)
	made.Call("p0", pleaAt(1, "ana", 10))
	behind, err := calls.Open(t.TempDir(), made.Ledger)
	if err != nil {
		t.Fatal(err)
	}
	defer behind.Close()
	made.Calls = behind
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if news := api.NewPusher(made.Options).NewsFor(access.Holder{Role: access.Feed})(ctx); !slices.Contains(news.Lacking, push.GraveScene) {
		t.Errorf("the news passes for whole: %v", news)
	}
}

func TestAFailingWebhookIsATrouble(t *testing.T) {
	h := newHub(t)
	h.do(http.MethodPost, "/v1/webhooks", `{"url": "https://dispatch.example"}`)
	all := h.ledger.Tokens()
	for _, failure := range []string{"the receiver answered 500", ""} {
		if err := h.ledger.ChangePushes(all[len(all)-1].Hash, push.Change{Failure: &failure}); err != nil {
			t.Fatal(err)
		}
		if status := h.get("/v1/status"); strings.Contains(status, "webhook-failing") != (failure != "") {
			t.Errorf("with the failure %q, the status is %s", failure, status)
		}
	}
}

// BenchmarkAWebhooksLook times one that finds nothing new among many grave scenes.
func BenchmarkAWebhooksLook(b *testing.B) {
	for _, scenes := range []int{6000, 60_000} {
		b.Run(fmt.Sprint(scenes), func(b *testing.B) {
			d, pleas := newDispatcher(newHub(b)), make([]call.Call, scenes)
			for i := range pleas {
				pleas[i] = pleaAt(uint64(i+1), fmt.Sprint("phone-", i), i)
			}
			for some := range slices.Chunk(pleas, 1000) {
				d.Call("p0", some...)
			}
			if err := d.Calls.CatchUp(b.Context(), time.Hour); err != nil {
				b.Fatal(err)
			}
			for _, item := range d.news(b.Context()).Items {
				d.queue.Apply(push.Change{Told: item.Keys})
			}
			for b.Loop() {
				if pushed := d.look(); len(pushed) > 0 || len(d.queue.Told) != scenes {
					b.Fatalf("it knows of %d, and pushed %d", len(d.queue.Told), len(pushed))
				}
			}
		})
	}
}

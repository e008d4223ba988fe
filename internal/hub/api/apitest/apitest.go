// Package apitest makes a hub's API over a made-up ledger and gallery, for tests.
package apitest

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// A token of each role. The admin's is the one in the settings.
const (
	ViewerToken    = "viewer-token"
	CommanderToken = "commander-token"
	AdminToken     = "admin-token"
)

const (
	budgetBytes = 1_920_000
	places      = 40
)

// Hub is a lone hub's options. Its clock stands in the epoch after lt.Epoch, or
// after the last that Publish has published.
type Hub struct {
	api.Options
	Shelf *Shelf
	t     testing.TB
	epoch atomic.Int64
}

// New returns a hub with a gazetteer, and a fleet from "p0" up around a bay.
func New(t testing.TB, cloudlets int) *Hub {
	t.Helper()
	first, random := rules.Default(), rand.New(rand.NewPCG(1, 0))
	first.Sites = map[string]geo.Point{}
	for i := range cloudlets {
		first.Sites[fmt.Sprint("p", i)] = geo.FromDegrees(inTheBay(random))
	}
	for i := range places {
		first.Places = append(first.Places, rules.Place{Name: placeName(i), At: geo.FromDegrees(inTheBay(random))})
	}
	return newHub(t, first, cloudlets)
}

func newHub(t testing.TB, first *rules.Rules, cloudlets int) *Hub {
	t.Helper()
	var fleet []config.Enrolled
	for i := range cloudlets {
		fleet = append(fleet, config.Enrolled{ID: fmt.Sprint("p", i), Uplink: config.Uplink{Kbps: 64, BudgetBytes: budgetBytes}})
	}
	l, err := ledger.Open(t.TempDir(), first)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	must(t, l.Adopt(fleet))
	made := access.Act{By: access.SettingsName, At: lt.During(lt.Epoch)}
	must(t, l.CreateToken(access.Holder{Name: "wall", Role: access.Viewer}, access.Hash(ViewerToken), made))
	must(t, l.CreateToken(access.Holder{Name: "sector-4", Role: access.Commander}, access.Hash(CommanderToken), made))

	h := &Hub{Shelf: newShelf(), t: t}
	h.epoch.Store(lt.Epoch)
	h.Options = api.Options{
		Ledger: l, Gallery: h.Shelf, Tokens: access.NewKeyring(AdminToken, l), Hub: "h0", Dir: t.TempDir(), Links: h.links,
		Now: func() time.Time { return lt.During(h.epoch.Load() + 1) },
	}
	h.Calls, h.Inquire, h.Album = newRegister(t, l), inquire, album
	return h
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inTheBay(random *rand.Rand) (lat, lon float64) {
	return 29.2 + 0.3*random.Float64(), -90.1 + 0.35*random.Float64()
}

func placeName(i int) string {
	first := []string{"Pelican", "Heron", "Cypress", "Saint Claire", "Marisol", "Oyster", "Lantern", "Magnolia"}
	second := []string{"Bridge", "Marina", "Community College", "Levee", "Park"}
	return first[i%len(first)] + " " + second[i%len(second)]
}

// Next returns a step of 25 events, the given number of epochs after lt.Epoch,
// that lacks the first cloudlets of the fleet. Neighbours swap places from epoch to epoch.
func (h *Hub) Next(after int64, missing int) ledger.Entry {
	labels := []string{"Flooding around", "Fire at", "People trapped at", "Gas leak at", "Medical emergency at", "Power out around"}
	kinds := []string{"flood", "fire", "trapped", "gas", "medical", "power"}
	trends := []ranking.Trend{ranking.Rising, ranking.Steady, ranking.Falling}
	e := lt.Next(h.Ledger, lt.Epoch+after, make([]string, 25)...)
	r, random := &e.Ranking, rand.New(rand.NewPCG(2, 0))
	for i := range r.Events {
		event := &r.Events[i]
		event.Location.Lat, event.Location.Lon = inTheBay(random)
		event.Kind, event.Title, event.Place = kinds[i%len(kinds)], labels[i%len(labels)]+" "+placeName(i), placeName(i)
		event.Names, event.Trend, event.Cloudlets = []string{"Puente Pelícano", placeName(i + 7)}[:i%3], trends[i%len(trends)], 1+40/(i+1)
		event.Score, event.Reporters = event.Score+uint64(40*after), event.Reporters+uint64(8*after)
	}
	for i := int(after & 3); i+1 < len(r.Events); i += 6 {
		a, b := &r.Events[i], &r.Events[i+1]
		a.ID, b.ID, a.Description, b.Description = b.ID, a.ID, b.Description, a.Description
	}
	r.Producers, r.Complete = nil, missing == 0
	for i, member := range h.Ledger.Fleet() {
		if i < missing {
			r.Missing = append(r.Missing, ranking.Missing{ID: member.ID, Reason: ranking.Unreachable, Since: r.EndsAt.Add(-time.Duration(i+1) * 10 * time.Minute)})
		} else {
			r.Producers = append(r.Producers, ranking.Producer{ID: member.ID, Cut: random.Uint64N(100_000)})
		}
	}
	return e
}

// Enrich gives a ranking from Next totals, a wide event, one of several kinds and a disputed one.
func Enrich(r *ranking.Ranking) {
	r.Totals = map[string]ranking.Total{"flood": {Reports: 9400, Ranked: 6100}, "fire": {Reports: 1250, Ranked: 1190}, "rescue": {Reports: 830}}
	wide := &r.Events[0]
	for i := range 6 {
		at := ranking.Location{Lat: wide.Location.Lat + 0.004*float64(i*i), Lon: wide.Location.Lon + 0.012*float64(i)}
		wide.Area = append(wide.Area, ranking.Circle{Location: at, RadiusM: 2500})
	}
	r.Events[1].Kinds, r.Events[2].Disputed = []string{r.Events[1].Kind, "rescue", "medical"}, 37
}

// PublishLate commits a revision of a past epoch that brings in one event, and announces it.
func (h *Hub) PublishLate(after int64, id int, title string) {
	h.t.Helper()
	titles := make([]string, id)
	titles[id-1] = title
	e, latest := lt.Next(h.Ledger, lt.Epoch+after, titles...), h.Ledger.Latest()
	r := &e.Ranking
	r.Events, r.PublishedAt = r.Events[id-1:], latest.PublishedAt.Add(time.Minute)
	r.Events[0].Rank, r.Events[0].Score, r.Events[0].Reporters = 1, 1100, 200
	r.Changes = []ranking.Change{{Seq: uint64(len(h.Ledger.Changes(0)) + 1), Epoch: r.Epoch, Type: ranking.Belated, To: []string{r.Events[0].ID}}}
	c, at := e.State.Catalog, r.Events[0].Location
	c.Events[id-1] = catalog.Event{ID: catalog.ID(id), Kind: "building", Founded: r.Epoch, Shape: []catalog.Disc{{Centre: geo.FromDegrees(at.Lat, at.Lon), RadiusM: 150}}}
	c.Orders = []catalog.Order{{Action: rules.Rename, Events: []catalog.ID{catalog.ID(id)}, Title: title}}
	h.Publish(e)
}

// Publish commits a step, and moves the clock into the next epoch.
func (h *Hub) Publish(e ledger.Entry) {
	h.t.Helper()
	lt.Commit(h.t, h.Ledger, e)
	h.epoch.Store(h.Ledger.Latest().Epoch)
}

// links has a link up for each cloudlet that the latest ranking counts.
func (h *Hub) links() map[string]api.LinkState {
	links := map[string]api.LinkState{}
	for _, member := range h.Ledger.Fleet() {
		links[member.ID] = api.LinkState{SilentFor: time.Hour}
	}
	if latest := h.Ledger.Latest(); latest != nil {
		for _, p := range latest.Producers {
			used := link.Usage{SentEpoch: 2100, ReceivedEpoch: int64(p.Cut) * 9, ReceivedDay: int64(p.Cut) * 400, BudgetBytes: budgetBytes, Queued: 300}
			links[p.ID] = api.LinkState{Up: true, SilentFor: 4 * time.Second, Usage: used}
		}
	}
	return links
}

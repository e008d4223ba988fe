package outage

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/hub/inquiry"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

type callsPage struct {
	Calls   []calls.Row
	Counts  calls.Counts
	Waiting []struct {
		Producer string
		Count    int
	}
}

// household is a report from the nth house of a row, 500 m apart.
func household(n int, text string) report.Report {
	return report.Report{
		ID: fmt.Sprint(text, n), Reporter: fmt.Sprint("house-", n), Text: text,
		Location: &report.Location{Lat: 29.1 + float64(n)*500/metresPerDegree, Lon: -89.7123, AccuracyM: 20},
	}
}

const attic = "4 of us trapped in the attic, water rising, baby not breathing"

// call sends a report to far, and returns the ID that the report's scene gets, if it is the first there.
func (r *rig) call(content report.Report) string {
	r.Helper()
	data, err := json.Marshal(content)
	r.must(err)
	var receipt report.Receipt
	r.must(json.Unmarshal(r.post(far, "application/json", data), &receipt))
	return fmt.Sprintf("C-%s-%d", receipt.Producer, receipt.Seq)
}

func (r *rig) callsUntil(what string, wanted func(callsPage) bool) (p callsPage) {
	r.Helper()
	defer func() {
		if r.Failed() {
			r.Logf("the calls: %.2500s", fmt.Sprintf("%+v", p))
		}
	}()
	r.until(what, func() bool {
		p = get[callsPage](r, "/v1/calls?state=all")
		return wanted(p)
	})
	return p
}

// wantCalls waits for exactly these scenes, of one call each.
func (r *rig) wantCalls(states map[string]call.State) {
	r.Helper()
	r.wantCallsWith(states, nil)
}

// wantCallsWith is for rows that have more than their one call.
func (r *rig) wantCallsWith(states map[string]call.State, more map[string]int) {
	r.Helper()
	all := len(states)
	for _, n := range more {
		all += n
	}
	p := r.callsUntil(fmt.Sprint("the calls are ", states), func(p callsPage) bool { return p.Counts.Calls >= all })
	for _, row := range p.Calls {
		if row.State != states[row.ID] || row.Calls != 1+more[row.ID] || len(p.Calls) != len(states) {
			r.Fatalf("want %v, got %+v", states, p.Calls)
		}
	}
}

func (r *rig) decide(id string, state call.State) {
	r.Helper()
	r.decideOnce(id, fmt.Sprintf(`{"state": %q, "by": "Sector 4"}`, state))
}

// decideOnce sends a key, since a try that got no answer may have been committed.
func (r *rig) decideOnce(id, decision string) {
	r.Helper()
	r.decideOnceAt("/v1/calls/"+id, decision)
}

func (r *rig) decideOnceAt(path, decision string) {
	r.Helper()
	header := http.Header{"Authorization": {"Bearer " + r.layout.Token}, "Idempotency-Key": {rand.Text()}}
	r.until("the hub takes a decision", func() bool {
		status, _ := exchange(http.MethodPost, r.layout.Hubs[r.hub].URL+path, header, []byte(decision))
		return status == http.StatusOK
	})
}

func TestACallOutlastsEveryFaultAndAppearsOnce(t *testing.T) {
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			r, want := start(t, plan{hubs: hubs}), map[string]call.State{}
			add := func() string {
				id := r.call(household(len(want), attic))
				want[id] = call.Open
				return id
			}
			first := add()
			r.wantCalls(want)
			want[first] = call.Closed
			r.decide(first, call.Closed)
			restore := r.backUp()

			heal := cut(r, far)
			add()
			kill(r, far)()
			r.awaitReady(r.layout.Cloudlets[far])
			second := add()
			heal()
			r.wantCalls(want)

			want[second] = call.Acknowledged
			r.decide(second, call.Acknowledged)
			leader := r.nodes.Hubs[r.leader()]
			add()
			r.kill(leader)
			add()
			leader.Revive()
			for r.hub = range hubs {
				r.wantCalls(want)
			}
			if d := get[calls.Row](r, "/v1/calls/"+second).Decision; d == nil || d.By != "Sector 4" {
				t.Errorf("the decision is %+v", d)
			}

			// What a restore loses is decisions, never calls.
			restore()
			want[second] = call.Open
			r.wantCalls(want)
			for _, hub := range r.nodes.Hubs {
				r.kill(hub)
			}
			r.crest("restore", "--empty")
			for _, hub := range r.nodes.Hubs {
				hub.Revive()
			}
			want[first] = call.Open
			r.wantCalls(want)
			r.settled() // so that there is a ranking to verify
		})
	}
}

func TestACloudletThatIsRolledBackOrEmptiedStillCalls(t *testing.T) {
	r, want := start(t, plan{}), map[string]call.State{}
	r.lost = true
	dir, older := r.layout.Cloudlets[far].Dir, t.TempDir()
	restart := func(meanwhile func()) {
		revive := kill(r, far)
		meanwhile()
		revive()
		r.awaitReady(r.layout.Cloudlets[far])
	}
	want[r.call(household(0, attic))] = call.Open
	restart(func() { r.must(os.CopyFS(older, os.DirFS(dir))) })
	want[r.call(household(1, attic))] = call.Open
	r.wantCalls(want)
	for n, refill := range []func() error{func() error { return os.CopyFS(dir, os.DirFS(older)) }, func() error { return nil }} {
		restart(func() { r.must(os.RemoveAll(dir)); r.must(refill()) })
		r.call(household(2+n, attic))
		r.callsUntil("the call with a seq that was used before arrives", func(p callsPage) bool { return len(p.Calls) == 3+n && p.Counts.Calls == 3+n })
	}
}

func TestACrowdAndAFloodBuryNoHousehold(t *testing.T) {
	r := start(t, plan{slowKbps: 64, slowBudget: 12_000, epoch: "2s"})
	r.tellAtOnce(far, chapel, 20) // An event that is learnt from only the first few is too light for a crowd's.
	r.settled()
	event := r.ranked(chapel)[0]
	r.tell(far, chapel, 280)
	// In one batch, since on a slow disk the link carries single calls as fast as they are saved, and none waits.
	flood := make([]report.Report, 600)
	for n := range flood {
		flood[n] = household(10+n, fmt.Sprint("help we are trapped and drowning ", n))
		flood[n].Reporter = "flooder"
	}
	saveAtOnce(r, far, flood)
	r.callsUntil("calls wait at p2", func(p callsPage) bool {
		return len(p.Waiting) == 1 && p.Waiting[0].Producer == "p2" && p.Waiting[0].Count > 200
	})

	lone := household(0, attic)
	lone.Location.Lat, lone.Location.Lon, lone.Contact = chapel.north(150).lat, chapel.lon, "504-555-0156"
	id, sent := r.call(lone), time.Now()
	p := r.callsUntil("the household is first", func(p callsPage) bool { return p.Calls[0].ID == id })
	if took := time.Since(sent); took > 5*time.Second || len(p.Waiting) == 0 || p.Calls[0].Contact != lone.Contact {
		t.Errorf("after %v, with %v waiting, the first call is %+v", took, p.Waiting, p.Calls[0])
	}

	crowd := func(row calls.Row) bool { return row.Crowd && row.Reporters == 300 }
	p = r.callsUntil("the crowd is one row", func(p callsPage) bool { return slices.ContainsFunc(p.Calls, crowd) })
	if row := p.Calls[slices.IndexFunc(p.Calls, crowd)]; *row.Event != event || row.Calls != 300 || row.Version > 40 {
		t.Errorf("the crowd's row is %+v", row)
	}

	lone.ID, lone.Text, lone.Contact = "later", "we have been rescued, everyone is safe now", ""
	r.call(lone)
	r.callsUntil("the all-clear marks the call", func(p callsPage) bool {
		return p.Calls[0].ID == id && p.Calls[0].AllClear && p.Calls[0].State == call.Open
	})
	r.await("the link still carries the ranking", func(p published) bool { return p.Complete })
}

func TestAnEventsReportsComeInPagesFromAnyHub(t *testing.T) {
	r := start(t, plan{hubs: 3})
	want := slices.Concat(r.tell(near, market, 12), r.tell(far, market, 12), r.tell(near, market, 3))
	r.tell(far, depot, 10)
	r.send(far, scene{"The fire at Harbor Market is out, all clear", market.lat, market.lon}, "denier", false)
	event := r.ranked(market, depot)[0]
	r.hub = (r.leader() + 1) % 3
	var got []inquiry.Report
	for path, pages := "/v1/events/"+event+"/reports?limit=10", 0; ; pages++ {
		page := get[inquiry.Page](r, path)
		got = append(got, page.Reports...)
		if !page.Complete || page.Total != len(want) || len(page.Places) != 1 || page.Places[0].Name != "Harbor Market" {
			t.Fatalf("page %d is %+v", pages, page)
		}
		if path, _, _ = strings.Cut(path, "&"); page.Next == "" {
			break
		}
		if path += "&after=" + page.Next; pages == 0 { // it must count the page's epoch again
			kill(r, far)()
			r.settled()
		}
	}
	// Two cloudlets' clocks may differ by more than the time between their reports, so the order of sending binds only each one's own.
	var reporters []string
	last := map[string]uint64{}
	for i, one := range got {
		if later, ok := last[one.Producer]; ok && one.Seq >= later || i > 0 && one.Received.UnixMilli() > got[i-1].Received.UnixMilli() {
			t.Errorf("report %d is out of order in %+v", i, got)
		}
		reporters, last[one.Producer] = append(reporters, one.Reporter), one.Seq
	}
	if !slices.Equal(slices.Sorted(slices.Values(reporters)), slices.Sorted(slices.Values(want))) {
		t.Errorf("got %v, want %v", reporters, want)
	}
	cut(r, far)
	if page := get[inquiry.Page](r, "/v1/events/"+event+"/reports"); page.Complete || page.Missing[0].ID != "p2" || len(page.Reports) != 15 {
		t.Errorf("without p2, the page is %+v", page)
	}
}

func TestAPageSaysSoonThatAnEventsOnlyCloudletIsCut(t *testing.T) {
	r := start(t, plan{})
	r.tell(far, market, 12)
	event := r.ranked(market)[0]
	cut(r, far)
	// The goal is 3 s, which leaves a busy machine too little room. Waiting for the link to end takes 8.
	asked := time.Now()
	if page, took := get[inquiry.Page](r, "/v1/events/"+event+"/reports"), time.Since(asked); page.Complete || page.Missing[0].ID != "p2" || took > 5*time.Second {
		t.Errorf("after %v, the page is %+v", took, page)
	} else {
		t.Log("the page took", took)
	}
}

func TestAnAddressReachesItsCallAndClosingThatHidesNoNeighbour(t *testing.T) {
	r := start(t, plan{hubs: 3})
	id := r.call(report.Report{Reporter: "ana", Text: attic})
	west, east := household(1, attic), household(2, attic)
	east.Location.Lat = west.Location.Lat + 40.0/metresPerDegree
	want := map[string]call.State{id: call.Open, r.call(east): call.Open}
	first := r.call(west)

	// A follower is asked as soon as the leader shows the call.
	r.hub, want[first] = r.leader(), call.Open
	r.wantCalls(want)
	r.hub, want[first] = (r.hub+1)%3, call.Closed
	if status, body := r.request(http.MethodPost, "/v1/calls/"+first, `{"state": "closed", "by": "Sector 4"}`); status == http.StatusNotFound {
		t.Errorf("a follower says %s", body)
	}
	r.decide(first, call.Closed)
	r.wantCalls(want)

	r.decide(id, call.Acknowledged)
	kill(r, far)()
	r.awaitReady(r.layout.Cloudlets[far])
	r.call(report.Report{Reporter: "ana", Text: "a tree is down across the road at 14 Elm Street"})
	r.call(report.Report{Reporter: "ana", Text: "18 Example Lane"})
	// The tree may be a stranger's report, and then the address is theirs.
	r.callsUntil("the address is in the call's history, and heads a row that is tied to it", func(p callsPage) bool {
		if len(p.Calls) != 5 {
			return false
		}
		address, tree, row := p.Calls[0], p.Calls[1], p.Calls[3] // it has kept its place in the wait
		return tree.Name == "14 Elm Street" && tree.Calls == 0 &&
			address.Name == "18 Example Lane" && address.State == call.Open && address.Follows == id && slices.Contains(row.SameSender, address.ID) &&
			row.ID == id && row.State == call.Open && row.Name == "" && row.LatestText == "18 Example Lane" && row.Text == attic && row.Version == 4 && !row.AllClear
	})
}

func TestAHouseholdThatLosesToPowerCutsIsTheFirstCall(t *testing.T) {
	r := start(t, plan{})
	lines, err := os.ReadFile("testdata/attic.jsonl")
	r.must(err)
	for line := range strings.Lines(string(lines)) {
		r.post(near, "application/json", []byte(line))
	}
	r.settled()
	p := r.callsUntil("the attic's five reports have come", func(p callsPage) bool { return p.Counts.Calls >= 5 })
	if row := p.Calls[0]; len(p.Calls) != 1 || row.Text != attic || row.Reporters != 1 || row.Location.Lat != 29.392 {
		t.Errorf("the calls are %+v", p.Calls)
	}
}

func TestAnAddressFromAnotherCloudletArrivesAmongManyCallers(t *testing.T) {
	r := start(t, plan{})
	id := r.call(report.Report{Reporter: "ana", Text: attic})
	r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 })
	var many []byte
	for n := range 200 {
		line, err := json.Marshal(household(n, "We are trapped"))
		r.must(err)
		many = append(append(many, line...), '\n')
	}
	if status, body := exchange(http.MethodPost, r.layout.Cloudlets[third].URL+"/v1/reports/batch", nil, many); status != http.StatusOK {
		t.Fatalf("the batch gets %d: %s", status, body)
	}
	r.callsUntil("all have come", func(p callsPage) bool { return p.Counts.Calls == 201 })
	kill(r, near)() // it forgets whom it was told of, and they are too many to tell again
	r.awaitReady(r.layout.Cloudlets[near])
	r.post(near, "application/json", []byte(`{"reporter": "ana", "text": "18 Example Lane"}`))
	r.until("the address is on the call's row", func() bool { return get[calls.Row](r, "/v1/calls/"+id).Name == "18 Example Lane" })
}

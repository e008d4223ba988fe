package outage

import (
	"fmt"
	"os/exec"
	"testing"

	"crest/internal/model/call"
)

func TestMovingARetiredCloudletsReportsReopensNoCall(t *testing.T) {
	r := start(t, plan{})
	r.settled()
	id := r.call(household(1, attic))
	r.wantCalls(map[string]call.State{id: call.Open})
	r.decide(id, call.Closed)
	retired := r.layout.Cloudlets[far].ID
	r.crest("retire", retired)
	kill(r, far)
	export, err := exec.Command(program, "export", "--dir", r.layout.Dir, retired).Output()
	r.must(err)
	// Calls come in order, so the moved one has been dealt with once the next shows.
	next := fmt.Sprintf(`{"producer": %q, "seq": 2, "id": "next", "reporter": "next", "text": "We are trapped at 12 Elm Street"}`, retired)
	r.must(exec.Command(program, "import", r.write("moved.jsonl", string(export)+next), "--to", r.layout.Cloudlets[near].URL).Run())
	open := 0
	r.callsUntil("the next call has come", func(p callsPage) (came bool) {
		open = 0
		for _, row := range p.Calls {
			if came = came || row.ID == "C-"+r.layout.Cloudlets[near].ID+"-2"; row.State == call.Open {
				open++
			}
		}
		return came
	})
	if open != 1 {
		t.Errorf("%d calls are open, of which one is new", open)
	}
}

func TestMovingARetiredCloudletsReportsReopensNoEvent(t *testing.T) {
	r := start(t, plan{})
	id, _ := r.closeChapel("resolve")
	retired := r.layout.Cloudlets[far].ID
	r.crest("retire", retired)
	kill(r, far)
	export, err := exec.Command(program, "export", "--dir", r.layout.Dir, retired).Output()
	r.must(err)
	r.must(exec.Command(program, "import", r.write("moved.jsonl", string(export)), "--to", r.layout.Cloudlets[near].URL).Run())
	for range 4 {
		if event := r.settled().at(chapel); event.ID != "" {
			t.Errorf("%s was resolved, and its own reports are ranked as %s", id, event.ID)
		}
	}
}

func TestEarlierReportersReopenNoEventFromACarrier(t *testing.T) {
	r := start(t, plan{window: "4"})
	r.settled()
	reporters := r.tell(far, chapel, 8)
	r.tell(near, depot, 10)
	id := r.awaitAny("the chapel is ranked", func(p published) bool { return p.at(chapel).ID != "" }).at(chapel).ID
	// Earlier reporters are those of the ruling's window, and the wait for a ranking can outlast so short a one.
	for _, reporter := range reporters {
		r.send(far, chapel, reporter, false)
	}
	r.rule("resolve", id)
	r.wantClosed()
	closedIn := r.settled().Epoch
	faded := r.await("the closed reports have faded", func(p published) bool { return p.Epoch > closedIn+4 })
	home := r.layout.Cloudlets[far].ID
	r.crest("retire", home)
	for _, reporter := range reporters {
		r.send(far, chapel, reporter, false)
	}
	kill(r, far)
	export, err := exec.Command(program, "export", "--dir", r.layout.Dir, home).Output()
	r.must(err)
	before := r.await("a ranking is read", func(published) bool { return true })
	r.must(exec.Command(program, "import", r.write("moved.jsonl", string(export)), "--to", r.layout.Cloudlets[near].URL).Run())
	r.awaitAny("the copies count", func(p published) bool { return p.Epoch > before.Epoch && len(p.Totals) > 0 })
	r.settled()
	for _, p := range r.history(faded.Epoch + 1) {
		if event := p.at(chapel); event.ID != "" {
			t.Errorf("%s was resolved, and its earlier reporters have it ranked as %s", id, event.ID)
		}
	}
}

package torture

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// leastRescue is how long a rescue's people wait for one another, however short the epochs are.
const leastRescue = 30 * time.Second

// rescue is a traveller who calls at the neighbour, and then writes again at home, whose staff send a boat.
// Another fault may hold up any step. Then the rescue ends, and leaves no case for the judge.
type rescue struct {
	journey
	site *staff
	// call is the ID of the row at the hubs.
	call     string
	deadline time.Time
}

// dropRescues leaves the rows that anyone may decide on, and returns how many those are.
func (p *callsPage) dropRescues() int {
	p.Calls = slices.DeleteFunc(p.Calls, func(row callRow) bool { return strings.HasPrefix(row.Reporter, traveller) })
	return len(p.Calls)
}

func rescuing(goOn func(rescue, context.Context)) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		g.decisions.RLock()
		defer g.decisions.RUnlock()
		r := rescue{journey: g.newJourney(b), deadline: time.Now().Add(max(b.length, leastRescue))}
		r.site = &staff{rig: g, node: r.home.process, token: r.home.token()}
		plea := r.report(0)
		plea.Cloudlet, plea.Call = r.neighbour.ID, true
		g.deliver(ctx, r.neighbour.desk, plea, plainly)
		r.call = fmt.Sprintf("C-%s-%d", plea.Cloudlet, plea.Seq())
		if _, arrived := r.awaitAtHub(ctx, func(callRow) bool { return true }); arrived {
			goOn(r, ctx)
		}
		return nil
	}
}

// afterClosing has the caller take the call back, and a commander close it. The staff see that, and send a boat all the same.
func (r rescue) afterClosing(ctx context.Context) {
	word := r.report(0)
	word.ID, word.Corrects, word.Withdraws = word.ID+".2", word.ID, true
	r.deliver(ctx, r.home.desk, word, plainly)
	if _, joined := r.awaitAtHub(ctx, func(row callRow) bool { return row.Version > 1 }); joined && r.decideAtHub(ctx, "closed", "") {
		if r.sendBoat(ctx, func(row callRow) bool { return row.hasNote(r.hubNote()) }) {
			r.readOutcome(ctx, false)
		}
	}
}

// acrossCut has the caller plead again, as a correction, where the link is cut, so that a boat is sent from each side.
func (r rescue) acrossCut(ctx context.Context) {
	shape := r.home.shape
	cut(&shape)
	r.home.links.Set(shape)
	word := r.report(0)
	word.ID, word.Corrects, word.Insists = word.ID+".2", word.ID, true
	r.deliver(ctx, r.home.desk, word, plainly)
	// A neighbour may still relay the commander's decision.
	sent := r.decideAtHub(ctx, "acknowledged", "Boat 1") && r.sendBoat(ctx, func(row callRow) bool { return row.shows(word) && !row.hasNote(r.hubNote()) })
	if r.home.links.Set(r.home.shape); sent {
		r.readOutcome(ctx, true)
	}
}

func (r rescue) hubNote() string  { return r.party + "commander" }
func (r rescue) siteNote() string { return r.party + "site" }

func (row callRow) notes() (notes []string) {
	for _, past := range row.History {
		if past.Decision.Note != "" {
			notes = append(notes, past.Decision.Note)
		}
	}
	return notes
}

func (row callRow) shows(report *history.Report) bool {
	for _, past := range row.History {
		if past.Producer == report.Cloudlet && past.Seq == report.Seq() {
			return true
		}
	}
	return false
}

func (row callRow) hasNote(note string) bool { return slices.Contains(row.notes(), note) }

func (r rescue) goesOn(ctx context.Context) bool {
	return time.Now().Before(r.deadline) && sleep.For(ctx, time.Second)
}

// awaitAtHub returns the call's row, once it suits at the first hub.
func (r rescue) awaitAtHub(ctx context.Context, suits func(callRow) bool) (callRow, bool) {
	for r.goesOn(ctx) {
		var row callRow
		if r.readers[0].get(ctx, "/v1/calls/"+r.call, &row) == nil && suits(row) {
			return row, true
		}
	}
	r.say.Printf("the rescue of %s waits no longer for the hubs", r.call)
	return callRow{}, false
}

func (r rescue) decideAtHub(ctx context.Context, state, owner string) bool {
	decision := map[string]string{"state": state, "by": author, "note": r.hubNote()}
	if owner != "" {
		decision["owner"] = owner
	}
	return r.post(ctx, "/v1/calls/"+r.call, r.hubNote(), decision, new(any))
}

// sendBoat has the staff assign the first row that suits.
func (r rescue) sendBoat(ctx context.Context, suits func(callRow) bool) bool {
	for r.goesOn(ctx) {
		var page callsPage
		r.site.ask(ctx, http.MethodGet, "/calls?state=all&limit=1000", nil, &page)
		if i := slices.IndexFunc(page.Calls, suits); i >= 0 {
			decision := map[string]any{"state": "acknowledged", "owner": "Boat 2", "by": author, "note": r.siteNote(), "seen": page.Calls[i].Version}
			return r.site.ask(ctx, http.MethodPost, "/calls/"+page.Calls[i].ID, decision, new(any))
		}
	}
	r.say.Printf("the rescue of %s waits no longer for its site's row", r.call)
	return false
}

func (r rescue) readOutcome(ctx context.Context, twoBoats bool) {
	if row, isHome := r.awaitAtHub(ctx, func(row callRow) bool { return row.hasNote(r.hubNote()) && row.hasNote(r.siteNote()) }); isHome {
		outcome := history.Rescue{Call: r.call, State: row.State, Conflict: row.Conflict, Decisions: len(row.notes()), TwoBoats: twoBoats}
		note(r.run, &r.record.Rescues, history.Reading[history.Rescue]{Hub: r.readers[0].hub.ID, At: time.Now(), Value: outcome})
	}
}

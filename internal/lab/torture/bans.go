package torture

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// probe is a request that every reader repeats to the end of the run.
type probe struct {
	history.Probe
	token string
	// It is served if the answer has this in it.
	sign string
}

// recentProbes is how many are repeated each time. Only a run of over 80 epochs has more.
const recentProbes = 120

// administer plays an admin, who hands out a viewer's token and hides a photo,
// and later revokes the one and shows the other.
func (r *run) administer(ctx context.Context) {
	dice := r.dice(forBans)
	pause := func() { r.pause(ctx, dice) }
	for n := 0; ctx.Err() == nil; n++ {
		pause()
		r.decisions.RLock()
		name := fmt.Sprint("viewer-", r.Seed, "-", n)
		unmade, revoked := history.Ban{Kind: history.Token, Subject: name}, history.Ban{Kind: history.Token, Subject: name}
		var made struct {
			Token string `json:"token"`
		}
		if unmade.Ends.Sent = time.Now(); !r.post(ctx, "/v1/tokens", name, map[string]string{"name": name, "role": "viewer", "by": author}, &made) {
			r.decisions.RUnlock()
			continue
		}
		unmade.Ends.Done = time.Now()
		note(r, &r.probes, probe{history.Probe{Kind: history.Token, Subject: name, Path: "/v1/rankings/latest"}, made.Token, ""})
		r.hideWhile(ctx, made.Token, pause)
		r.decide(ctx, &revoked.Begins, http.MethodDelete, "/v1/tokens/"+name+"?by="+author)
		note(r, &r.record.Bans, unmade, revoked)
		r.decisions.RUnlock()
	}
}

// hideWhile asks for the photo that was seen last in full size, and hides it until wait returns.
func (r *run) hideWhile(ctx context.Context, viewer string, wait func()) {
	r.mu.Lock()
	shown := r.record.Showings
	r.mu.Unlock()
	if len(shown) == 0 {
		wait()
		return
	}
	s := shown[len(shown)-1].Value
	if r.post(ctx, s.URL+"/full", "", struct{}{}, &struct{}{}) {
		note(r, &r.wanted, s.URL)
	}
	const senders = "who sent a report"
	hidden := func(subject, path string) history.Probe {
		return history.Probe{Kind: history.Hidden, Subject: subject, Path: path}
	}
	note(r, &r.probes,
		probe{hidden(s.URL, s.URL), r.cluster.Token, ""},
		probe{hidden(s.URL, s.URL+"/full"), r.cluster.Token, ""},
		probe{hidden(s.URL, fmt.Sprintf("/v1/rankings/%d?revision=%d", s.Epoch, s.Revision)), r.cluster.Token, s.URL},
		probe{hidden(senders, "/v1/events/"+s.Event), viewer, `"reporter":`},
		probe{hidden(senders, "/v1/events/"+s.Event), viewer, phone})
	ban := history.Ban{Kind: history.Hidden, Subject: s.URL}
	r.decide(ctx, &ban.Begins, http.MethodPost, s.URL+"/hide")
	wait()
	r.awaitHubs(ctx)
	r.decide(ctx, &ban.Ends, http.MethodPost, s.URL+"/unhide")
	note(r, &r.record.Bans, ban, history.Ban{Kind: history.Hidden, Subject: senders})
}

// decide sends a request that needs only its author, and notes when.
func (r *run) decide(ctx context.Context, span *history.Span, method, path string) bool {
	if span.Sent = time.Now(); !r.request(ctx, method, path, path, map[string]string{"by": author}, &struct{}{}) {
		return false
	}
	span.Done = time.Now()
	return true
}

// awaitHubs returns once each hub has been ready. Until then, one that was frozen
// or cut off may still carry out a request that it left unanswered.
func (r *run) awaitHubs(ctx context.Context) {
	for _, reader := range r.readers {
		reader.awaitReady(ctx)
	}
}

func (r *reader) awaitReady(ctx context.Context) {
	for sleep.For(ctx, poll) {
		if _, err := r.fetch(ctx, "/readyz"); err == nil {
			return
		}
	}
}

// repeatProbes records each answer. A hub that has just started, or refuses the
// token, does not say how far behind it is, but must not have gone back.
func (r *reader) repeatProbes(ctx context.Context) {
	r.mu.Lock()
	probes := r.probes
	r.mu.Unlock()
	if old := len(probes) - recentProbes; old > 0 { // The older ones take turns.
		r.oldProbe++
		probes = append([]probe{probes[r.oldProbe%old]}, probes[old:]...)
	}
	for _, p := range probes {
		sent := time.Now()
		reply, body, err := r.roundTrip(ctx, http.MethodGet, r.hub.URL+p.Path, bearer(p.token), nil)
		if err != nil {
			return
		}
		if reply.StatusCode >= http.StatusInternalServerError {
			continue
		}
		if behind, err := strconv.Atoi(reply.Header.Get("Crest-Behind-Ms")); err == nil {
			r.asOf = sent.Add(-time.Duration(behind) * time.Millisecond)
		}
		p.AsOf = r.asOf
		p.Served = reply.StatusCode == http.StatusOK && bytes.Contains(body, []byte(p.sign))
		note(r.run, &r.record.Probes, history.Reading[history.Probe]{Hub: r.hub.ID, At: time.Now(), Value: p.Probe})
	}
}

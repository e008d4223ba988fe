package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ranker"
	"crest/internal/lab/bench/kernel"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

const (
	// aimAhead is how long before a failover a hub is asked whether it leads.
	aimAhead = time.Second
	// restartPatience is the goal for a hub to be ready after a restart.
	restartPatience = 10 * time.Second
)

// runTappedHub is runHub, and counts the bytes that the hub sends.
func (h *host) runTappedHub(ctx context.Context) error {
	stopTap, err := kernel.Tap(h.Device, func(p kernel.Packet) { h.record.count(time.Now(), p) })
	if err != nil {
		return err
	}
	defer func() { h.fail(stopTap()) }()
	return h.runHub(ctx)
}

// runHub runs a hub, polls it as a client would, and makes it fail if it leads at a failover.
func (h *host) runHub(ctx context.Context) error {
	if h.CallShare > 0 {
		if err := h.scanShares(func(workload.Line, int, *rehearsal.Delivery) {}); err != nil {
			return err
		}
	}
	traced := h.Node
	traced.Command = append([]string{"env", ranker.TraceVariable + "=1"}, traced.Command...)
	c := &cluster.Cluster{Dir: h.Dir, Token: h.Token, Hubs: []cluster.Node{traced}}
	supervisor, err := cluster.Start(c, cluster.Supervision{OnCrash: h.fail})
	if err != nil {
		return err
	}
	defer supervisor.Stop()
	h.process = supervisor.Hubs[0]
	stopSampling, stopActivity := sampleHubs([]cluster.Node{h.Node}, c.LogDir()), func() []activity { return nil }
	if h.site != nil {
		stopActivity = h.plan.sampleActivity(h.Node.Command, h.site.line)
	}

	seen := &hubRecord{Epochs: h.plan.epochs, Calls: map[string]shownCall{}}
	reader := rehearsal.NewReader(c)
	alive, lose := context.WithCancel(ctx)
	defer lose()
	var running sync.WaitGroup
	running.Go(func() { seen.Failed = h.failIfLeading(ctx, reader, lose) })
	if h.calls.reader = reader; h.CallShare > 0 {
		running.Go(func() { h.calls.watch(alive, nil, h.finish()) })
	}
	w := &watcher{schedule: h.plan.schedule, reader: reader, photos: h.PhotoShare > 0, settle: h.Settle}
	w.announce = func(e *epochRecord, s sighting) { h.say.Print(h.plan.describe(e, s)) }
	w.watchAll(alive, seen.Epochs)
	running.Wait()
	sleep.Until(ctx, h.finish())

	for _, failure := range w.failures {
		h.fail(errors.New(failure))
	}
	if alive.Err() == nil {
		h.fail(seen.readLedger(ctx, reader))
	}
	for name, call := range h.calls.calls {
		seen.Calls[name] = call.shownCall
	}
	seen.Previews, seen.Usage, seen.Activity, h.record.Hub = w.previews, stopSampling()[0], stopActivity(), seen
	return nil
}

// failIfLeading returns the epochs at whose end it took the hub out: for half an epoch, or for good after calling lose.
func (h *host) failIfLeading(ctx context.Context, reader *rehearsal.Reader, lose func()) (failed []int64) {
	begin, end := h.process.Kill, h.process.Revive
	switch h.FailLeader {
	case workload.Pause:
		begin, end = h.process.Pause, h.process.Resume
	case rehearsal.Vanish:
		begin, end = func() { h.site.line.SetCut(true); h.process.Kill() }, func() { h.site.reconnect(); h.process.Revive() }
	case rehearsal.Lose:
		begin, end = func() { lose(); h.site.line.SetCut(true); h.process.Kill() }, nil
	}
	for _, epoch := range h.plan.failovers {
		from := h.plan.end(epoch).Add(h.FailAt)
		sleep.Until(ctx, from.Add(-aimAhead))
		var status struct{ Leader string }
		if getJSON(ctx, reader, "/v1/status", &status) != nil || status.Leader != h.Node.ID || !sleep.Until(ctx, from) {
			continue // Gather notices if no hub failed
		}
		begin()
		h.say.Printf("%s leads: %s", h.Node.ID, h.FailLeader)
		if failed = append(failed, epoch); end != nil {
			sleep.For(ctx, h.Epoch/2)
			end()
		}
	}
	return failed
}

// readLedger reads every revision, so also those that were replaced between two polls.
func (r *hubRecord) readLedger(ctx context.Context, reader *rehearsal.Reader) error {
	var ledger struct {
		Steps []struct{ Epoch, Revision int64 }
	}
	if err := getJSON(ctx, reader, "/v1/steps", &r.Steps); err != nil {
		return err
	}
	if err := json.Unmarshal(r.Steps, &ledger); err != nil {
		return err
	}
	for _, step := range ledger.Steps {
		if step.Revision == 0 {
			continue // a Learn
		}
		var served ranking.Ranking
		if err := getJSON(ctx, reader, fmt.Sprintf("/v1/rankings/%d?revision=%d", step.Epoch, step.Revision), &served); err != nil {
			return err
		}
		r.Served = append(r.Served, &served)
	}
	r.ReadAt = time.Now()
	return getJSON(ctx, reader, "/v1/changes?after=0", &r.Changes)
}

func getJSON(ctx context.Context, reader *rehearsal.Reader, path string, into any) error {
	body, err := reader.Get(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, into)
}

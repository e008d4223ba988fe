package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/lab/history"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// gathering joins the records of a run's machines into the record of the run.
type gathering struct {
	*run
	rec       *record
	cloudlets map[string]*hostRecord
	hubs      []*hostRecord
}

// Gather judges a run on several machines, as Run does one on this. It reads
// the records in and below the given folders, and the whole workload.
func Gather(ctx context.Context, workloadDir, crest string, folders []string, out, progress io.Writer) (err error) {
	g := &gathering{cloudlets: map[string]*hostRecord{}}
	plan, err := g.read(folders)
	if err != nil {
		return err
	}
	plan.Workload, plan.Crest = workloadDir, crest
	in, err := readSetting(plan.Options)
	if err != nil {
		return err
	}
	in.timeline.Start, in.timeline.Epochs = plan.Start, plan.Warmup+plan.Epochs
	dir, err := os.MkdirTemp("", "crest-bench-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	g.run = &run{Options: plan.Options, input: in, product: newProduct(plan.Options, in, dir), say: log.New(progress, "", 0)}
	g.rec = newRecord(plan.Options, in)

	g.say.Printf("Checking the records of %d cloudlets and %d hubs against crest rank.", len(g.cloudlets), len(g.hubs))
	if err := errors.Join(g.joinReceipts(), g.joinHubs()); err != nil {
		return err
	}
	g.joinCalls()
	g.joinTraffic()
	g.judgeLedgers()
	if err := g.product.rank(ctx, g.rec); err != nil {
		g.fail("%v", err)
	}
	for _, e := range g.rec.epochs {
		for _, seen := range e.Revisions {
			g.say.Print(g.rec.describe(e, seen))
		}
	}
	for _, line := range g.explain() {
		g.say.Print(line)
	}
	return cmp.Or(context.Cause(ctx), g.conclude(g.rec, out))
}

func (g *gathering) fail(format string, args ...any) {
	g.rec.failures = append(g.rec.failures, fmt.Sprintf(format, args...))
}

// read finds the records, and returns their plan.
func (g *gathering) read(folders []string) (plan Plan, err error) {
	hubs := map[string]*hostRecord{}
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, recordSuffix) {
			return err
		}
		h, err := readHostRecord(path)
		switch {
		case err != nil:
			return err
		case len(hubs)+len(g.cloudlets) > 0 && h.Plan != plan:
			return fmt.Errorf("%s is from another run than the records before it, or had other flags; give the records of one run", path)
		case h.Hub != nil && len(h.Hub.Epochs) == h.Plan.Warmup+h.Plan.Epochs:
			hubs[h.Node] = h
		case h.Cloudlet != nil:
			g.cloudlets[h.Node] = h
		}
		plan = h.Plan
		return nil
	}
	for _, folder := range folders {
		if err := filepath.WalkDir(folder, visit); err != nil {
			return plan, err
		}
	}
	if len(hubs) == 0 {
		return plan, fmt.Errorf("no hub's record was found; give the folders that hold the files named *%s", recordSuffix)
	}
	for _, id := range slices.Sorted(maps.Keys(hubs)) {
		g.hubs = append(g.hubs, hubs[id])
	}
	return plan, plan.validate()
}

// joinReceipts pairs each report of the workload with its answer.
func (g *gathering) joinReceipts() error {
	file, err := os.Create(g.product.path(reportsFile))
	if err != nil {
		return err
	}
	defer file.Close()
	receipts, sent, shares := newReceiptWriter(file), 0, map[string]uint64{}
	err = g.scanShares(func(line workload.Line, index int, d *rehearsal.Delivery) {
		sent++
		shares[line.Producer] = chain(shares[line.Producer], d)
		h := g.cloudlets[line.Producer]
		if h == nil {
			// A guess, which lets the other machines' part be judged.
			d.Seq, d.Sent, d.Answered = uint64(index+1), d.Due, g.timeline.End().Add(g.Settle)
		}
		if h == nil || h.Cloudlet.fill(index, d) {
			receipts.note(d)
			g.calls.answered(d)
		}
	})
	for _, p := range g.fleet.Producers {
		h := g.cloudlets[p.ID]
		if h == nil {
			g.fail("%s has no record, so its reports are taken to have been saved in order", p.ID)
			g.rec.outages[p.ID] = []rehearsal.Outage{{Fault: workload.Kill, To: g.timeline.End().Add(g.Settle)}}
			continue
		}
		if h.Cloudlet.Share != shares[p.ID] && err == nil {
			err = fmt.Errorf("%s was sent other reports than %s holds for it; give the workload of the run", p.ID, g.reportsFile)
		}
		for _, o := range h.Cloudlet.Down {
			g.say.Printf("The machine of %s was off for %.1f s, from %.1f s into the run.", p.ID, o.To.Sub(o.From).Seconds(), o.From.Sub(g.timeline.Start).Seconds())
		}
		g.rec.outages[p.ID] = append(g.rec.outages[p.ID], h.Cloudlet.Down...)
		g.addTroubles(h)
	}
	return errors.Join(err, receipts.finish(g.rec, sent))
}

func (g *gathering) addTroubles(h *hostRecord) {
	for _, failure := range h.Failures {
		g.fail("%s: %s", h.Node, failure)
	}
	g.rec.overflow.Terminals += h.Overflow.Terminals
	g.rec.overflow.Hubs += h.Overflow.Hubs
}

// joinHubs keeps the first sight of everything at any hub, and the longest ledger's steps.
func (g *gathering) joinHubs() error {
	if len(g.hubs) != max(g.Hubs, 1) {
		g.fail("%d hubs have a record, of %d", len(g.hubs), g.Hubs)
	}
	g.rec.previews = map[string]preview{}
	longest := g.hubs[0].Hub
	var failed []int64
	for _, h := range g.hubs {
		g.addTroubles(h)
		for i, e := range h.Hub.Epochs {
			g.rec.epochs[i].join(e)
		}
		maps.Copy(g.rec.previews, h.Hub.Previews)
		g.rec.hubs = append(g.rec.hubs, h.Hub.Usage)
		g.rec.served = append(g.rec.served, h.Hub.Served...)
		failed = append(failed, h.Hub.Failed...)
		if len(h.Hub.Served) > len(longest.Served) {
			longest = h.Hub
		}
	}
	for _, epoch := range g.rec.failovers {
		if !slices.Contains(failed, epoch) {
			g.fail("epoch %d: no hub led, so none could be made to fail", epoch)
		}
	}
	return os.WriteFile(g.product.path(stepsFile), longest.Steps, 0o600)
}

func (g *gathering) isLost(h *hostRecord) bool {
	return g.FailLeader == rehearsal.Lose && len(h.Hub.Failed) > 0
}

// joinCalls keeps each call's first sight at any hub. Every hub that is left must show it once.
func (g *gathering) joinCalls() {
	g.rec.calls = g.calls.calls
	for name, call := range g.rec.calls {
		call.Times = 1
		for _, h := range g.hubs {
			seen := h.Hub.Calls[name]
			if !seen.Shown.IsZero() && (call.Shown.IsZero() || seen.Shown.Before(call.Shown)) {
				call.Shown = seen.Shown
			}
			if seen.Times > 1 || seen.Times < 1 && !g.isLost(h) {
				call.Times = seen.Times
			}
		}
	}
}

// judgeLedgers shows what the hubs served to the judge of package history, which shares no code with crest.
func (g *gathering) judgeLedgers() {
	r := &history.Record{Settings: history.Settings{EpochMs: g.Epoch.Milliseconds()}, Cloudlets: slices.Collect(maps.Keys(g.known))}
	for _, h := range g.hubs {
		if g.isLost(h) {
			continue
		}
		var said struct {
			Steps    []history.Step
			Changes  []history.Change
			Rankings []history.Ranking
		}
		served, _ := json.Marshal(h.Hub.Served) // they came from JSON
		if err := errors.Join(json.Unmarshal(h.Hub.Steps, &said), json.Unmarshal(h.Hub.Changes, &said), json.Unmarshal(served, &said.Rankings)); err != nil {
			g.fail("the ledger of %s: %v", h.Node, err)
		}
		r.Steps = append(r.Steps, readings(h, said.Steps)...)
		r.Changes = append(r.Changes, readings(h, said.Changes)...)
		r.Rankings = append(r.Rankings, readings(h, said.Rankings)...)
	}
	for _, v := range history.JudgeLedger(r).Violations {
		g.fail("%s: %s", v.Promise, v.Detail)
	}
}

func readings[T any](h *hostRecord, values []T) (all []history.Reading[T]) {
	for _, v := range values {
		all = append(all, history.Reading[T]{Hub: h.Node, At: h.Hub.ReadAt, Value: v})
	}
	return all
}

// join adds what a client of another hub saw.
func (e *epochRecord) join(other *epochRecord) {
	for _, seen := range other.Revisions {
		i, known := slices.BinarySearchFunc(e.Revisions, seen, func(a, b sighting) int { return a.Revision - b.Revision })
		if !known {
			e.Revisions = slices.Insert(e.Revisions, i, seen)
		} else if diff := difference(seen.Ranking, e.Revisions[i].Ranking); diff != "" {
			e.Failures = append(e.Failures, fmt.Sprintf("revision %d differs between hubs: %s", seen.Revision, diff))
		} else if seen.At.Before(e.Revisions[i].At) {
			e.Revisions[i] = seen
		}
	}
	e.joinDistricts(other)
	for event, times := range other.PhotosAt {
		for i, at := range times {
			if i == len(e.PhotosAt[event]) {
				e.PhotosAt[event] = append(e.PhotosAt[event], at)
			} else if at.Before(e.PhotosAt[event][i]) {
				e.PhotosAt[event][i] = at
			}
		}
	}
	if other.WatchedUntil.After(e.WatchedUntil) {
		e.WatchedUntil = other.WatchedUntil
	}
	e.Failures = append(e.Failures, other.Failures...)
}

// joinTraffic takes each direction from the machines that sent it, or from the cloudlet's emulated link.
func (g *gathering) joinTraffic() {
	flows := map[netem.Direction]map[string][]map[int64]int64{netem.Up: {}, netem.Down: {}}
	first, last := int64(math.MaxInt64), int64(0)
	for id, h := range g.cloudlets {
		flows[netem.Up][id] = append(slices.Collect(maps.Values(h.Sent)), h.Cloudlet.Offered[netem.Up])
		flows[netem.Down][id] = append(flows[netem.Down][id], h.Cloudlet.Offered[netem.Down])
		for _, hub := range g.hubs {
			flows[netem.Down][id] = append(flows[netem.Down][id], hub.Sent[h.Address])
		}
		for _, flow := range slices.Concat(flows[netem.Up][id], flows[netem.Down][id]) {
			for second := range flow {
				first, last = min(first, second), max(last, second)
			}
		}
	}
	g.rec.readMeters(func(id string, d netem.Direction, from, to time.Time) (bytes int64) {
		for _, flow := range flows[d][id] {
			for second := from.Unix(); second < to.Unix(); second++ {
				bytes += flow[second]
			}
		}
		return bytes
	}, time.Unix(min(first, last), 0), time.Unix(last, 0))
}

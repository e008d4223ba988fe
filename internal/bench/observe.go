package bench

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"crest/internal/cluster"
	"crest/internal/cluster/rehearsal"
	"crest/internal/netem"
	"crest/internal/workload"
)

const (
	// leadIn lets the cloudlets dial before the first report.
	leadIn       = 3 * time.Second
	drainTimeout = time.Minute
)

// run is one benchmark under way.
type run struct {
	Options
	*input
	product product
	say     *log.Logger
}

// observe runs the cluster through the workload, stops it, and returns what
// could be seen from outside.
func (r *run) observe(ctx context.Context) (*record, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c, err := cluster.Load(r.product.clusterDir())
	if err != nil {
		return nil, err
	}
	r.say.Printf("Starting %d cloudlets behind emulated links.", len(c.Cloudlets))
	began := time.Now()
	rig, err := rehearsal.Start(ctx, c, r.fleet, rehearsal.Conditions{Seed: r.Seed, Burst: r.Burst}, abort)
	if err != nil {
		return nil, err
	}
	defer rig.Stop()

	r.timeline.Start = rehearsal.EpochStart(time.Now().Add(leadIn), r.Epoch).Add(r.Epoch)
	r.say.Printf("Ready after %.1f s. Replaying %d epochs of %s, from %s until %s.", time.Since(began).Seconds(),
		r.timeline.Epochs, r.Epoch, r.timeline.Start.Format(time.TimeOnly), r.timeline.End().Format(time.TimeOnly))
	rec := r.newRecord()
	reader := rehearsal.NewReader(c)
	if err := r.drive(ctx, c, rig, reader, rec); err != nil {
		return nil, err
	}
	steps, err := reader.Get(ctx, "/v1/steps")
	if err != nil {
		return nil, err
	}
	rig.Stop()
	rec.readMeters(rig, began, time.Now())
	return rec, os.WriteFile(r.product.path(stepsFile), steps, 0o600)
}

func (r *run) newRecord() *record {
	rec := &record{
		schedule: schedule{fleet: r.fleet, epoch: r.Epoch, outages: map[string][]rehearsal.Outage{}},
		warmup:   r.Warmup,
		settle:   r.Settle,
	}
	for _, o := range r.outages() {
		rec.outages[o.Producer] = append(rec.outages[o.Producer], o)
	}
	for i := range int64(r.timeline.Epochs) {
		rec.epochs = append(rec.epochs, &epochRecord{number: rec.epochOf(r.timeline.Start) + i, photosAt: map[string][]time.Time{}})
	}
	return rec
}

// drive sends the reports, injects the faults and watches the rankings, all at once.
func (r *run) drive(ctx context.Context, c *cluster.Cluster, rig *rehearsal.Rig, reader *rehearsal.Reader, rec *record) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	file, err := os.Create(r.product.path(reportsFile))
	if err != nil {
		return err
	}
	defer file.Close()
	clerk := newClerk(file)

	var faults, watching sync.WaitGroup
	for _, outages := range rec.outages {
		for _, o := range outages {
			faults.Go(func() { rig.Inject(ctx, o) })
		}
	}
	if r.FailLeader != "" {
		faults.Go(func() {
			if err := r.failLeaders(ctx, rig, reader, rec); err != nil {
				abort(err)
			}
		})
	}
	w := &watcher{schedule: rec.schedule, reader: reader, photos: r.photos != nil, settle: r.Settle}
	w.announce = func(e *epochRecord, seen sighting) { r.announce(rec, e, seen, clerk.count()) }
	watching.Go(func() { w.watchAll(ctx, rec.epochs) })

	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	sender := rehearsal.NewSender(c.Cloudlets, clerk.note)
	sent, err := r.replay(sending, sender)
	if err != nil {
		abort(err)
	}
	faults.Wait()
	defer time.AfterFunc(drainTimeout, stopSending).Stop()
	sender.Wait()
	watching.Wait()

	rec.previews, rec.failures = w.previews, w.failures
	return errors.Join(context.Cause(ctx), clerk.finish(rec, sent))
}

// failLeaders takes out the leading hub for half an epoch, at the end of each timed one.
func (r *run) failLeaders(ctx context.Context, rig *rehearsal.Rig, reader *rehearsal.Reader, rec *record) error {
	for _, e := range rec.timed() {
		from := rec.end(e.number).Add(r.FailAt)
		if err := rig.FailLeader(ctx, reader, r.FailLeader, from, from.Add(r.Epoch/2)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) replay(ctx context.Context, sender *rehearsal.Sender) (sent int, err error) {
	err = r.timeline.Replay(ctx, rehearsal.File(r.reportsFile), func(line workload.Line, due time.Time) {
		sent++
		d := &rehearsal.Delivery{Producer: line.Producer, Report: line.Report, Due: due}
		if d.Report.ID == "" {
			d.Report.ID = "crest-bench-" + strconv.Itoa(sent)
		}
		if r.photos != nil {
			d.Photos = r.photos.Pick(line.PhotoCount, r.PhotoShare)
		}
		sender.Send(ctx, d)
	})
	return sent, err
}

func (r *run) announce(rec *record, e *epochRecord, seen sighting, answered int) {
	index := int(e.number - rec.epochs[0].number)
	note := ""
	if index < r.Warmup {
		note = " (warm-up)"
	}
	lacking := ""
	if ids := rec.uncovered(seen); len(ids) > 0 {
		lacking = fmt.Sprintf(", lacking %d healthy", len(ids))
	}
	r.say.Printf("epoch %d/%d%s: revision %d after %.2f s, %d of %d cloudlets%s, %d events; %d reports answered so far",
		index+1, len(rec.epochs), note, seen.Revision, seen.at.Sub(rec.end(e.number)).Seconds(),
		len(seen.Producers), len(rec.fleet.Producers), lacking, len(seen.Events), answered)
}

func (r *record) readMeters(rig *rehearsal.Rig, from, to time.Time) {
	r.traffic = make(map[string][]epochTraffic, len(rig.Stations))
	for id, station := range rig.Stations {
		for epoch := r.epochOf(from); epoch <= r.epochOf(to); epoch++ {
			start, end := r.end(epoch-1), r.end(epoch)
			r.traffic[id] = append(r.traffic[id], epochTraffic{
				epoch: epoch, up: station.Offered(netem.Up, start, end), down: station.Offered(netem.Down, start, end),
			})
		}
	}
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"
	"sync"
	"time"

	"crest/internal/lab/bench/wallclock"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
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
	skewed, err := r.skewClocks(c)
	if err != nil {
		return nil, err
	}
	r.say.Printf("Starting %d cloudlets behind emulated links.", len(c.Cloudlets))
	began := time.Now()
	rig, err := rehearsal.Start(ctx, c, r.fleet, r.conditions(), abort)
	if err != nil {
		return nil, err
	}
	defer rig.Stop()

	r.timeline.Start = rehearsal.EpochStart(time.Now().Add(leadIn), r.Epoch).Add(r.Epoch)
	r.say.Printf("Ready after %.1f s. Replaying %d epochs of %s, from %s until %s.", time.Since(began).Seconds(),
		r.timeline.Epochs, r.Epoch, r.timeline.Start.Format(time.TimeOnly), r.timeline.End().Format(time.TimeOnly))
	rec := newRecord(r.Options, r.input)
	rec.skewed = skewed
	reader := rehearsal.NewReader(c)
	stopSampling := sampleHubs(c.Hubs, c.LogDir())
	defer stopSampling()
	stopPressure := samplePressure()
	defer stopPressure()
	stopStarving := r.starve(c.Hubs)
	defer stopStarving()
	if err := r.drive(ctx, c, rig, reader, rec); err != nil {
		return nil, err
	}
	stopStarving()
	steps, err := reader.Get(ctx, "/v1/steps")
	if err != nil {
		return nil, err
	}
	rec.hubs, rec.pressure = stopSampling(), stopPressure()
	rig.Stop()
	rec.overflow = overflowOf(rig.Lines)
	for i := 0; i < len(rec.timed()) && r.hasSites(); i++ {
		epoch := rec.timed()[i].Number
		rec.betweenHubs = append(rec.betweenHubs, rig.BetweenHubs(rec.end(epoch-1), rec.end(epoch)))
	}
	rec.readMeters(func(id string, d netem.Direction, from, to time.Time) int64 {
		return rig.Stations[id].Offered(d, from, to)
	}, began, time.Now())
	return rec, os.WriteFile(r.product.path(stepsFile), steps, 0o600)
}

func (r *run) conditions() rehearsal.Conditions {
	c := rehearsal.Conditions{Seed: r.Seed, Burst: r.Burst, Sites: r.hasSites(), HubRoundTrip: r.HubRoundTrip, HubLoss: r.HubLoss, RealTCP: r.RealTCP}
	if r.HubCores > 0 {
		c.HubEnv = []string{fmt.Sprint("GOMAXPROCS=", math.Ceil(r.HubCores))}
	}
	return c
}

// skewClocks gives each cloudlet its clock_skew_s, if the binary lets it, and counts the wrong clocks.
func (r *run) skewClocks(c *cluster.Cluster) (skewed int, err error) {
	if !wallclock.Settable(r.Crest) {
		return 0, nil
	}
	for i, node := range c.Cloudlets {
		if skew := r.known[node.ID].ClockSkewS; skew != 0 {
			clock := wallclock.Clock(r.product.path(node.ID + ".clock"))
			c.Cloudlets[i].Command = clock.Wrap(node.Command)
			skewed, err = skewed+1, errors.Join(err, clock.Set(time.Duration(skew*float64(time.Second))))
		}
	}
	return skewed, err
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
	receipts := newReceiptWriter(file)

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
	watching.Go(func() { rec.weighNodes(ctx, c) })
	w := &watcher{schedule: rec.schedule, reader: reader, photos: r.photos != nil, settle: r.Settle}
	w.announce = func(e *epochRecord, seen sighting) {
		r.say.Printf("%s; %d reports answered so far", rec.describe(e, seen), receipts.count())
	}
	watching.Go(func() { w.watchAll(ctx, rec.epochs) })

	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	calls, allSent, flooded := newCallWatch(r.Options, reader), make(chan struct{}), 0
	sender := rehearsal.NewSender(c.Cloudlets, func(d *rehearsal.Delivery) { receipts.note(d); calls.answered(d) })
	if r.CallShare > 0 {
		faults.Go(func() { flooded = r.flood(sending, sender) })
		watching.Go(func() { calls.watch(ctx, allSent, r.timeline.End().Add(r.Settle)) })
	}
	var unanswered []string
	if r.Crowd > 0 {
		watching.Go(func() { rec.asked, unanswered = r.askAtOnce(ctx, reader, rec) })
	} else if r.Ask {
		watching.Go(func() { rec.asked, unanswered = r.askMore(ctx, reader, rec) })
	}
	sent, err := r.replay(sending, sender, calls)
	if err != nil {
		abort(err)
	}
	faults.Wait()
	defer time.AfterFunc(drainTimeout, stopSending).Stop()
	sender.Wait()
	close(allSent)
	watching.Wait()

	rec.previews, rec.failures, rec.calls = w.previews, append(w.failures, unanswered...), calls.calls
	return errors.Join(context.Cause(ctx), receipts.finish(rec, sent+flooded))
}

// failLeaders takes out the leading hub at each failover, for half an epoch unless it is lost.
func (r *run) failLeaders(ctx context.Context, rig *rehearsal.Rig, reader *rehearsal.Reader, rec *record) error {
	for _, epoch := range rec.failovers {
		from := rec.end(epoch).Add(r.FailAt)
		hub, err := rig.FailLeader(ctx, reader, r.FailLeader, from, from.Add(r.Epoch/2))
		if err != nil {
			return err
		}
		if r.FailLeader == rehearsal.Replace {
			next := from.Add(time.Duration(max(r.FailEvery, 1)) * r.Epoch)
			if err := rec.timeReplacement(ctx, hub, next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) replay(ctx context.Context, sender *rehearsal.Sender, calls *callWatch) (sent int, err error) {
	err = r.timeline.Replay(ctx, rehearsal.File(r.reportsFile), func(line workload.Line, due time.Time) {
		sent++
		d := newDelivery(line, sent, due)
		if calls.choose(d, sent); r.photos != nil {
			d.Photos = r.photos.Pick(line.PhotoCount, r.PhotoShare)
		}
		sender.Send(ctx, d)
	})
	return sent, err
}

// newDelivery gives a report without an ID one, for retries. Its number must be unique at its cloudlet.
func newDelivery(line workload.Line, number int, due time.Time) *rehearsal.Delivery {
	if line.ID == "" {
		line.ID = "crest-bench-" + strconv.Itoa(number)
	}
	return &rehearsal.Delivery{Producer: line.Producer, Report: line.Report, Due: due}
}

// describe gives a line of progress.
func (r *record) describe(e *epochRecord, seen sighting) string {
	index := int(e.Number - r.epochs[0].Number)
	note := ""
	if index < r.warmup {
		note = " (warm-up)"
	}
	lacking := ""
	if ids := r.uncovered(seen); len(ids) > 0 {
		lacking = fmt.Sprintf(", lacking %d healthy", len(ids))
	}
	return fmt.Sprintf("epoch %d/%d%s: revision %d after %.2f s, %d of %d cloudlets%s, %d events",
		index+1, len(r.epochs), note, seen.Revision, seen.At.Sub(r.end(e.Number)).Seconds(),
		len(seen.Producers), len(r.fleet.Producers), lacking, len(seen.Events))
}

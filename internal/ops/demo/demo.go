// Package demo shows crest at work on one machine: a hub and a dozen cloudlets
// as separate processes, behind slow emulated links, in a generated hurricane.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

const (
	seed           = 1
	cloudlets      = 12
	parishes       = 4
	reportsPerHour = 18_000
	// The storm is replayed in laps, each epoch holding five minutes of it.
	stormEpoch = 5 * time.Minute
	lapEpochs  = 24

	// In each lap, one parish's links are cut from the middle of one epoch to
	// the middle of a later one.
	cutInEpoch, healInEpoch = 3, 5

	// firstPhotoShare of the reports with photos carry them in the first lap. The
	// share falls with each lap, so that a demo left running stays small on disk.
	firstPhotoShare = 0.6
	photoPool       = 512

	// leadIn lets the cloudlets dial before the first epoch ends.
	leadIn = 3 * time.Second
)

// Options describe a demo.
type Options struct {
	// Program is the absolute path of the crest binary.
	Program string
	Epoch   time.Duration
	// NoParishes leaves the districts out, as epochs under about 6 s need.
	NoParishes bool
}

// Run runs the demo until ctx ends, which is not an error, and removes its
// files. If a node dies, it stops and keeps them, for the logs.
func Run(ctx context.Context, o Options, out io.Writer) error {
	options := generate.Daily()
	options.Seed, options.Cloudlets, options.ReportsPerHour = seed, cloudlets, reportsPerHour
	options.Epoch, options.Duration = stormEpoch, lapEpochs*stormEpoch
	if !o.NoParishes {
		options.Districts = parishes
	}
	storm, err := generate.New(options)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "crest-demo-")
	if err != nil {
		return err
	}
	d := &demo{Options: o, storm: storm, origin: options.Start, say: log.New(out, "", 0)}
	c, err := d.init(dir)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	if err := d.run(ctx, c); ctx.Err() == nil {
		return fmt.Errorf("%w; the demo's files are kept in %s", err, dir)
	}
	d.say.Print("\nStopped.")
	return os.RemoveAll(dir)
}

type demo struct {
	Options
	storm    *generate.Workload
	origin   time.Time
	parishes []parish
	say      *log.Logger
}

func (d *demo) run(ctx context.Context, c *cluster.Cluster) error {
	link := d.storm.Fleet.Producers[0]
	d.say.Printf("A fictional hurricane: %d cloudlets take citizens' reports, and reach one hub over slow links\n"+
		"with a %.0f ms round trip and %.0f%% loss. Each %s epoch replays %.0f minutes of it. Ctrl-C stops the demo.",
		cloudlets, link.RTTMs, 100*link.Loss, d.Epoch, stormEpoch.Minutes())

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	rig, err := rehearsal.Start(ctx, c, d.storm.Fleet, rehearsal.Conditions{Seed: seed}, abort)
	if err != nil {
		return err
	}
	defer rig.Stop()
	d.say.Printf("\n%s", c.Addresses())

	// The first epoch may have begun, in which case its reports so far go at once.
	timeline := rehearsal.Timeline{
		Origin: d.origin, WorkloadEpoch: stormEpoch,
		Start: rehearsal.EpochStart(time.Now().Add(leadIn), d.Epoch), Epoch: d.Epoch, Epochs: lapEpochs,
	}
	var background sync.WaitGroup
	background.Go(func() { d.narrate(ctx, rehearsal.NewReader(c), timeline.Start) })
	if d.NoParishes {
		background.Go(func() { d.askForMore(ctx, rehearsal.NewReader(c), timeline.At(2*stormEpoch)) })
	} else {
		background.Go(func() { d.showParish(ctx, c, timeline.At(2*stormEpoch)) })
	}
	abort(d.replay(ctx, c, rig, timeline, &background))
	background.Wait()
	return context.Cause(ctx)
}

func (d *demo) init(dir string) (*cluster.Cluster, error) {
	if err := d.storm.WriteSetting(dir); err != nil {
		return nil, err
	}
	districts := filepath.Join(dir, workload.DistrictsFile)
	if d.NoParishes {
		districts = ""
	} else if err := d.findParishes(districts); err != nil {
		return nil, err
	}
	settings := rules.Default().Settings
	return cluster.Init(cluster.Plan{
		Dir: filepath.Join(dir, "cluster"), Program: d.Program, Hubs: 1, Drill: true,
		Sources: rules.Sources{
			PlacesFile: filepath.Join(dir, workload.PlacesFile), Fleet: d.storm.Fleet, DistrictsFile: districts, DistrictK: rules.DefaultDistrictK,
			Epoch: d.Epoch, Window: fmt.Sprint(settings.Window), K: settings.K,
		},
	})
}

// replay sends the storm, lap after lap, until ctx ends.
func (d *demo) replay(ctx context.Context, c *cluster.Cluster, rig *rehearsal.Rig, timeline rehearsal.Timeline, background *sync.WaitGroup) error {
	sender := rehearsal.NewSender(c.Cloudlets, func(answered *rehearsal.Delivery) {
		// The storm holds no report that a cloudlet should refuse, unless its
		// photos were all that it had.
		if r := answered.Report; answered.Seq == 0 && (r.Text != "" || len(r.Tags) > 0) {
			d.say.Printf("%s refused a report: %s", answered.Producer, answered.Refusal)
		}
	})
	defer sender.Wait()
	var calling sync.WaitGroup
	defer calling.Wait()
	callAt := timeline.At(stormEpoch * 3 / 2)
	calling.Go(func() { d.callForHelp(ctx, sender, rehearsal.NewReader(c), callAt) })
	photos := rehearsal.SyntheticPhotos(photoPool, seed)
	for lap := 0; ; lap++ {
		epochs := timeline
		background.Go(func() { d.cutOff(ctx, rig, lap, epochs) })
		err := timeline.Replay(ctx, d.reports, func(line workload.Line, due time.Time) {
			line.ID = fmt.Sprintf("%d-%s", lap, line.ID)
			sender.Send(ctx, &rehearsal.Delivery{
				Producer: line.Producer, Report: line.Report, Due: due,
				Photos: photos.Pick(line.PhotoCount, firstPhotoShare/float64(lap+1)),
			})
		})
		if err != nil {
			return err
		}
		rig.Forget(time.Now())
		timeline.Start = timeline.End()
	}
}

func (d *demo) reports(fn func(workload.Line) error) error {
	for r := range d.storm.Reports() {
		if err := fn(r.Line); err != nil {
			return err
		}
	}
	return nil
}

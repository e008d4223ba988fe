package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"time"

	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// maxViolationsShown keeps one fault that repeats from burying the figures.
const maxViolationsShown = 20

// Options describe one run. `crest-bench run --help` explains each.
type Options struct {
	Workload string
	Crest    string

	Epoch, WorkloadEpoch time.Duration
	// Epochs is how many are timed, after Warmup. Zero takes all that are left.
	Epochs, Warmup int
	Window         string
	// DistrictK, unless zero, has the workload's districts ranked too.
	K, DistrictK int

	// Hubs is 1 if zero. FailLeader, if set, is what befalls the leading hub
	// FailAt after the end of one timed epoch in FailEvery.
	Hubs, FailEvery int
	FailLeader      string
	FailAt          time.Duration
	// HubRoundTrip, unless zero, puts the hubs at sites so far apart. HubCores, unless zero, is the CPU that each may use.
	HubRoundTrip time.Duration
	HubCores     float64
	// HubLoss is the share of packets that are lost between sites, each way. RealTCP needs kernel.Isolate, and without it TCP is played.
	HubLoss float64
	RealTCP bool

	// Dark is the share of cloudlets that are cut off by whole districts, DarkAt epochs after the start and for DarkFor.
	// Each district stays dark for up to DarkSpread epochs more.
	Dark, DarkAt, DarkFor, DarkSpread float64

	PhotoDir   string
	PhotoShare float64

	// CallShare is the share of reports that are made life-safety calls, beside which one device floods. Ask has a commander ask for more, and Crowd so many at once.
	CallShare float64
	Ask       bool
	Crowd     int

	Burst float64
	Seed  uint64
	// Settle is the longest wait, after an epoch, for its photos, and after the
	// last epoch for late rankings.
	Settle time.Duration
	Keep   bool
}

var leaderFaults = []string{workload.Kill, workload.Pause, rehearsal.Vanish, rehearsal.Replace, rehearsal.Lose}

// hasSites reports whether the hubs' traffic with each other is emulated.
func (o Options) hasSites() bool {
	return o.HubRoundTrip > 0 || o.FailLeader != "" && o.FailLeader != workload.Kill && o.FailLeader != workload.Pause
}

func (o Options) validate() error {
	switch {
	case o.Epoch < time.Second || o.Epoch%time.Millisecond != 0:
		return errors.New("--epoch must be 1s or more, in whole milliseconds")
	case o.WorkloadEpoch < time.Millisecond:
		return errors.New("--workload-epoch must be 1ms or more")
	case o.Epochs < 0 || o.Warmup < 0:
		return errors.New("--epochs and --warmup cannot be negative")
	case !(o.PhotoShare >= 0 && o.PhotoShare <= 1):
		return errors.New("--photo-share must be from 0 to 1")
	case !(o.CallShare >= 0 && o.CallShare <= 1):
		return errors.New("--calls must be from 0 to 1")
	case !(o.Burst >= 1):
		return errors.New("--burst is the mean number of packets lost in a row; give 1 or more")
	case o.FailLeader != "" && (o.Hubs < 3 || !slices.Contains(leaderFaults, o.FailLeader)):
		return fmt.Errorf("--fail-leader takes one of %v, and needs --hubs 3 or more", leaderFaults)
	case o.HubRoundTrip < 0 || !(o.HubCores >= 0):
		return errors.New("--hub-rtt and --hub-cores cannot be negative")
	case !(o.HubLoss >= 0 && o.HubLoss < 1) || o.HubLoss > 0 && o.HubRoundTrip == 0:
		return errors.New("--hub-loss must be from 0 to below 1, and needs --hub-rtt")
	case o.starvesHubs() && o.FailLeader == workload.Pause:
		return errors.New("part of a core is made by pausing the hubs, so give --fail-leader another fault")
	case !(o.Dark >= 0 && o.Dark <= 1 && o.DarkAt >= 0 && o.DarkFor >= 0 && o.DarkSpread >= 0):
		return errors.New("--dark must be from 0 to 1, and --dark-at and --dark-for cannot be negative")
	case o.FailEvery < 0:
		return errors.New("--fail-every cannot be negative")
	case o.Settle <= 0:
		return errors.New("--settle must be above zero")
	}
	return nil
}

// Run runs the benchmark. It writes progress and violations to progress, ends
// by writing name=value lines to out, and fails if there was any violation.
func Run(ctx context.Context, o Options, out, progress io.Writer) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	in, err := readInput(o)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "crest-bench-")
	if err != nil {
		return err
	}
	r := &run{Options: o, input: in, product: newProduct(o, in, dir), say: log.New(progress, "", 0)}
	if err := r.product.init(ctx, o.Hubs); err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	defer func() {
		if failed := err != nil && ctx.Err() == nil; failed || o.Keep {
			r.say.Printf("The cluster, its logs and the acknowledged reports are kept in %s", dir)
		} else {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()

	rec, err := r.observe(ctx)
	if err != nil {
		return err
	}
	r.say.Print("Checking every ranking against crest rank and crest verify.")
	if err := r.product.recompute(ctx, rec); err != nil {
		return err
	}
	return r.conclude(rec, out)
}

func (r *run) conclude(rec *record, out io.Writer) error {
	violations := slices.Concat(rec.violations(), rec.checkCalls(), rec.checkDistricts())
	for _, v := range violations[:min(len(violations), maxViolationsShown)] {
		r.say.Printf("VIOLATION: %s", v)
	}
	for _, line := range rec.slowest() {
		r.say.Print(line)
	}
	if rec.senderBehind() {
		r.say.Print("WARNING: the sender fell behind the workload, so some reports landed in a later epoch. Use a longer --epoch or a larger machine.")
	}
	if rec.refused > 0 {
		r.say.Printf("WARNING: cloudlets refused %d reports. The first: %s", rec.refused, rec.firstRefusal)
	}
	if rec.hasPhotos() {
		r.say.Print("Links are encrypted, so the bytes include photos. Run with --photo-share 0 for the bytes without them.")
	}
	for _, m := range rec.metrics(len(violations)) {
		if _, err := fmt.Fprintf(out, "%s=%s\n", m.name, m.value); err != nil {
			return err
		}
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d violations, so the figures do not count", len(violations))
	}
	return nil
}

package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/build"
	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// Options describe a hub.
type Options struct {
	Hub   string
	Stage *stage.Stage
	// Network is nil at a lone hub.
	Network *peers.Network
	Epoch   time.Duration
	// Voters gives the hubs that vote, and Works whether this one does its job.
	Voters func() []string
	Works  func() bool
}

// Rollout is one hub's part. It is safe for concurrent use.
type Rollout struct {
	Options
	patches patches
	// fetching admits one fetch at a time.
	fetching sync.Mutex
	// standing is the hub's own with the plan, as last worked out.
	standing atomic.Pointer[standingWith]
	// heard has the last word of each other hub that answers.
	heard sync.Map
	// lead is nil while the hub does not lead.
	lead atomic.Pointer[Lead]

	mu   sync.Mutex
	plan Plan
}

type standingWith struct {
	serial int64
	release.Standing
}

// New takes up the plan that the hub had, and answers the other hubs.
func New(o Options) *Rollout {
	r := &Rollout{Options: o}
	r.standing.Store(&standingWith{})
	var saved Plan
	data, _ := os.ReadFile(r.planPath()) // The other hubs have it too.
	if err := json.Unmarshal(data, &saved); err == nil {
		if saved.manifest, err = o.Stage.Trust.Open(saved.Release); err == nil {
			r.plan = saved
		}
	}
	if o.Network != nil {
		r.servePeers()
	}
	return r
}

func (r *Rollout) planPath() string { return filepath.Join(r.Stage.Files.Dir, "plan") }

func (r *Rollout) current() Plan {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.plan
}

// adopt keeps a plan that follows the hub's own.
func (r *Rollout) adopt(p Plan) (err error) {
	if p.manifest, err = r.Stage.Trust.Open(p.Release); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.adoptLocked(p)
}

// beginSwitch switches to a release once a majority has pledged itself to that.
func (r *Rollout) beginSwitch(ctx context.Context, serial int64) error {
	if err := r.changeStaging(serial, func(p *Plan) { p.Pledged = true }); err != nil {
		return err
	}
	pledged := slices.DeleteFunc(r.canvass(ctx), func(w word) bool { return w.Plan.manifest.Serial != serial || !w.Plan.isPledged() })
	if !r.isMajority(pledged) {
		return nil
	}
	return r.changeStaging(serial, func(p *Plan) { p.Phase = Switching })
}

// changeStaging does nothing unless that release is still staging.
func (r *Rollout) changeStaging(serial int64, change func(*Plan)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.plan
	if p.manifest.Serial != serial || !p.isStaging() {
		return nil
	}
	change(&p)
	return r.adoptLocked(p)
}

func (r *Rollout) adoptLocked(p Plan) error {
	if !p.follows(r.plan) {
		return nil
	}
	hadPledged := r.plan.Pledged && r.plan.manifest.Serial == p.manifest.Serial
	p.Pledged = hadPledged || p.isPledged()
	data, err := json.Marshal(p)
	if err == nil {
		err = cmp.Or(durable.MakeDir(r.Stage.Files.Dir), durable.WriteFile(r.planPath(), data))
	}
	if err != nil {
		return err
	}
	slog.Info("an upgrade moves on", "release", p.manifest.Name, "phase", p.Phase, "by", p.By)
	if p.manifest.Serial != r.plan.manifest.Serial {
		r.Stage.Sweep(slices.Concat(programsOf(p.manifest), p.Bases, programsOf(r.inForce().manifest))...)
	}
	r.plan = p
	return nil
}

func programsOf(m release.Manifest) []sealed.File {
	return slices.SortedFunc(maps.Values(m.Programs), func(a, b sealed.File) int { return slices.Compare(a.Hash[:], b.Hash[:]) })
}

// inForce returns the release that the hub runs, as a plan. It is zero for the installed program.
func (r *Rollout) inForce() (p Plan) {
	if signed, serial := r.Stage.InForce(); serial != 0 {
		p.Release = signed
		p.manifest, _ = r.Stage.Trust.Open(signed) // It fails only if the hub's key has been changed since.
	}
	return p
}

// Refusal is the error for a request that is wrong in itself.
type Refusal struct{ error }

// Store keeps a program that an operator sends.
func (r *Rollout) Store(content io.Reader) (sealed.File, error) {
	return r.Stage.Write(sealed.File{}, func(w io.Writer) error { _, err := io.Copy(w, content); return err })
}

// Begin starts an upgrade to a release whose programs, and bases, have been stored at this hub. It ends any other that is still staging.
func (r *Rollout) Begin(p Plan) (err error) {
	if p.manifest, err = r.Stage.Trust.Open(p.Release); err != nil {
		return Refusal{fmt.Errorf("hub %s refuses the release: %w", r.Hub, err)}
	}
	was := r.current()
	if p.manifest.Serial < was.manifest.Serial {
		return Refusal{errors.New("the hubs have a later release; sign this one again")}
	}
	if slices.ContainsFunc(slices.Concat(programsOf(p.manifest), p.Bases), func(f sealed.File) bool { return !r.Stage.Files.Has(f) }) {
		return Refusal{errors.New("this hub has not been sent every program of the release")}
	}
	standing, _ := r.Stage.Standing(p.Release)
	if standing.State == release.Refused {
		return Refusal{fmt.Errorf("hub %s refuses the release: %s", r.Hub, standing.Why)}
	}
	var bases []sealed.File
	for _, f := range slices.Concat(p.Bases, []sealed.File{standing.Program}, programsOf(r.inForce().manifest), was.Bases) {
		if !slices.Contains(bases, f) && len(bases) < mostBases {
			bases = append(bases, f)
		}
	}
	p.Bases, p.Phase = bases, Staging
	return r.adopt(p)
}

// ErrUnconfirmed means that too few hubs have heard of a cancellation for it to be sure.
var ErrUnconfirmed = errors.New("too few hubs have heard of the cancellation in time, so the fleet may still switch; start the other hubs, and cancel again")

// Move takes the upgrade that is staging to Hurrying or Cancelled. After a cancellation without error, no leader switches.
func (r *Rollout) Move(ctx context.Context, to Phase, by string, at time.Time) error {
	p := r.current()
	if !p.isStaging() && p.Phase != to {
		return Refusal{errors.New("no upgrade is waiting. To go back, upgrade to the earlier program")}
	}
	p.Phase, p.By, p.At = to, by, at
	if err := r.adopt(p); err != nil || to != Cancelled {
		return err
	}
	agreeing := slices.DeleteFunc(r.canvass(ctx), func(w word) bool { return p.follows(w.Plan) })
	if r.current().follows(p) {
		return Refusal{errors.New("the hubs have moved on meanwhile; see `crest upgrade --status`")}
	}
	allKnow := r.countVoters(agreeing) == len(r.Voters())
	if unpledged := slices.DeleteFunc(agreeing, func(w word) bool { return w.Plan.Pledged }); !allKnow && !r.isMajority(unpledged) {
		return ErrUnconfirmed
	}
	return nil
}

func (r *Rollout) isMajority(words []word) bool { return 2*r.countVoters(words) > len(r.Voters()) }

func (r *Rollout) countVoters(words []word) int {
	voters, count := r.Voters(), 0
	for _, w := range words {
		if slices.Contains(voters, w.Hub) {
			count++
		}
	}
	return count
}

func (r *Rollout) word() word {
	w := word{Hub: r.Hub, Version: build.Version(), Plan: r.current(), Displaced: r.Stage.Displaced(), Proven: r.Stage.Proven()}
	if w.Standing.State = release.Lacking; r.standing.Load().serial == w.Plan.manifest.Serial {
		w.Standing = r.standing.Load().Standing
	}
	return w
}

// words returns those of the other hubs that answer.
func (r *Rollout) words() (all []word) {
	for _, w := range r.heard.Range {
		all = append(all, w.(word))
	}
	return all
}

// Run returns once ctx ends, or with an error for the stage.
func (r *Rollout) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if r.Network != nil {
		group.Go(func() error { r.Network.ForEach(ctx, r.keepInTouch); return nil })
	}
	group.Go(func() error { r.gather(ctx); return nil })
	group.Go(func() error { return r.follow(ctx) })
	period := release.TrialPeriod(r.Epoch)
	group.Go(func() error {
		return r.Stage.Prove(ctx, period, period+trialSlack, func() (bool, error) {
			// A new hub may take long to catch up, through no fault of a release that the others run.
			_, serial := r.Stage.InForce()
			return r.Works() || r.provenElsewhere().manifest.Serial == serial, nil
		})
	})
	return group.Wait()
}

const (
	// trialSlack is how long after its trial period a release may still be getting to work.
	trialSlack = 2 * time.Minute
	// retryEpochs is how long a hub runs before it tries a release again that has failed here, and works elsewhere.
	retryEpochs = 12
	// Hubs look on the same multiples of followGap, so they still switch together.
	followGap = 250 * time.Millisecond
)

// provenElsewhere returns the latest release that another hub has proved.
func (r *Rollout) provenElsewhere() (latest Plan) {
	for _, w := range r.words() {
		if w.proven.Serial > latest.manifest.Serial {
			latest = Plan{Release: w.Proven, manifest: w.proven}
		}
	}
	return latest
}

// due returns the release that the hub should be running and is not, which is zero if there is none.
func (r *Rollout) due() (_ Plan, worksElsewhere bool) {
	_, floor := r.Stage.InForce()
	floor = max(floor, r.Stage.Displaced())
	plan, proven := r.current(), r.provenElsewhere()
	isDisplaced := slices.ContainsFunc(r.words(), func(w word) bool { return w.Displaced >= plan.manifest.Serial })
	switch {
	case proven.manifest.Serial > floor:
		return proven, true
	case plan.Phase == Switching && plan.manifest.Serial > floor && !isDisplaced:
		return plan, false
	}
	return Plan{}, false
}

// follow ends the hub once it has a release that is due.
func (r *Rollout) follow(ctx context.Context) error {
	for began, gap := time.Now(), followGap; sleep.Tick(ctx, gap); {
		due, worksElsewhere := r.due()
		if gap = r.gapWhilePending(followGap); due.manifest.Serial == 0 {
			continue
		}
		standing, _ := r.Stage.Standing(due.Release)
		mayRetry := standing.State == release.Failed && worksElsewhere && time.Since(began) > retryEpochs*r.Epoch
		if gap = time.Second; standing.State == release.Staged || mayRetry {
			r.tellAll(ctx)
			if err := r.Stage.Switch(due.Release); err != nil {
				return err
			}
		}
	}
	return nil
}

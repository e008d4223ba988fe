package rollout

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/upgrade/release"
)

// The calls between hubs that belong to the base protocol.
const (
	exchange    peers.Method[word, word]             = "/upgrade"
	programPart peers.Method[sealed.Part, peers.Raw] = "/upgrade-part"
)

// touchGap is how often hubs exchange their words, and look for programs that they lack.
// While no upgrade is under way, a hub repeats an unchanged word only every idleTouchGap.
const touchGap, idleTouchGap = time.Second, 10 * time.Second

func (r *Rollout) servePeers() {
	exchange.Serve(r.Network, func(theirs word) (word, error) {
		theirs = r.hear(theirs)
		if _, isInTouch := r.heard.Load(theirs.Hub); isInTouch {
			r.heard.Store(theirs.Hub, theirs)
		}
		return r.word(), nil
	})
	programPart.Serve(r.Network, func(p sealed.Part) (peers.Raw, error) { return p.Read(r.Stage.Files.FS, r.Stage.Files.Path(p.File)) })
}

// hear returns another hub's word, with its signatures checked.
func (r *Rollout) hear(w word) word {
	if len(w.Plan.Release.Text) > 0 {
		_ = r.adopt(w.Plan) // A hub without the plan is listed as lacking it.
		w.Plan.manifest, _ = r.Stage.Trust.Open(w.Plan.Release)
	}
	if m, err := r.Stage.Trust.Open(w.Proven); err == nil {
		w.proven = m
	}
	return w
}

func (r *Rollout) keepInTouch(ctx context.Context, hub string) {
	defer r.heard.Delete(hub)
	var told word
	for ok, toldAt := true, (time.Time{}); ok; ok = sleep.Tick(ctx, touchGap) {
		own := r.word()
		if time.Since(toldAt) < idleTouchGap && !r.isPending() && reflect.DeepEqual(own, told) {
			continue
		}
		if theirs, err := exchange.Call(ctx, r.Network, hub, own); err == nil {
			told, toldAt = own, time.Now()
			r.heard.Store(hub, r.hear(theirs))
		} else {
			r.heard.Delete(hub)
		}
	}
}

// canvass exchanges words with the hubs in touch. It returns those that answer now, and this hub's own after that.
func (r *Rollout) canvass(ctx context.Context) []word {
	answers := r.words()
	var asking sync.WaitGroup
	for i, w := range answers {
		answers[i] = word{}
		asking.Go(func() {
			if theirs, err := exchange.Call(ctx, r.Network, w.Hub, r.word()); err == nil {
				answers[i] = r.hear(theirs)
			}
		})
	}
	asking.Wait()
	return append(slices.DeleteFunc(answers, func(w word) bool { return w.Hub == "" }), r.word())
}

// tellAll has the other hubs switch at the same moment. One that misses this hears later.
func (r *Rollout) tellAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, touchGap)
	defer cancel()
	r.canvass(ctx)
}

// gather fetches the programs that this hub or its cloudlets may need, and keeps its standing up to date.
func (r *Rollout) gather(ctx context.Context) {
	for ok := true; ok; ok = sleep.Tick(ctx, r.gapWhilePending(touchGap/4)) {
		plan := r.current()
		due, _ := r.due()
		wanted := slices.Concat(programsOf(due.manifest), programsOf(r.inForce().manifest))
		if plan.Phase != "" && plan.Phase != Cancelled {
			wanted = slices.Concat(wanted, programsOf(plan.manifest), plan.Bases)
			r.weigh(plan)
		}
		for _, f := range wanted {
			if !r.Stage.Files.Has(f) && r.fetch(ctx, f) {
				break
			}
		}
	}
}

// gapWhilePending returns short while an upgrade is under way, and else touchGap.
func (r *Rollout) gapWhilePending(short time.Duration) time.Duration {
	if r.isPending() {
		return short
	}
	return touchGap
}

func (r *Rollout) isPending() bool {
	plan := r.current()
	_, inForce := r.Stage.InForce()
	return plan.Phase != "" && plan.Phase != Cancelled && plan.manifest.Serial != inForce
}

// weigh counts a release as staged only with the programs of every platform, since this hub may have to hand them out.
func (r *Rollout) weigh(plan Plan) {
	if was := r.standing.Load(); was.serial == plan.manifest.Serial && was.State == release.Refused {
		return
	}
	standing, _ := r.Stage.Standing(plan.Release)
	if standing.State == release.Staged && slices.ContainsFunc(programsOf(plan.manifest), func(f sealed.File) bool { return !r.Stage.Files.Has(f) }) {
		standing.State = release.Lacking
	}
	r.standing.Store(&standingWith{plan.manifest.Serial, standing})
}

// fetch reports whether the hub has a program, once it has tried to get it from itself, or from any hub that has it.
func (r *Rollout) fetch(ctx context.Context, f sealed.File) bool {
	r.fetching.Lock()
	defer r.fetching.Unlock()
	if r.Stage.Files.Has(f) {
		return true
	}
	if r.Stage.IsOwn(f) {
		err := r.Stage.KeepOwn()
		if err != nil {
			slog.Warn("cannot keep a copy of this program, to make patches from", "error", err)
			sleep.For(ctx, time.Minute)
		}
		return err == nil
	}
	return slices.ContainsFunc(r.words(), func(w word) bool {
		from := sealed.NewSource(func(ctx context.Context, p sealed.Part) ([]byte, error) {
			return programPart.Await(ctx, r.Network, w.Hub, p)
		})
		from.Turn = r.Network.Spare.Turn
		return r.Stage.Files.Pull(ctx, f, from) == nil
	})
}

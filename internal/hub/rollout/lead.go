package rollout

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/health"
	"crest/internal/model/lifeline"
	"crest/internal/upgrade/release"
)

const (
	// A patch takes one part in budgetShare of a link's budget. It waits while half of that budget is spent, or that part of a daily cap.
	// It also travels in the lowest lane. So the rankings, calls and requests for photos keep their room.
	budgetShare = 3
	// chunkBytes fill a packet.
	chunkBytes = 1100
)

// Fleet is what the leading hub knows of its cloudlets.
type Fleet struct {
	// Release gives the serial that a cloudlet has said it runs on its newest link, if it has spoken.
	Release func(cloudlet string) (serial int64, heard bool)
	// Version gives the name of the program that it runs.
	Version func(cloudlet string) string
	Usage   func(cloudlet string) link.Usage
	// MaySwitch is true while the hubs can restart and miss no ranking.
	MaySwitch func() bool
}

// Lead is the leading hub's part, for one term.
type Lead struct {
	*Rollout
	Fleet
	// lines holds each cloudlet's newest *line.
	lines sync.Map
}

// line is one link.
type line struct {
	conn  *link.Conn
	asker *dispatch.Asker
	// sent and size are of the patch that is on its way.
	sent, size atomic.Int64
	busy       atomic.Bool
	// last is how the last errand ended.
	last atomic.Pointer[outcome]
}

// errand is a release to stage, and perhaps to run.
type errand struct {
	serial int64
	run    bool
}

type outcome struct {
	errand
	release.Standing
	at time.Time
}

func (l *line) isUp() bool { return l.conn.Err() == nil && l.conn.Proven() }

// NewLead returns a Lead that has no link yet.
func (r *Rollout) NewLead(f Fleet) *Lead { return &Lead{Rollout: r, Fleet: f} }

// Meet takes a cloudlet's new link.
func (l *Lead) Meet(conn *link.Conn, asker *dispatch.Asker) {
	line := &line{conn: conn, asker: asker}
	line.last.Store(&outcome{})
	l.lines.Store(conn.Peer(), line)
}

// Run hands out releases and starts the switch, until ctx ends.
func (l *Lead) Run(ctx context.Context) {
	l.lead.Store(l)
	defer l.lead.Store(nil)
	// By then every cloudlet in reach has called.
	gathered := time.Now().Add(min(l.Epoch+4*time.Second, time.Minute))
	for sleep.Tick(ctx, min(l.Epoch/8, time.Second)) {
		plan := l.current()
		if _, serial := l.Stage.InForce(); serial == 0 && !plan.isStaging() {
			continue
		}
		allHaveIt := l.supply(ctx, plan, l.inForce()) && time.Now().After(gathered)
		if (allHaveIt && plan.Phase == Staging || plan.Phase == Hurrying) && l.hubsHave(plan) && l.MaySwitch() {
			if err := l.beginSwitch(ctx, plan.manifest.Serial); err != nil {
				slog.Warn("cannot begin the switch to a release", "error", err)
			}
		}
	}
}

// hubsHave reports whether a majority of the hubs answer, and all that answer have staged a release.
func (l *Lead) hubsHave(plan Plan) bool {
	voters, words := l.Voters(), append(l.words(), l.word())
	return l.isMajority(words) && !slices.ContainsFunc(words, func(w word) bool {
		return slices.Contains(voters, w.Hub) && (w.Plan.manifest.Serial != plan.manifest.Serial || w.Standing.State != release.Staged)
	})
}

// supply starts the errands that are due, and reports whether every cloudlet with a link has the plan's release.
func (l *Lead) supply(ctx context.Context, plan, inForce Plan) (allHaveIt bool) {
	allHaveIt = true
	for id, value := range l.lines.Range {
		line := value.(*line)
		if !line.isUp() {
			continue
		}
		runs, heard := l.Release(id.(string))
		last, wanted, e := line.last.Load(), plan, errand{serial: plan.manifest.Serial}
		allHaveIt = allHaveIt && last.serial == e.serial && last.State == release.Staged
		// One that is behind takes the next release straight away, unless it cannot be ranked meanwhile.
		if runs < inForce.manifest.Serial && (!plan.isStaging() || line.conn.Foreign() && last.mayYetRun(inForce)) {
			wanted, e = inForce, errand{inForce.manifest.Serial, true}
		} else if !plan.isStaging() {
			continue
		}
		if heard && last.allows(e, l.Epoch) && line.busy.CompareAndSwap(false, true) {
			go l.attend(ctx, line, wanted, e)
		}
	}
	return allHaveIt
}

// mayYetRun is false once a cloudlet has turned a release down, or has been offered a later one.
func (o *outcome) mayYetRun(p Plan) bool {
	return o.serial < p.manifest.Serial || o.serial == p.manifest.Serial && o.State != release.Refused && o.State != release.Failed
}

// allows reports whether an errand is worth its bytes after this outcome.
func (o *outcome) allows(e errand, epoch time.Duration) bool {
	switch {
	case o.errand != e:
		return true
	case o.State == release.Lacking:
		return time.Since(o.at) > min(epoch, time.Minute)
	case o.State == release.Staged && !e.run:
		return false
	}
	return time.Since(o.at) > retryEpochs*epoch
}

func (l *Lead) attend(ctx context.Context, line *line, wanted Plan, e errand) {
	defer line.busy.Store(false)
	offer := release.Offer{Release: wanted.Release, Run: e.run}
	standing, err := lifeline.Ask[release.Standing](ctx, line.asker, dispatch.Offer, offer)
	if err == nil && standing.State == release.Lacking {
		standing, err = l.send(ctx, line, offer, wanted.manifest.Programs[standing.Platform], standing)
	}
	if err != nil {
		standing = release.Standing{State: release.Lacking, Why: err.Error()}
	}
	const longest = 400
	standing.State, standing.Why = release.State(health.Printable(string(standing.State), longest)), health.Printable(standing.Why, longest)
	line.last.Store(&outcome{e, standing, time.Now()})
}

func (l *Lead) send(ctx context.Context, line *line, offer release.Offer, program sealed.File, has release.Standing) (release.Standing, error) {
	made, err := l.patchTo(ctx, program, has.Program, has.Relocates)
	if err != nil {
		return release.Standing{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var streaming sync.WaitGroup
	defer streaming.Wait()
	defer cancel()
	streaming.Go(func() {
		stream, err := line.conn.AcceptBulk(ctx)
		if err == nil && l.stream(ctx, line, stream, made, offer) != nil {
			stream.Abort() // The cloudlet's answer tells of it.
		}
	})
	offer.Patch = &made
	standing, err := lifeline.Ask[release.Standing](ctx, line.asker, dispatch.Offer, offer)
	if err != nil && line.sent.Load() == made.Size {
		_, _ = l.readSound(made) // That drops the patch, if it was damaged here.
	}
	return standing, err
}

func (l *Lead) stream(ctx context.Context, line *line, stream *link.Bulk, made sealed.File, offer release.Offer) error {
	defer context.AfterFunc(ctx, stream.Abort)()
	has, err := binary.ReadUvarint(bufio.NewReaderSize(stream, binary.MaxVarintLen64))
	file, failure := l.Stage.Files.Open(made)
	if failure != nil {
		return failure
	}
	defer file.Close()
	line.size.Store(made.Size)
	line.sent.Store(int64(min(has, uint64(made.Size))))
	perEpoch := float64(l.Usage(line.conn.Peer()).BudgetBytes) / budgetShare
	pace := rate.NewLimiter(rate.Limit(perEpoch/l.Epoch.Seconds()), max(int(perEpoch/16), chunkBytes))
	for err == nil && line.sent.Load() < made.Size && l.isWanted(offer.Release) {
		if u := l.Usage(line.conn.Peer()); 2*u.SentEpoch > u.BudgetBytes || u.DailyBytes > 0 && budgetShare*u.SentDay > u.DailyBytes {
			sleep.For(ctx, min(l.Epoch/16, time.Second))
			err = ctx.Err()
		} else if err = pace.WaitN(ctx, pace.Burst()); err == nil {
			var n int64
			n, err = io.Copy(stream, io.NewSectionReader(file, line.sent.Load(), min(int64(pace.Burst()), made.Size-line.sent.Load())))
			line.sent.Add(n)
			if n == 0 {
				err = cmp.Or(err, io.ErrUnexpectedEOF)
			}
		}
	}
	if err == nil && line.sent.Load() < made.Size {
		return context.Canceled
	}
	return err
}

// isWanted is false for a release that has been cancelled or replaced.
func (r *Rollout) isWanted(s release.Signed) bool {
	plan := r.current()
	inForce, _ := r.Stage.InForce()
	return slices.Equal(s.Signature, inForce.Signature) || slices.Equal(s.Signature, plan.Release.Signature) && plan.Phase != Cancelled
}

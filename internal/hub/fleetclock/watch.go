package fleetclock

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
)

const (
	watchGap = 250 * time.Millisecond
	// jumpCheck is how often the wall clock is looked at, since nothing announces a jump.
	jumpCheck = time.Second
	// anchorFile, beside the witness, carries the fleet's clock over a restart within one boot.
	anchorFile = "clock"
	anchorGap  = 10 * time.Second
	// longestSlowing is the largest correction backward. It takes six weeks to make up.
	longestSlowing = time.Hour
)

// anchor is a reading that holds for as long as the machine is not booted again.
type anchor struct {
	Boot string `json:"boot"`
	reading
	Sum uint32 `json:"sum"`
}

// newAnchor gives it a checksum, since every hub follows a clock that is ahead.
func newAnchor(boot string, r reading) anchor {
	return anchor{boot, r, crc32.ChecksumIEEE(fmt.Append(nil, r.Time.UnixNano(), int64(r.Uptime)))}
}

func (a anchor) holds(boot string, uptime time.Duration) bool {
	return a.Boot == boot && a.Uptime <= uptime && a.Sum == newAnchor(boot, a.reading).Sum
}

func readAnchor(path, boot string, uptime time.Duration) (a anchor, holds bool) {
	data, err := os.ReadFile(path)
	holds = err == nil && json.Unmarshal(data, &a) == nil && a.holds(boot, uptime)
	return a, holds
}

// CheckAgainstAnchor returns an error if a stopped hub's wall clock has jumped since it last noted the fleet's.
func CheckAgainstAnchor(dir, boot string, wall time.Time, uptime time.Duration) error {
	path := filepath.Join(dir, anchorFile)
	last, holds := readAnchor(path, boot, uptime)
	off := wall.Sub(last.by(uptime))
	if !holds || off.Abs() <= 2*maxDrift+(uptime-last.Uptime)/slewDivisor {
		return nil
	}
	return fmt.Errorf("the wall clock is %v off the fleet's, which would follow it for good; set it first, or delete %s if it is right", off.Round(time.Second), path)
}

// Watch reports jumps of the wall clock, carries out accepted corrections,
// and keeps the anchor.
type Watch struct {
	clock      *Clock
	ledger     *ledger.Ledger
	path, boot string
	jumps      atomic.Int64
}

// NewWatch resumes the clock, so that a crash does not make the hub follow a jump after all.
func NewWatch(c *Clock, hubLedger *ledger.Ledger, dir, boot string) *Watch {
	w := &Watch{clock: c, ledger: hubLedger, path: filepath.Join(dir, anchorFile), boot: boot}
	if last, holds := readAnchor(w.path, boot, c.uptime()); holds {
		c.resume(last.reading)
	}
	return w
}

// Run watches until ctx ends.
func (w *Watch) Run(ctx context.Context) error {
	saving := rate.Sometimes{Interval: anchorGap}
	var was time.Duration
	for {
		changed := w.ledger.Changed()
		w.followLedger()
		if now := w.clock.compare(); now.settled {
			saving.Do(func() { w.save(now.reading) })
			switch off := now.own.Abs() > maxDrift; {
			case off && (was.Abs() <= maxDrift || (now.own-was).Abs() > maxDrift && !now.slowing):
				w.jumps.Add(1)
				slog.Warn(now.warning(), "skew", now.own.Round(time.Millisecond))
				was = now.own
			case now.own.Abs() < maxDrift/2 && was != 0:
				slog.Info("the wall clock agrees with the fleet's again")
				was = 0
			}
		}
		if !sleep.TickOr(ctx, jumpCheck, changed) {
			return nil
		}
	}
}

func (w *Watch) followLedger() {
	if c := w.ledger.ClockCorrection(); c != nil {
		w.clock.correct(c.At, c.To)
	}
}

// save does not sync, since a power cut ends the boot.
func (w *Watch) save(r reading) {
	data, _ := json.Marshal(newAnchor(w.boot, r)) // a torn file is passed over
	err := os.WriteFile(w.path+".new", data, 0o600)
	if err == nil {
		err = os.Rename(w.path+".new", w.path)
	}
	if err != nil {
		slog.Warn("cannot note the fleet's clock, so a restart would take the time from the wall clock", "error", err)
	}
}

// State says how the wall clock stands to the fleet's.
func (w *Watch) State() api.ClockState {
	return api.ClockState{Jumps: int(w.jumps.Load()), Warning: w.clock.compare().warning()}
}

// warning says what to do about a wall clock that is being ignored, or is empty.
func (c comparison) warning() string {
	if !c.settled || c.own.Abs() <= maxDrift {
		return ""
	}
	gap := fmt.Sprintf("this hub's wall clock is %v ahead of the fleet's", c.own.Round(time.Second))
	if c.own < 0 {
		gap = fmt.Sprintf("this hub's wall clock is %v behind the fleet's", -c.own.Round(time.Second))
	}
	switch {
	case c.slowing && c.own < 0:
		return gap + ", which runs slow until they meet"
	case c.known && c.agreed.Abs() > maxDrift:
		return gap + ", and the jump is ignored; set the wall clock, or run `crest accept-clock` if it is right"
	}
	return gap + ", and the jump is ignored; set the wall clock"
}

// accept has the fleet's clock take the time of most hubs' wall clocks, and returns the difference.
func (w *Watch) accept(act access.Act) (time.Duration, error) {
	now := w.clock.compare()
	switch {
	case !now.known:
		return 0, fmt.Errorf("%w: their wall clocks are needed", ledger.ErrUnavailable)
	case now.agreed.Abs() <= maxDrift:
		return 0, nil
	case now.agreed < -longestSlowing:
		return 0, &ledger.Refusal{Reason: fmt.Sprintf("the wall clock is %v behind the fleet's, which never goes back and makes up at most %v; "+
			"rankings stay exact, but only a new cluster can bear earlier times", -now.agreed.Round(time.Second), longestSlowing)}
	}
	act.At = now.Time.UTC()
	if err := w.ledger.CorrectClock(ledger.ClockCorrection{Act: act, To: act.At.Add(now.agreed)}); err != nil {
		return 0, err
	}
	w.followLedger()
	w.save(w.clock.compare().reading)
	slog.Warn("a correction of the clock was accepted", "by", act.By, "step", now.agreed.Round(time.Millisecond))
	return now.agreed, nil
}

// ErrStepped ends the links. Cloudlets read the clock seldom, but first thing on a new link.
var ErrStepped = errors.New("the fleet's clock has stepped forward")

// relinkTime is how long cloudlets that are in reach take to link again, and read the clock.
const relinkTime = 3 * time.Second

// AwaitStep returns ErrStepped, or nil when ctx ends.
func (c *Clock) AwaitStep(ctx context.Context) error {
	for was := c.compare().reading; sleep.TickOr(ctx, 0, c.raised); {
		now := c.compare().reading
		if now.Time.Sub(was.by(now.Uptime)) > maxDrift {
			return ErrStepped
		}
		was = now
	}
	return nil
}

// Accept is accept, and returns once the cloudlets date their reports by the new time.
func (w *Watch) Accept(act access.Act) (time.Duration, error) {
	step, err := w.accept(act)
	if step > 0 {
		time.Sleep(relinkTime)
	}
	return step, err
}

package cloudlet

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/rounds"
	"crest/internal/step/tally"
)

// A link aside has an uplink of its own, which reads the log and changes nothing that the hubs' rankings rest on.

// cutOffPoll is how soon a cloudlet notices that it is cut off, or no longer is.
const cutOffPoll = 500 * time.Millisecond

// CutOffAfter is how long a node looks for a leader before it works without one. It outlasts a usual election.
func CutOffAfter(epoch time.Duration) time.Duration {
	return min(max(epoch/3, 3*time.Second), 30*time.Second)
}

// CutOff reports whether the cloudlet has long found no leader.
func (s *Site) CutOff() bool {
	return s.health.dialer.Searching() >= CutOffAfter(s.health.rules.Load().Settings.Epoch())
}

// seekStandIn offers the cloudlet's reports to a hub in a minority, or to its mesh's post, whenever it is cut off.
func (s *Site) seekStandIn(ctx context.Context) {
	for sleep.For(ctx, max(s.CutOffIn(), cutOffPoll)) {
		if !s.CutOff() {
			continue
		}
		o := link.CloudletOptions{Beside: s.health.dialer, Uplink: s.Config.Uplink}
		if addresses, keys := s.health.dialer.Hubs(); len(keys) > 1 { // A lone hub is never in a minority.
			o.Hubs, o.HubKeys = addresses, keys
		}
		if post := s.Config.Post; post != nil && post.Address != "" {
			o.Hubs, o.HubKeys = append(o.Hubs, post.Address), append(o.HubKeys, post.PublicKey)
		}
		if len(o.Hubs) == 0 {
			continue
		}
		whileCutOff, stop := context.WithCancel(ctx)
		go func() {
			for sleep.For(whileCutOff, cutOffPoll) && s.health.dialer.Searching() > 0 {
			}
			stop()
		}()
		if err := s.linkAside(whileCutOff, "aside", o); err != nil {
			slog.Warn("cannot look for a node that stands in for the leader", "error", err)
			<-whileCutOff.Done()
		}
		stop()
	}
}

// LinkToOwnDesk serves the cloudlet's own desk, at an address of this machine, until ctx ends.
func (s *Site) LinkToOwnDesk(ctx context.Context, address string, self config.Enrolled) error {
	defer s.ownCalls.Store(nil)
	return s.linkAside(ctx, "own", link.CloudletOptions{Hubs: []string{address}, HubKeys: []string{self.PublicKey}, Uplink: self.Uplink})
}

func (s *Site) linkAside(ctx context.Context, name string, o link.CloudletOptions) error {
	cfg, asked := *s.Config, new(deskClock)
	cfg.Dir, cfg.Uplink = filepath.Join(cfg.Dir, LocalDir, name), o.Uplink
	if err := errors.Join(os.RemoveAll(cfg.Dir), os.MkdirAll(cfg.Dir, 0o700)); err != nil {
		return err
	}
	o.Aside, o.KeyFile, o.Dir, o.Epoch, o.OnClock = true, cfg.Key, cfg.Dir, s.health.rules.Load().Settings.Epoch(), asked.set
	dialer, err := link.NewDialer(o)
	if err != nil {
		return err
	}
	whileHolding := func(ctx context.Context) error { s.sendHeldCallsAside(ctx, dialer, o); return nil }
	return errors.Join(whileNumbering(ctx, s.Log, whileHolding, func(ctx context.Context, outdated <-chan struct{}) error {
		for conn, err := dialer.Dial(ctx); err == nil; conn, err = dialer.Dial(ctx) { // It fails only once ctx has ended.
			h := &health{id: cfg.ID, log: s.Log, dialer: dialer, replies: s.health.replies}
			h.forDesk = &logForDesk{Store: s.Log, isInADrill: s.health.rulesForSenders().Settings.Drill, told: make(chan struct{}), ended: conn.Done()}
			h.rules.Store(s.health.rules.Load())
			h.conn.Store(conn)
			responder := rounds.NewResponderAside(cfg.ID, s.frame, heldFiles{s.Config.Dir}.sets(), s.health.words.Load())
			u := newUplink(&cfg, h, responder, outdated)
			responder.SetBook(&tally.Book{})
			s.note(h.alarm.Load(), o)
			u.time = &reckonedTime{desk: asked, log: s.Log.Reckon(asked.now())}
			u.censuses = map[entries.Digest]*tally.Census{}
			slog.Info("linked aside", "to", conn.Peer())
			slog.Info("the link aside has ended", "to", conn.Peer(), "cause", u.converse(ctx, conn))
		}
		return nil
	}), dialer.Close())
}

// note takes the alarm of a link aside.
func (s *Site) note(calls *alarm.Alarm, o link.CloudletOptions) {
	if calls.Near = o.Beside == nil; calls.Near {
		s.ownCalls.Store(calls)
	} else {
		calls.SendOlder(&s.older, func(seq uint64) bool { return s.WasSeen(s.Config.ID, seq) })
	}
}

// HasSentOwnCalls reports whether the cloudlet's own desk has been sent the calls of its log up to a seq.
func (s *Site) HasSentOwnCalls(through uint64) bool {
	calls := s.ownCalls.Load()
	return calls != nil && calls.HasSent(through)
}

// OlderCalls returns how to read the calls that the link to its own desk leaves out, and up to which seq.
func (s *Site) OlderCalls(uplink config.Uplink) (_ alarm.Options, through uint64) {
	return alarm.Options{Producer: s.Config.ID, Log: s.Log, Uplink: uplink, Rules: s.health.rulesForSenders, Scheme: func() *tally.Scheme { return nil }}, longAtTheHubs(s.Log)
}

// longAtTheHubs returns the last report that came a day before the last one that the hubs have counted. A link aside begins with the calls after it,
// since a month's would keep the newest waiting for minutes, and most are closed.
func longAtTheHubs(log *store.Store) uint64 {
	position, _ := log.Position()
	counted, err := log.Get(min(position.Counted, position.Head))
	if err != nil || counted.Received.IsZero() {
		return 0
	}
	seq, _ := log.Reckon(time.Now()).Before(counted.Received.Add(-24 * time.Hour)) // It is 0 after an error.
	return seq
}

// sendHeldCallsAside serves calls alone, since reports that are held for the mirror cannot be ranked.
func (s *Site) sendHeldCallsAside(ctx context.Context, dialer *link.Dialer, o link.CloudletOptions) {
	calls := alarm.NewHeld(ctx, alarm.Options{Producer: s.Config.ID, Log: s.Log, Uplink: o.Uplink, Rules: s.health.rulesForSenders, Scheme: func() *tally.Scheme { return nil }})
	if calls == nil {
		return
	}
	calls.DayLow = dialer.DayLow
	s.note(calls, o)
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { calls.WatchHeld(ctx) })
	for conn, err := dialer.Dial(ctx); err == nil; conn, err = dialer.Dial(ctx) {
		dispatch.Serve(ctx, conn, calls.Stream, map[dispatch.Topic]dispatch.Handler{dispatch.Replies: s.health.replies.Guest()})
	}
}

// timeline is the part of a store.Store that places its reports in time.
type timeline interface {
	Now() (time.Time, bool)
	CutAt(ctx context.Context, t time.Time) (uint64, error)
	AgeCutAt(ctx context.Context, t time.Time, epoch time.Duration) (uint64, error)
	Counted(cut uint64)
}

// deskClock is the time of the node that asks.
type deskClock struct {
	mu       sync.Mutex
	read, at time.Time
}

func (c *deskClock) set(read, at time.Time, _ time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read, c.at = read, at
}

func (c *deskClock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read.Add(time.Since(c.at))
}

// reckonedTime is the timeline of a link aside. Its cuts hold for that link alone.
type reckonedTime struct {
	desk *deskClock
	log  store.Reckoning

	mu sync.Mutex
	// given is by rising time.
	given []reckonedCut
}

type reckonedCut struct {
	at  time.Time
	seq uint64
}

// sameClock is how far two readings of the fleet's clock may differ. A desk that is further off has lost that clock.
const sameClock = 2 * time.Second

func (r *reckonedTime) Now() (time.Time, bool) { return r.desk.now(), true }

func (r *reckonedTime) Counted(uint64) {}

func (r *reckonedTime) AgeCutAt(ctx context.Context, t time.Time, _ time.Duration) (uint64, error) {
	return r.CutAt(ctx, t)
}

func (r *reckonedTime) CutAt(ctx context.Context, t time.Time) (uint64, error) {
	for left := t.Sub(r.desk.now()); left > 0; left = t.Sub(r.desk.now()) {
		if !sleep.For(ctx, min(left, time.Second)) {
			return 0, ctx.Err()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	i := sort.Search(len(r.given), func(i int) bool { return !r.given[i].at.Before(t) })
	if i < len(r.given) && r.given[i].at.Equal(t) {
		return r.given[i].seq, nil
	}
	own := t
	if ahead := r.log.Now().Sub(r.desk.now()); ahead.Abs() > sameClock {
		own = t.Add(ahead)
	}
	seq, err := r.log.Before(own)
	if err != nil {
		return 0, err
	}
	if i > 0 {
		seq = max(seq, r.given[i-1].seq)
	}
	if i < len(r.given) {
		seq = min(seq, r.given[i].seq)
	}
	r.given = slices.Insert(r.given, i, reckonedCut{t, seq})
	return seq, nil
}

// logAside is a rounds.Log that keeps nothing on disk.
type logAside struct{ taskLog }

func (l logAside) Census(scope entries.Digest) *tally.Census { return l.u.censuses[scope] }

func (l logAside) KeepCensus(scope entries.Digest, census *tally.Census) {
	l.u.censuses[scope] = census
}

func (logAside) KeepBook(*tally.Book, uint64) {}

func (u *uplink) isAside() bool { return u.censuses != nil }

// keeping returns the log that an uplink's responder may write to.
func (u *uplink) keeping(log taskLog) rounds.Log {
	if u.isAside() {
		return logAside{log}
	}
	return log
}

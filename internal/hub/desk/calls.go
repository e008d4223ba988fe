package desk

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/health"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// journal is a Desk's journal of calls: the first entries of its Trunk, if it has one, and then its own.
type journal struct {
	*ledger.Ledger
	desk   *Desk
	shared uint64
	// adding keeps any entry, and Close, from coming between a decision's check and its commit. It guards closed.
	adding sync.Mutex
	closed bool
	// hasAdopted is set once the journal has had all of the outbox.
	hasAdopted atomic.Bool
}

func (d *Desk) callsDir() string { return filepath.Join(d.Dir, "calls") }

func (d *Desk) openCalls() (j *journal, err error) {
	j = &journal{desk: d}
	if d.Trunk != nil {
		if err := os.RemoveAll(d.callsDir()); err != nil {
			return nil, err
		}
		if err := d.Trunk.Calls.CopyTo(d.callsDir()); err != nil {
			slog.Info("the calls so far are sorted again", "cause", err)
		}
		j.shared = d.Trunk.Journal.CallEntries()
	}
	if j.Ledger, err = ledger.Open(d.callsDir(), &rules.Rules{Settings: d.Seed.Rules.Settings}); err != nil {
		return nil, err
	}
	if d.Calls, err = calls.Open(d.callsDir(), j); err != nil {
		return nil, errors.Join(err, j.Ledger.Close())
	}
	journalID := xxhash.Sum64String(d.API.Hub)
	if beginsAnew := d.Trunk != nil; beginsAnew {
		journalID = rand.Uint64()
	}
	d.Calls.Site, d.Calls.Offset = d.API.Hub, 1<<52+journalID>>14 // JavaScript can hold that.
	if d.HasMirror {
		d.Calls.IsMirrored = d.Outbox.IsMirrored
	}
	return j, nil
}

func (j *journal) Close() error {
	j.adding.Lock()
	defer j.adding.Unlock()
	j.closed = true
	return errors.Join(j.desk.Calls.Close(), j.Ledger.Close())
}

func (j *journal) CallEntries() uint64 { return j.shared + j.Ledger.CallEntries() }

func (j *journal) CallEntry(n uint64) (*call.Entry, error) {
	if n <= j.shared {
		return j.desk.Trunk.Journal.CallEntry(n)
	}
	return j.Ledger.CallEntry(n - j.shared)
}

// AddCalls puts a decision in the outbox before it takes effect, so that none is shown which could fail to come home.
func (j *journal) AddCalls(e *call.Entry) (uint64, error) {
	j.adding.Lock()
	defer j.adding.Unlock()
	if j.closed { // A request was under way as the desk ended.
		return 0, calls.ErrBehind
	}
	if d := e.Decision; d != nil && !e.Again {
		var err error
		if d.OutlastsDrill, err = j.outlastsDrill(d); err != nil {
			return 0, err
		}
	}
	e = homeward.WithoutEndedDrills(e, j.desk.Operations, func(cloudlet string) bool {
		follows, _ := j.desk.follows.Load(cloudlet)
		return follows == true || j.desk.Trunk == nil && cloudlet == j.desk.API.Hub
	})
	if d := e.Decision; d != nil && !e.Again {
		if err := j.keep(d); err != nil {
			return 0, err
		}
	}
	if j.desk.Trunk != nil {
		j.keepCalls(e)
	}
	n, err := j.Ledger.AddCalls(e)
	return j.shared + n, err
}

// outlastsDrill reports whether a new decision is on a real caller's row, in a drill or after one.
func (j *journal) outlastsDrill(d *call.Decision) (bool, error) {
	if j.desk.Seed.Rules.Settings.Drill {
		return j.desk.Calls.NamesRealRow(&d.Effect, j.desk.Ledger.RealInTheDrill())
	}
	return slices.ContainsFunc(j.desk.Operations, func(o operation.Operation) bool { return o.Drill }), nil
}

func (j *journal) keep(d *call.Decision) error {
	if err := ledger.CheckAuthor(d.By); err != nil {
		return err
	}
	if admitted, err := j.desk.Calls.Admits(context.Background(), d); err != nil || !admitted {
		return err
	}
	kept := *d
	kept.Also, kept.Through = nil, 0 // They mean nothing at the hubs.
	items := []homeward.Item{{Decision: &kept}}
	if onSeveralAtAPost := j.desk.Trunk == nil && (d.Sender || len(d.Also) > 0); onSeveralAtAPost { // A hub has kept each call already.
		heads, err := j.desk.Calls.OtherHeads(d)
		if err != nil {
			return err
		}
		for _, head := range heads {
			items = append(items, homeward.Item{Call: head})
		}
	}
	return j.desk.Outbox.Put(items...)
}

// keepCalls puts a hub's new messages in the outbox, since their cloudlets may never reach the other hubs. Repeats are left to those cloudlets, which count them.
func (j *journal) keepCalls(e *call.Entry) {
	var items []homeward.Item
	for _, d := range e.Deliveries {
		for _, c := range d.Calls {
			if !c.Flood && c.More == 0 {
				items = append(items, homeward.Item{Call: call.QuoteOf(d.Producer, c)})
			}
		}
	}
	if err := j.desk.Outbox.Put(items...); err != nil { // They must be shown all the same.
		slog.Warn("some calls will reach the other hubs only from their cloudlets", "error", err)
	}
}

// adopt takes in the messages that wait in the outbox, and some decisions.
func (j *journal) adopt(ctx context.Context, decisions []call.Decision) error {
	var quotes []*call.Quote
	if !j.hasAdopted.Load() {
		for _, it := range j.desk.Outbox.Waiting() {
			if it.Call != nil {
				quotes = append(quotes, it.Call)
			}
		}
	}
	if err := j.desk.Calls.Hold(quotes, j.desk.API.Now()); err != nil {
		return err
	}
	return j.desk.Calls.Adopt(ctx, decisions)
}

// followOutbox has the calls show every decision that the node has made or heard of.
func (j *journal) followOutbox(ctx context.Context) error {
	for adopted := 0; ctx.Err() == nil; {
		decisions, changed := j.desk.Outbox.Decisions()
		var retry <-chan time.Time
		if err := j.adopt(ctx, decisions[adopted:]); errors.Is(err, calls.ErrBehind) {
			retry = time.After(time.Second)
		} else if err != nil {
			return err
		} else {
			adopted = len(decisions)
			j.hasAdopted.Store(true)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
	return nil
}

// awaitLoad follows the calls that the node had through each stage on their way to the rows.
func (j *journal) awaitLoad(ctx context.Context, collector *calls.Collector) {
	d := j.desk
	wereSent := func() bool { return d.HasOwnCalls == nil || d.HasOwnCalls() }
	areRows := func() bool { return d.Calls.CatchUp(ctx, time.Second) == nil }
	for _, done := range []func() bool{j.hasAdopted.Load, wereSent, collector.Idle, areRows} {
		for sleep.For(ctx, openingPoll) && !done() {
		}
	}
	d.loaded.Store(ctx.Err() == nil)
}

func (d *Desk) troubles() []health.Trouble {
	if d.loaded.Load() {
		return nil
	}
	return []health.Trouble{{Node: d.API.Hub, Kind: health.CallsWaiting, Grave: true, Text: "It is still reading its calls. The newest come last."}}
}

package cloudlet

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"crest/internal/base/contain"
	"crest/internal/base/durable"
	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// errNextOperation ends a run whose log has gone on to a later operation. The next run derives everything afresh.
var errNextOperation = errors.New("a new operation has begun")

// ofOneOperation names what a cloudlet's folder holds about one operation's events and calls, beside the log, the outbox and the replies.
var ofOneOperation = []string{
	setsFile, "counted.book", censusFolder, LocalDir, "ranked.json", "offered.json",
	"corrections.json", "endings", "waiting-calls.cache", "named-writers.cache",
}

// enterOperation readies the folder for the log's operation, and returns that.
func enterOperation(log *store.Store, settings rules.Settings) (operation.Operation, error) {
	list, _ := log.Operations()
	running := list.Running()
	if err := operation.RemoveAfterPurge(log.Dir(), LocalDir, list); err != nil {
		return running, err
	}
	return running, operation.Enter(log.Dir(), running.ID, func(was operation.ID) error {
		slog.Info("the cloudlet follows a new operation", "name", running.Title(), "drill", running.Drill)
		keys := keysIn(log)
		sieve := homeward.Leaving(was, list, settings).Sparing(func(key uint64) bool { return keys[key] })
		goesOn := func(id report.OriginID) bool { return keys[call.KeyOf(id)] }
		if i, known := list.Index(was); known && !list[i].Drill && !list[i].IsPurged() {
			if err := replies.KeepEnded(log.Dir(), was, goesOn); err != nil {
				slog.Error("cannot keep the answers on the calls that were closed, so their receipts no longer show them", "error", err)
			}
		}
		if err := replies.KeepOnly(log.Dir(), goesOn); err != nil {
			slog.Warn("cannot keep the replies to the calls that go on, so the hubs will send them again", "error", err)
			if err := replies.Forget(log.Dir()); err != nil {
				return err
			}
		}
		return errors.Join(outbox.KeepOnly(log.Dir(), sieve), removeAll(log.Dir(), ofOneOperation))
	})
}

// keysIn returns those of the running operation's reports, as far as they can be read.
func keysIn(log *store.Store) map[uint64]bool {
	keys := map[uint64]bool{}
	note := func(saved store.Saved) error { keys[call.KeyOf(saved.Report.Origin.ID)] = true; return nil }
	if err := store.ScanPastDamage(log, 0, log.Head(), note, func(uint64) {}); err != nil {
		slog.Warn("cannot read all the reports that go on to the new operation", "error", err)
	}
	return keys
}

// recallOperation keeps, beside the witness, whether the first operation has ended. A new disk has only the rules
// that the cloudlet was enrolled with, and must not say "exercise" for a drill that is over.
func recallOperation(witness, cluster string, running operation.ID) (firstHasEnded bool) {
	path := witness + ".operation"
	noted, _ := os.ReadFile(path) // One that cannot be read knows nothing.
	if isNoted := cluster != "" && string(noted) == cluster; isNoted || running == 0 {
		return isNoted
	}
	if err := durable.WriteFile(path, []byte(cluster)); err != nil {
		slog.Warn("cannot note beside the witness that the first operation has ended", "error", err)
	}
	return true
}

// marked returns rules that say whether the operation is a drill. The hubs' rules may take a while to follow.
func (h *health) marked(r *rules.Rules) *rules.Rules {
	if !h.firstHasEnded || r.Settings.Drill == h.operation.Drill {
		return r
	}
	if last := h.lastMarked.Load(); last != nil && last[0] == r { // Readers keep what they derive from one pointer.
		return last[1]
	}
	marked := *r
	marked.Settings.Drill = h.operation.Drill
	h.lastMarked.Store(&[2]*rules.Rules{r, &marked})
	return &marked
}

// rulesForSenders are those of the form, of text messages and of calls.
func (h *health) rulesForSenders() *rules.Rules { return h.marked(h.rules.Load()) }

// followOperations answers a hub's order. If that begins an operation, the answer comes from the next run, on its own link.
func (h *health) followOperations(ctx context.Context, order operation.Order) (operation.Reply, error) {
	if err := h.log.Follow(ctx, order, h.readerAtSwitch()); err != nil {
		return operation.Reply{}, err
	}
	if list, _ := h.log.Operations(); list.Running().ID != h.operation.ID {
		<-ctx.Done()
		return operation.Reply{}, errNextOperation
	}
	reply := operation.Reply{Progress: h.log.Progress()}
	if h.keeper != nil && len(order.List.Purged()) > 0 {
		reply.Mirror = new(h.keeper.Progress())
	}
	return reply, nil
}

func (h *health) readerAtSwitch() store.Reader {
	pleas := &pleaSorter{rules: h.rules.Load, reader: tally.NewReader(h.rules.Load()), inDoubt: true}
	read := func(r *report.Report) (got feature.Features) {
		_ = contain.Run(func() error { got = pleas.reader.Read(nil, r); return nil }) // What cannot be read is a plea, and has no address.
		return got
	}
	houseOf := func(r *report.Report) string {
		for _, p := range read(r).Phrases {
			if p.Address {
				return p.Names[0]
			}
		}
		return ""
	}
	sortOf := func(r *report.Report) store.Sort {
		switch danger, address := pleas.read(r); {
		case danger && address && read(r).Danger:
			return store.PlacedPlea
		case danger:
			return store.Plea
		case r.IsCorrection() || h.hasCalled(r) || address && r.Contact != "":
			return store.Word
		case address:
			if got := read(r); got.Kind == 0 || got.Guessed {
				return store.Place
			}
		}
		return store.Plain
	}
	overlooked := func(through uint64) []uint64 {
		return alarm.Overlooked(alarm.Options{Producer: h.id, Log: h.log, Rules: h.rules.Load, Scheme: func() *tally.Scheme { return nil }}, through)
	}
	return store.Reader{SaysExercise: h.rulesForSenders().Settings.Drill, Sort: sortOf, House: houseOf, Overlooked: overlooked, Untexted: h.untexted}
}

// stopAtNextOperation also serves a log that has learnt of one from its mirror. A post stops at a purge too,
// since a neighbour that had yet to follow may have left calls at its desk.
func (h *health) stopAtNextOperation(ctx context.Context, began operation.List, isPost bool) error {
	for {
		list, changed := h.log.Operations()
		if list.Running().ID != h.operation.ID || isPost && !began.Covers(list) {
			return errNextOperation
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// eraseBesideTheLog deletes what else the cloudlet has of the purged operations.
func (h *health) eraseBesideTheLog(photos []store.Digest) error {
	list, _ := h.log.Operations()
	return errors.Join(h.replies.ForgetEnded(list.Purged()), carrier.WithPreviews{Store: h.log}.Drop(photos))
}

func removeAll(dir string, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return err
}

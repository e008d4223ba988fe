package cloudlet

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/store"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// errNextOperation ends a run whose log has gone on to a later operation. The next run derives everything afresh.
var errNextOperation = errors.New("a new operation has begun")

// ofOneOperation names what a cloudlet's folder holds about one operation's events and calls, beside the log and the outbox.
var ofOneOperation = []string{
	setsFile, "counted.book", censusFolder, LocalDir, "ranked.json", "offered.json",
	"replies", "corrections.json", "endings", "waiting-calls.cache", "named-writers.cache",
}

// enterOperation readies the folder for the log's operation, and returns that.
func enterOperation(log *store.Store, settings rules.Settings) (operation.Operation, error) {
	list, _ := log.Operations()
	running := list.Running()
	if err := operation.RemoveAfterPurge(log.Dir(), LocalDir, list); err != nil {
		return running, err
	}
	return running, operation.Enter(log.Dir(), running.ID, func(operation.ID) error {
		slog.Info("the cloudlet follows a new operation", "name", running.Title(), "drill", running.Drill)
		return errors.Join(outbox.KeepOnly(log.Dir(), homeward.Outlasting(list, settings)), removeAll(log.Dir(), ofOneOperation))
	})
}

// marked returns rules that say whether the operation is a drill. The hubs' rules may take a while to follow.
func (h *health) marked(r *rules.Rules) *rules.Rules {
	if h.operation.ID == 0 || r.Settings.Drill == h.operation.Drill {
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
	pleas := &pleaSorter{rules: h.rules.Load, hasCalled: h.hasCalled, inDoubt: true}
	if err := h.log.Follow(ctx, order, pleas.isPlea); err != nil {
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

func removeAll(dir string, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return err
}

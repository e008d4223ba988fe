package hub

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/homeward"
)

// Hubs that were shut out may have confirmed decisions, before the recovery or as a second cluster. Once they are dismissed,
// the recovered hub copies their ledgers, and submits those decisions again. A hub that a majority removed may have
// been recovered too. Its key decides nothing, so its decisions on calls come as lapsed, and its others are only listed.

const (
	dismissedLedger peers.Method[struct{}, peers.Raw]    = "/dismissed-ledger"
	dismissedVolume peers.Method[sealed.Part, peers.Raw] = "/dismissed-volume"
	// offerLedger reports whether the called hub has all the decisions of a former hub. If not, it fetches them from that hub's address.
	offerLedger peers.Method[ledgerOffer, bool] = "/offer-ledger"

	dismissedGap = 2 * time.Second
	// copyPatience lets the largest reply cross the slowest line between hubs.
	copyPatience = 10 * time.Minute
)

var errNotDismissed = errors.New("this hub still serves")

type ledgerOffer struct {
	Hub     string         `json:"hub"`
	Lineage ledger.Lineage `json:"lineage"`
}

// offerDecisions tells the operator of a former hub when it can be turned off.
func (h *hub) offerDecisions(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for sleep.Tick(ctx, dismissedGap) {
		if !h.isDismissed() {
			continue
		}
		for _, heir := range h.network.Others() {
			hasAll, _ := offerLedger.Call(ctx, h.network, heir, ledgerOffer{h.cfg.ID, h.ledger.Lineage(math.MaxUint64)}) // It is asked again.
			if hasAll && len(h.outbox.Waiting()) == 0 {
				slog.Info("the other hubs have all the decisions that were made here; turn this hub off")
				return
			}
		}
		warning.Do(func() { slog.Warn("leave this hub running until it logs that the others have its decisions") })
	}
}

// inheritDecisions returns once ctx ends.
func (h *hub) inheritDecisions(ctx context.Context) {
	var offered sync.Map
	offerLedger.ServeFormerToo(h.network, func(o ledgerOffer) (bool, error) {
		if h.hasInherited(o.Hub) || h.ledger.Lineage(o.Lineage.Facts) == o.Lineage {
			return true, nil
		}
		if h.roster().FindFormer(o.Hub).ID != "" {
			offered.Store(o.Hub, true)
		}
		return false, nil
	})
	dismissedLedger.Serve(h.network, h.copyIfDismissed)
	dismissedVolume.Serve(h.network, func(p sealed.Part) (peers.Raw, error) {
		return p.Read(h.ledger.Sealed().FS, h.ledger.Sealed().Path(p.File))
	})
	for sleep.Tick(ctx, dismissedGap) {
		for _, m := range h.roster().Former {
			if _, isOffered := offered.LoadAndDelete(m.ID); !isOffered || h.hasInherited(m.ID) || !h.isLevel() {
				continue
			}
			if err := h.inheritFrom(ctx, m); err != nil {
				slog.Error("cannot yet bring back the decisions of a former hub; keep it running", "hub", m.ID, "error", err)
				h.lookout.uninherited.Store(m.ID, true)
				sleep.For(ctx, 5*dismissedGap)
			}
			if _, isStillOffered := offered.Load(m.ID); !isStillOffered || h.hasInherited(m.ID) {
				h.lookout.uninherited.Delete(m.ID)
			}
		}
	}
}

func (h *hub) inheritedFile(id string) string { return filepath.Join(h.cfg.Dir, "inherited-from-"+id) }

func (h *hub) hasInherited(id string) bool {
	_, err := os.Stat(h.inheritedFile(id))
	return err == nil
}

func (h *hub) inheritFrom(ctx context.Context, former config.Member) error {
	asking, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	copied, err := dismissedLedger.Await(asking, h.network, former.ID, struct{}{})
	if err == nil {
		err = h.inherit(ctx, former, copied)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(h.inheritedFile(former.ID), nil)
}

func (h *hub) isDismissed() bool { return h.roster().FindFormer(h.cfg.ID).ID != "" }

func (h *hub) copyIfDismissed(struct{}) (peers.Raw, error) {
	if !h.isDismissed() {
		return nil, errNotDismissed
	}
	var copied bytes.Buffer
	whole, err := h.ledger.Copy()
	if err == nil {
		err = whole.Write(&copied)
	}
	return copied.Bytes(), err
}

func (h *hub) inherit(ctx context.Context, former config.Member, copied []byte) error {
	found, err := ledger.Survey(bytes.NewReader(copied))
	if hasNothingMore := h.ledger.Lineage(found.Facts) == found.Lineage; err != nil || hasNothingMore {
		return err
	}
	dir := filepath.Join(h.cfg.Dir, "inheriting")
	defer os.RemoveAll(dir)
	volumes := sealed.At(filepath.Join(dir, ledger.SealedDir))
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(volumes.Dir, 0o700)); err != nil {
		return err
	}
	from := sealed.NewSource(func(ctx context.Context, p sealed.Part) ([]byte, error) {
		return dismissedVolume.Await(ctx, h.network, former.ID, p)
	})
	for _, v := range found.Volumes {
		if os.Link(h.ledger.Sealed().Path(v.File), volumes.Path(v.File)) == nil {
			continue
		}
		if err := volumes.Pull(ctx, v.File, from); err != nil {
			return err
		}
	}
	theirs, err := ledger.Open(dir, h.ledger.FirstRules())
	if err != nil {
		return err
	}
	err = theirs.Load(bytes.NewReader(copied))
	reach := theirs.Reach()
	if err := errors.Join(err, theirs.Close()); err != nil {
		return err
	}
	if wasRemoved := former.ShutOut.IsZero(); wasRemoved {
		return h.regainFrom(dir, ledger.OfRemovedHub(func(d *call.Decision) error {
			_, err := h.takeBequest(ctx, []homeward.Item{{Decision: d}})
			return err
		}))
	}
	if !h.ledger.Reach().Covers(reach) {
		if err := h.node.Recall(ctx, reach); err != nil {
			return err
		}
		if sleep.For(ctx, dismissedGap); !h.ledger.Reach().Covers(reach) {
			return errors.New("the leader has yet to take over its revocations")
		}
	}
	return h.regainFrom(dir, ledger.OfShutOutHub)
}

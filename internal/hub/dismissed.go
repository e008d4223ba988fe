package hub

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
)

// Hubs that were shut out may have confirmed decisions, before the recovery or as a second cluster. Once they are dismissed,
// the recovered hub copies their ledgers, and submits those decisions again.

const (
	dismissedLedger peers.Method[struct{}, peers.Raw]    = "/dismissed-ledger"
	dismissedVolume peers.Method[sealed.Part, peers.Raw] = "/dismissed-volume"

	dismissedGap = 2 * time.Second
	// copyPatience lets the largest reply cross the slowest line between hubs.
	copyPatience = 10 * time.Minute
)

var errNotDismissed = errors.New("this hub still serves")

// inheritDecisions returns once ctx ends.
func (h *hub) inheritDecisions(ctx context.Context) {
	dismissedLedger.Serve(h.network, h.copyIfDismissed)
	dismissedVolume.Serve(h.network, func(p sealed.Part) (peers.Raw, error) {
		return p.Read(h.ledger.Sealed().FS, h.ledger.Sealed().Path(p.File))
	})
	for sleep.Tick(ctx, dismissedGap) {
		for _, m := range h.roster().Former {
			done := filepath.Join(h.cfg.Dir, "inherited-from-"+m.ID)
			if _, err := os.Stat(done); m.ShutOut.IsZero() || err == nil || !h.isLevel() {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, copyPatience)
			copied, err := dismissedLedger.Await(asking, h.network, m.ID, struct{}{})
			if cancel(); err != nil {
				continue
			}
			if err = h.inheritFrom(ctx, m.ID, copied); err == nil {
				err = durable.WriteFile(done, nil)
			}
			if err != nil {
				slog.Error("cannot yet bring back the decisions of a hub that was shut out; keep it running", "hub", m.ID, "error", err)
				sleep.For(ctx, 5*dismissedGap)
			}
		}
	}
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

func (h *hub) inheritFrom(ctx context.Context, id string, copied []byte) error {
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
		return dismissedVolume.Await(ctx, h.network, id, p)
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
	if !h.ledger.Reach().Covers(reach) {
		if err := h.node.Recall(ctx, reach); err != nil {
			return err
		}
		if sleep.For(ctx, dismissedGap); !h.ledger.Reach().Covers(reach) {
			return errors.New("the leader has yet to take over its revocations")
		}
	}
	return h.regainFrom(dir)
}

package recovery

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
func (s *Service) offerDecisions(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for sleep.Tick(ctx, dismissedGap) {
		if !s.Members.IsDismissed() {
			continue
		}
		for _, heir := range s.Members.Network.Others() {
			hasAll, _ := offerLedger.Call(ctx, s.Members.Network, heir, ledgerOffer{s.Config.ID, s.Ledger.Lineage(math.MaxUint64)}) // It is asked again.
			if hasAll && len(s.Outbox.Waiting()) == 0 {
				slog.Info("the other hubs have all the decisions that were made here; turn this hub off")
				return
			}
		}
		warning.Do(func() { slog.Warn("leave this hub running until it logs that the others have its decisions") })
	}
}

// inheritDecisions returns once ctx ends.
func (s *Service) inheritDecisions(ctx context.Context) {
	var offered sync.Map
	offerLedger.ServeFormerToo(s.Members.Network, func(o ledgerOffer) (bool, error) {
		if s.hasInherited(o.Hub) || s.Ledger.Lineage(o.Lineage.Facts) == o.Lineage {
			return true, nil
		}
		if s.Members.Roster().FindFormer(o.Hub).ID != "" {
			offered.Store(o.Hub, true)
		}
		return false, nil
	})
	dismissedLedger.Serve(s.Members.Network, s.copyIfDismissed)
	dismissedVolume.Serve(s.Members.Network, func(p sealed.Part) (peers.Raw, error) {
		return p.Read(s.Ledger.Sealed().FS, s.Ledger.Sealed().Path(p.File))
	})
	for sleep.Tick(ctx, dismissedGap) {
		for _, m := range s.Members.Roster().Former {
			if _, isOffered := offered.LoadAndDelete(m.ID); !isOffered || s.hasInherited(m.ID) || !s.IsLevel() {
				continue
			}
			if err := s.inheritFrom(ctx, m); err != nil {
				slog.Error("cannot yet bring back the decisions of a former hub; keep it running", "hub", m.ID, "error", err)
				s.uninherited.Store(m.ID, true)
				sleep.For(ctx, 5*dismissedGap)
			}
			if _, isStillOffered := offered.Load(m.ID); !isStillOffered || s.hasInherited(m.ID) {
				s.uninherited.Delete(m.ID)
			}
		}
	}
}

func (s *Service) inheritedFile(id string) string {
	return filepath.Join(s.Config.Dir, "inherited-from-"+id)
}

func (s *Service) hasInherited(id string) bool {
	_, err := os.Stat(s.inheritedFile(id))
	return err == nil
}

func (s *Service) inheritFrom(ctx context.Context, former config.Member) error {
	asking, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	copied, err := dismissedLedger.Await(asking, s.Members.Network, former.ID, struct{}{})
	if err == nil {
		err = s.inherit(ctx, former, copied)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(s.inheritedFile(former.ID), nil)
}

func (s *Service) copyIfDismissed(struct{}) (peers.Raw, error) {
	if !s.Members.IsDismissed() {
		return nil, errNotDismissed
	}
	var copied bytes.Buffer
	whole, err := s.Ledger.Copy()
	if err == nil {
		err = whole.Write(&copied)
	}
	return copied.Bytes(), err
}

func (s *Service) inherit(ctx context.Context, former config.Member, copied []byte) error {
	found, err := ledger.Survey(bytes.NewReader(copied))
	if hasNothingMore := s.Ledger.Lineage(found.Facts) == found.Lineage; err != nil || hasNothingMore {
		return err
	}
	dir := filepath.Join(s.Config.Dir, "inheriting")
	defer os.RemoveAll(dir)
	volumes := sealed.At(filepath.Join(dir, ledger.SealedDir))
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(volumes.Dir, 0o700)); err != nil {
		return err
	}
	from := sealed.NewSource(func(ctx context.Context, p sealed.Part) ([]byte, error) {
		return dismissedVolume.Await(ctx, s.Members.Network, former.ID, p)
	})
	for _, v := range found.Volumes {
		if os.Link(s.Ledger.Sealed().Path(v.File), volumes.Path(v.File)) == nil {
			continue
		}
		if err := volumes.Pull(ctx, v.File, from); err != nil {
			return err
		}
	}
	theirs, err := ledger.Open(dir, s.Ledger.FirstRules())
	if err != nil {
		return err
	}
	err = theirs.Load(bytes.NewReader(copied))
	reach := theirs.Reach()
	reach.Operations = nil // A cloudlet that has followed one of theirs says so itself. Any other must not end the running one.
	if err := errors.Join(err, theirs.Close()); err != nil {
		return err
	}
	if wasRemoved := former.ShutOut.IsZero(); wasRemoved {
		return s.regainFrom(dir, ledger.OfRemovedHub(func(d *call.Decision) error {
			_, err := s.TakeLapsed(ctx, []homeward.Item{{Decision: d}})
			return err
		}))
	}
	if !s.Ledger.Reach().Covers(reach) {
		if err := s.Members.Node.Recall(ctx, reach); err != nil {
			return err
		}
		if sleep.For(ctx, dismissedGap); !s.Ledger.Reach().Covers(reach) {
			return errors.New("the leader has yet to take over its revocations")
		}
	}
	return s.regainFrom(dir, ledger.OfShutOutHub)
}

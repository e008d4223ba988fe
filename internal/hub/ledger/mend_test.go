package ledger_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

// The first ranking is stored whole, and the next few as deltas from it.
func TestDamageToARankingThatOthersAreFromIsMendedFromAnotherHub(t *testing.T) {
	for name, epochs := range map[string]int64{"in the live file": 4, "in a volume": 56} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			p := newPair(t, t.TempDir(), dir)
			var committed []ledger.Entry
			for epoch := range epochs {
				committed = append(committed, wideEntry(p.leader, 100+epoch))
				lt.Commit(t, p.leader, committed[epoch])
			}
			must(0, errors.Join(p.leader.Seal(t.Context()), p.follower.Seal(t.Context())))
			volumes := must(p.follower.Copy()).Volumes()
			if must(0, p.follower.Close()); len(volumes) == 0 {
				lt.FlipBit(t, dir, "rankings")
			} else {
				path := p.follower.Sealed().Path(volumes[0].File)
				data := must(os.ReadFile(path))
				for at := 0; at < int(volumes[0].ContentsAt); at += 500 {
					data[at] ^= 1
				}
				must(0, errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600)))
			}
			damaged := lt.Open(t, dir)
			if _, err := damaged.Ranking(102); !errors.Is(err, ranking.ErrUnreadable) {
				t.Fatalf("by itself, a later ranking gives %v", err)
			}
			damaged.MendFrom(func(at ledger.Place) []byte { return must(p.leader.SoundValue(at)) })
			damaged.BorrowFrom(func(_ context.Context, v ledger.Volume, into sealed.Folder) (ledger.Volume, error) {
				path := filepath.Join(t.TempDir(), "volume")
				return v, errors.Join(os.WriteFile(path, must(os.ReadFile(p.leader.Sealed().Path(v.File))), 0o600), os.Rename(path, into.Path(v.File)))
			})
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			stopped := make(chan struct{})
			defer func() { stop(); <-stopped }()
			go func() { damaged.KeepHistory(ctx); close(stopped) }()
			for damaged.History().LackingFiles > 0 && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			for _, e := range committed[:4] {
				checkStored(t, "damaged hub", damaged, e)
			}
		})
	}
}

package ledger_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/base/contain"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// withoutCatalog is a log that passes on each step without its catalog, as a hub with a bug might.
type withoutCatalog struct {
	*ledger.Ledger
	applied error
}

func (w *withoutCatalog) Append(command []byte, _ bool) error {
	w.applied = w.Apply(w.Applied()+1, ledger.DropCatalog(w.Ledger, command))
	return nil
}

func TestACommandThatPanicsIsTurnedDown(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	log := &withoutCatalog{Ledger: l}
	l.Replicate(log)
	err := l.Commit(lt.Next(l, lt.Epoch, "a"))
	if !errors.As(err, new(*contain.Panic)) || log.applied != nil || l.Latest() != nil {
		t.Errorf("its sender gets %v, and the hub %v", err, log.applied)
	}
	if _, err := l.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"}); err != nil {
		t.Errorf("the next command gets %v", err)
	}
}

// Whatever has come before, a command that panics after its write leaves nothing behind, in memory or on the disk.
func TestACommandThatPanicsAfterItsWriteIsTakenBack(t *testing.T) {
	for seed := range uint64(4) {
		dice, dir := rand.New(rand.NewPCG(seed, 1)), t.TempDir()
		sound, broken := lt.Open(t, t.TempDir()), lt.Open(t, dir)
		for i := range uint64(20) {
			now := 10 + int64(i)
			if i == 0 && seed%2 == 0 || dice.IntN(3) == 0 {
				var witnessed ledger.Reach
				must(0, broken.Witness(func(r ledger.Reach) error { witnessed = r; return nil }))
				entry := lt.Next(broken, now, "doomed")
				broken.BreakMemory()
				if err := broken.Commit(entry); !errors.As(err, new(*contain.Panic)) || broken.Err() != nil {
					t.Fatalf("seed %d, step %d: its sender gets %v, and the ledger has %v", seed, i, err, broken.Err())
				}
				if broken.Facts() != witnessed.Facts {
					t.Errorf("seed %d, step %d: the ledger has %d facts, and its witness %d", seed, i, broken.Facts(), witnessed.Facts)
				}
			}
			if dice.IntN(2) == 0 {
				broken.Close()
				broken = lt.Open(t, dir)
			}
			for _, l := range []*ledger.Ledger{sound, broken} {
				_, _ = randomCommand(rand.New(rand.NewPCG(seed, i)), l, now) // Some are refused, by both.
			}
			if diff := cmp.Diff([]any{summary(sound), history(sound)}, []any{summary(broken), history(broken)}); diff != "" {
				t.Fatalf("seed %d, step %d: %s", seed, i, diff)
			}
		}
	}
}

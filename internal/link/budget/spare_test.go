package budget

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// threeHubs share a log, and keep a spare each.
type threeHubs struct {
	t      *testing.T
	dir    string
	log    *soundLog
	spares [3]*Spare
	limits Limits
}

func newThreeHubs(t *testing.T, limits Limits) *threeHubs {
	h := &threeHubs{t: t, dir: t.TempDir(), limits: limits}
	h.restore()
	for i := range h.spares {
		h.start(i, false)
		t.Cleanup(func() { h.spares[i].Close() })
	}
	return h
}

func (h *threeHubs) restore() { h.log = &soundLog{[]Saved{{}}} }

func (h *threeHubs) path(hub int) string { return filepath.Join(h.dir, fmt.Sprint(hub)) }

func (h *threeHubs) start(hub int, doubted bool) {
	if h.spares[hub] != nil {
		h.spares[hub].Close()
	}
	spare, err := OpenSpare(h.path(hub), epoch, doubted, func() []Saved {
		return []Saved{h.spares[(hub+1)%3].Saved(), h.spares[(hub+2)%3].Saved()}
	})
	if h.spares[hub] = spare; err != nil {
		h.t.Fatal(err)
	}
}

// lead has a hub send up to so many bytes and then stop, or crash. It returns how many it sent.
func (h *threeHubs) lead(hub, bytes int, crash bool) (sent int) {
	book, err := OpenShared(h.log, epoch, map[string]Limits{"a": h.limits}, true, h.spares[hub])
	if err != nil {
		h.t.Fatal(err)
	}
	for synctest.Wait(); sent < bytes && book.Account("a").Spend(Control, 500); synctest.Wait() {
		sent += 500
	}
	file, _ := os.ReadFile(h.path(hub))
	log := slices.Clone(h.log.saved)
	if book.Close(); crash {
		h.log.saved = log
		if err := os.WriteFile(h.path(hub), file, 0o600); err != nil {
			h.t.Fatal(err)
		}
	}
	return sent
}

func TestRestoredHubsGoOnAtOnceWithWhatIsLeftOfTheBudgets(t *testing.T) {
	for name, limits := range map[string]Limits{"epoch": {Epoch: 100_000}, "day": {Epoch: 1 << 20, Day: 100_000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newThreeHubs(t, limits)
				time.Sleep(2 * Window(epoch))
				first := h.lead(0, 60_000, false)
				h.restore()
				if then := h.lead(2, 1<<20, false); first != 60_000 || then < 30_000 || then > 40_000 {
					t.Errorf("%d bytes were sent before the restore and %d after it, of 100,000", first, then)
				}
			})
		})
	}
}

func TestRestoredHubsAreSilentIfASpareMayLackWhatWasSent(t *testing.T) {
	for name, spoil := range map[string]func(*threeHubs){
		"lost":    func(h *threeHubs) { _ = os.Remove(h.path(1)); h.start(1, false) },
		"damaged": func(h *threeHubs) { _ = os.Truncate(h.path(1), 2); h.start(1, false) },
		"copied":  func(h *threeHubs) { h.start(1, true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newThreeHubs(t, Limits{Epoch: limit})
				time.Sleep(2 * Window(epoch))
				spoil(h)
				if h.restore(); h.lead(0, 500, false) > 0 {
					t.Error("the hubs speak, although one may have just spent the budget")
				}
			})
		})
	}
}

func TestNoWindowExceedsTheLimitThroughRestores(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, h := rand.New(rand.NewPCG(seed, 1)), newThreeHubs(t, Limits{Epoch: 40_000})
			time.Sleep(2 * Window(epoch))
			sent := 0
			for range 8 {
				switch hub := random.IntN(3); random.IntN(8) {
				case 0:
					_ = os.Remove(h.path(hub))
					h.start(hub, false)
				case 1, 2, 3:
					h.restore()
				}
				sent += h.lead(random.IntN(3), 500*random.IntN(30), random.IntN(2) == 0)
			}
			if sent > 40_000 {
				t.Errorf("seed %d: %d bytes were sent at one moment", seed, sent)
			}
		})
	}
}

func TestCoveringKeepsTheMoreOfTwoMetersAtEachMoment(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			meters := [2]meter{{window: epoch}, {window: epoch}}
			for range 12 {
				meters[random.IntN(2)].count(random.Int64N(1000), 0)
				time.Sleep(time.Duration(random.IntN(8)) * time.Second)
			}
			both := meters[0]
			both.cover(meters[1])
			for range 70 {
				if got, want := both.used(), max(meters[0].used(), meters[1].used()); got != want {
					t.Fatalf("seed %d: it holds %d bytes, want %d", seed, got, want)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

package budget

import (
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoWindowExceedsTheLimitThroughLossesOfEveryRecord(t *testing.T) {
	const limit = 80_000
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random, h := rand.New(rand.NewPCG(seed, 3)), newThreeHubs(t, Limits{Epoch: limit}.WithStandby())
			time.Sleep(2 * Window(epoch))
			var sent []charge
			for range 12 {
				hub := random.IntN(3)
				if random.IntN(3) > 0 {
					h.restore()
				}
				if random.IntN(2) == 0 {
					_ = os.Remove(h.path(hub))
					h.start(hub, false)
				}
				book, err := OpenShared(h.log, epoch, map[string]Limits{"a": h.limits}, true, h.spares[hub])
				if err != nil {
					t.Fatal(err)
				}
				for range 1 + random.IntN(3) {
					time.Sleep(time.Duration(random.Int64N(int64(Window(epoch) / 2))))
					for synctest.Wait(); book.Account("a").Spend(Control, 1000); synctest.Wait() {
						sent = append(sent, charge{expires: time.Now().Add(Window(epoch)), total: 1000})
					}
					if inWindow := (&meter{charges: sent}).lasting(time.Now().Add(1)).total; inWindow > limit {
						t.Fatalf("seed %d: %d bytes were sent in one window", seed, inWindow)
					}
				}
				book.Close()
			}
			if len(sent) == 0 {
				t.Errorf("seed %d: nothing was sent", seed)
			}
		})
	}
}

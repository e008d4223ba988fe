package budget

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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

// secondsUntilRoom returns how long an account waits for room for a handshake and a question.
func secondsUntilRoom(a *Account) (seconds int) {
	for sent := 0; ; seconds++ {
		for synctest.Wait(); a.Spend(Ranking, 1000); synctest.Wait() {
			if sent += 1000; sent == 4000 {
				return seconds
			}
		}
		time.Sleep(time.Second)
	}
}

// The default budget of 64 kbps, for epochs of five minutes.
var satellite = map[string]Limits{"a": Limits{Epoch: 1_920_000}.WithStandby()}

func TestALoneHubThatCrashesOnItsStandbySpeaksWithinSeconds(t *testing.T) {
	for _, speaks := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "budget")
			record := []byte("damaged")
			for start := range 2 {
				if err := os.WriteFile(path, record, 0o600); err != nil {
					t.Fatal(err)
				}
				book, err := Open(path, 5*time.Minute, satellite)
				if err != nil {
					t.Fatal(err)
				}
				if speaks || start > 0 {
					if waited := secondsUntilRoom(book.Account("a")); waited > 15 {
						t.Errorf("start %d was silent for %d s", start, waited)
					}
				}
				record, _ = os.ReadFile(path)
				book.Close()
			}
		})
	}
}

func TestLeadersThatCrashOnTheStandbySpeakWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &soundLog{[]Saved{{}}}
		for leader := range 3 {
			book, err := OpenShared(log, 5*time.Minute, satellite, true, nil)
			if err != nil {
				t.Fatal(err)
			}
			if waited := secondsUntilRoom(book.Account("a")); waited > 30 {
				t.Errorf("leader %d was silent for %d s", leader, waited)
			}
			synctest.Wait()
			saved := slices.Clone(log.saved)
			book.Close()
			log.saved = saved
			log.LoadBudgets() // The next leader dies before its first record.
		}
	})
}

func TestNoWindowExceedsTheLimitThroughCrashesOnTheStandby(t *testing.T) {
	const limit = 400_000
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 4))
			log := &hubsLog{rand.New(rand.NewPCG(seed, 5)), [][]byte{nil}, []time.Time{time.Now()}}
			var sent []charge
			for leader := range 40 {
				if random.IntN(10) == 0 {
					log.records, log.savedAt = [][]byte{nil}, []time.Time{time.Now()}
				}
				book, err := OpenShared(log, epoch, map[string]Limits{"a": Limits{Epoch: limit}.WithStandby()}, leader > 0, nil)
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Duration(random.Int64N(int64(Window(epoch) / 3))))
				for synctest.Wait(); book.Account("a").Spend(Control, 1000); synctest.Wait() {
					sent = append(sent, charge{expires: time.Now().Add(Window(epoch)), total: 1000})
				}
				inWindow := (&meter{charges: sent}).lasting(time.Now().Add(1)).total
				if inWindow > limit {
					t.Fatalf("seed %d: %d bytes were sent in one window", seed, inWindow)
				}
				crashed := hubsLog{log.random, slices.Clone(log.records), slices.Clone(log.savedAt)}
				book.Close()
				*log = crashed
			}
			if len(sent) == 0 {
				t.Errorf("seed %d: nothing was sent", seed)
			}
		})
	}
}

func TestALossEndsOnTimeThroughRestartsAndTakeovers(t *testing.T) {
	var log *hubsLog
	var path string
	for name, open := range map[string]func() (*Book, error){
		"lone":   func() (*Book, error) { return Open(path, epoch, satellite) },
		"shared": func() (*Book, error) { return OpenShared(log, epoch, satellite, true, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			log, path = &hubsLog{nil, [][]byte{nil}, []time.Time{time.Now()}}, filepath.Join(t.TempDir(), "budget")
			if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
				t.Fatal(err)
			}
			ends := time.Now().Add(Window(epoch) + time.Second)
			for start := range 6 {
				book, err := open()
				if err != nil {
					t.Fatal(err)
				}
				if late := book.lossEnds.Sub(ends); late > 0 {
					t.Errorf("%s: start %d puts the loss's end off by %v", name, start, late)
				}
				time.Sleep(epoch * 2 / 3)
				book.Close()
			}
		})
	}
}

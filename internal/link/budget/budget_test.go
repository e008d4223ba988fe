package budget

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/config"
)

const (
	epoch = time.Minute
	limit = 12_000
)

// node opens a book, and can leave its file as a crash would.
type node struct {
	*Account
	t     *testing.T
	path  string
	book  *Book
	daily int64
}

func simulate(t *testing.T, test func(*testing.T, *node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{t: t, path: filepath.Join(t.TempDir(), "state", "budget")}
		n.open()
		defer func() { n.book.Close() }()
		test(t, n)
	})
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) open() {
	var err error
	n.book, err = Open(n.path, epoch, map[string]Limits{"a": {Epoch: limit, Day: n.daily}, "b": {Epoch: limit}})
	n.check(err)
	n.Account = n.book.Account("a")
}

// restart opens the book again on a file with the given content.
func (n *node) restart(content []byte) {
	n.book.Close()
	n.check(os.WriteFile(n.path, content, 0o600))
	n.open()
}

func (n *node) onDisk() []byte {
	synctest.Wait()
	data, err := os.ReadFile(n.path)
	n.check(err)
	return data
}

// drain spends all that it can now, 100 bytes at a time, and returns the sum.
func (n *node) drain(class Class) (total int) {
	for ; ; total += 100 {
		if synctest.Wait(); !n.Spend(class, 100) {
			return total
		}
	}
}

func TestNoWindowExceedsTheLimitThroughCrashes(t *testing.T) {
	for seed := range uint64(2) {
		simulate(t, func(t *testing.T, n *node) {
			random := rand.New(rand.NewPCG(seed, 0))
			var times []time.Time
			var sizes []int
			sum, first := 0, 0
			for range 600 {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(2*time.Second)))
				if size := 50 + random.IntN(1250); n.Spend(Class(random.IntN(3)), size) {
					times, sizes, sum = append(times, time.Now()), append(sizes, size), sum+size
					for ; time.Since(times[first]) >= Window(epoch); first++ {
						sum -= sizes[first]
					}
				}
				if sum > limit {
					t.Fatalf("seed %d: %d bytes in a window", seed, sum)
				}
				if random.IntN(40) == 0 {
					n.restart(n.onDisk())
				}
			}
			if len(times) < 120 {
				t.Errorf("seed %d: only %d packets were let through", seed, len(times))
			}
		})
	}
}

func TestEachClassLeavesRoomForTheNext(t *testing.T) {
	simulate(t, func(t *testing.T, n *node) {
		photo, ranking, control := n.drain(Photo), n.drain(Ranking), n.drain(Control)
		if photo != 4000 || ranking != 7200 || control != 800 {
			t.Errorf("photos got %d, the ranking %d and control %d", photo, ranking, control)
		}
		if n.book.Account("b").Room(Ranking) == 0 {
			t.Error("one account drained another")
		}
		wait, capped := n.Wait(Ranking, 100)
		if !capped || wait > Window(epoch)+time.Second {
			t.Fatalf("told to wait %v, capped: %v", wait, capped)
		}
		time.Sleep(wait)
		if got := n.drain(Control); got != limit {
			t.Errorf("%d bytes came back", got)
		}
	})
}

func TestACrashForfeitsOneLeaseAndACleanStopNothing(t *testing.T) {
	simulate(t, func(t *testing.T, n *node) {
		n.Spend(Ranking, 1000)
		n.check(n.book.Close())
		if n.Spend(Control, 1) {
			t.Error("a closed book allowed spending")
		}
		n.open()
		n.restart(n.onDisk())
		if got := n.drain(Control); got != limit-1000-3000 {
			t.Errorf("%d bytes were left", got)
		}
	})
}

func TestARecordAgesWhileTheNodeIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, n *node) {
		left := min(uptime(), epoch) / 2
		spent := entry{epoch: []savedCharge{{left: left, total: limit}}}
		n.restart(record{uptime() - left - time.Second, map[string]entry{"a": spent}}.encode())
		if got := n.drain(Control); got != limit {
			t.Errorf("after a long stop %d bytes were left", got)
		}
		n.restart(record{uptime() + time.Hour, map[string]entry{"a": spent}}.encode())
		if got := n.drain(Control); got != 0 {
			t.Errorf("a reboot gave back %d bytes", got)
		}
	})
}

func TestADamagedOrFailingRecordCostsOneEpoch(t *testing.T) {
	simulate(t, func(t *testing.T, n *node) {
		torn := n.onDisk()
		torn[3]++
		n.restart(torn)
		n.restart(n.onDisk())
		if got := n.drain(Control); got != 0 {
			t.Errorf("a damaged record left %d bytes", got)
		}
		time.Sleep(Window(epoch) * 9 / 8)
		n.check(n.book.file.Close())
		if got := n.drain(Control); got != limit {
			t.Errorf("with a failing disk %d bytes could be sent", got)
		}
	})
}

func TestATinyBudgetIsRefused(t *testing.T) {
	for _, tiny := range []Limits{{Epoch: config.MinBytes - 1}, {Epoch: limit, Day: config.MinDailyBytes - 1}, {Epoch: limit, Day: -1}} {
		if _, err := Open(filepath.Join(t.TempDir(), "budget"), epoch, map[string]Limits{"a": tiny}); err == nil {
			t.Errorf("%+v was accepted", tiny)
		}
	}
}

func TestADailyCapStopsPhotosFirstAndOutlastsRestarts(t *testing.T) {
	simulate(t, func(t *testing.T, n *node) {
		n.daily = 160_000
		n.check(n.book.Close())
		n.open()
		spend := func(class Class) (total int) {
			for range 30 {
				total += n.drain(class)
				time.Sleep(2 * epoch)
			}
			return total
		}
		photo := spend(Photo)
		n.restart(n.onDisk()) // forfeits 3,000
		ranking, spent, control := spend(Ranking), n.DaySpent(), spend(Control)
		if photo != 80_000 || ranking != 65_700 || !spent || control != 11_300 {
			t.Errorf("photos got %d, the ranking %d and control %d; spent: %t", photo, ranking, control, spent)
		}
		time.Sleep(Day - 4*time.Hour)
		if wait, capped := n.Wait(Ranking, 100); !capped || wait < time.Hour {
			t.Errorf("within the day it was told to wait %v, capped: %t", wait, capped)
		}
		if time.Sleep(5 * time.Hour); n.DaySpent() || n.drain(Photo) == 0 {
			t.Error("the next day brought nothing back")
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add(record{time.Hour, map[string]entry{"a": {3000, []savedCharge{{time.Second, 500, 100}}, []savedCharge{{time.Hour, 500, 0}}}}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := decodeRecord(data)
		if err != nil {
			return
		}
		a := newAccount(Limits{Epoch: limit, Day: config.MinDailyBytes}, epoch, nil)
		a.grant(2 * limit)
		a.restore(r.entries["a"], 0)
		if room := a.Room(Control); room > limit {
			t.Errorf("a record gave %d bytes of room", room)
		}
	})
}

package alarm

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// The schedule is asked only when a message comes, or when it has said that something will be due.
func TestNoMessageWaitsLongerThanItsHasteAllows(t *testing.T) {
	const step = 100 * time.Millisecond
	type message struct {
		haste haste
		at    time.Time
	}
	limits := map[haste]time.Duration{atOnce: longestRest, nextBeat: longestBeat, nextSlot: longestSlot}
	for _, oneIn := range []int{2, 50, 3000} {
		dice, s, packets, ticks := rand.New(rand.NewPCG(5, 6)), schedule{}, 0, 0
		var waiting []message
		var wakeAt time.Time
		for passed := time.Duration(0); passed < time.Hour; passed += step {
			now := time.Unix(1e9, 0).Add(passed)
			if dice.IntN(oneIn) == 0 {
				waiting, wakeAt = append(waiting, message{haste(dice.IntN(21) / 10), now}), now
				s.expect(waiting[len(waiting)-1].haste, now)
				ticks += min(int(waiting[len(waiting)-1].haste), 1)
			}
			if !now.Before(wakeAt) {
				if s.tick(now, longestSlot-passed%longestSlot, len(waiting) > 0); s.due {
					s.rest()
					s.pause(now)
					waiting, packets = nil, packets+1
				}
				wakeAt = now.Add(min(s.sleep(now, len(waiting) > 0), 2*time.Hour))
			}
			for _, m := range waiting {
				if calm := oneIn == 3000; calm || now.Sub(m.at) > limits[m.haste] {
					t.Fatalf("one in %d: %+v still waits after %v", oneIn, m, now.Sub(m.at))
				}
			}
		}
		if packets > int(time.Hour/longestSlot)+ticks+2*usualRun || packets > int(time.Hour/longestRest) {
			t.Errorf("one in %d: %d packets are more than one for each slot and each call", oneIn, packets)
		}
	}
}

func TestALinkThatDeliversNothingTakesLittleAndItsCallsCountAsWaiting(t *testing.T) {
	const pleas = 300
	b := newBench(t)
	b.Uplink.BudgetBytes = 12_000
	b.restart()
	var reports []report.Report
	for n := range pleas {
		reports = append(reports, at(fmt.Sprint("phone-", n), trapped, float64(n*500)))
	}
	b.save(reports...)
	s, queued := newTap(t.Context(), b.alarm, b.cursor).session, int64(0)
	send := func(frame []byte) (int64, error) { queued += int64(len(frame)); return queued, nil }
	for full := false; !full; time.Sleep(time.Millisecond) {
		must(b.alarm.sendIfDue(s, send, true))
		s.mu.Lock()
		full = s.scanned == pleas && s.isFull(call.Ordinary, time.Now().Add(time.Hour))
		s.mu.Unlock()
	}
	s.unconfirmed[0].at = time.Now().Add(-overdueAfter)
	if wait := must(b.alarm.sendIfDue(s, send, true)); wait == 0 || queued > 1500 || b.alarm.Waiting() != pleas {
		t.Errorf("the link has %d bytes, and %d calls wait", queued, b.alarm.Waiting())
	}
}

func TestAFloodSpendsItsShareOnCallsAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budget, flood, mostBytesEach = 12_000, 600, 60
		b := newBench(t)
		b.Uplink.BudgetBytes = budget
		b.restart()
		var reports []report.Report
		for n := range flood {
			reports = append(reports, at("desk", trapped, float64(500*n)))
		}
		b.save(reports...)
		tap, began, calls, bytes := newTap(t.Context(), b.alarm, b.cursor), time.Now(), 0, 0
		for calls < flood {
			must(0, b.alarm.hear(tap.session, (&call.News{Confirmed: tap.frames}).Encode()))
			must(0, b.alarm.sendFrame(t.Context(), tap.session, func(frame []byte) (int64, error) {
				tap.frames++
				if batch := must(tap.codec.Decode(frame)).Batch; batch != nil {
					calls, bytes = calls+len(batch.Calls), bytes+len(frame)+batchOverhead
				}
				return 0, nil
			}))
		}
		// Beside its rate it has a full bucket to begin with, a batch on credit, and its first usualRun calls.
		epochs := int(time.Since(began) / b.Rules().Settings.Epoch())
		if share := budget / longRunShare; bytes > (epochs+3)*share || epochs*share > flood*mostBytesEach {
			t.Errorf("%d calls took %d bytes and %d epochs", calls, bytes, epochs)
		}
	})
}

func TestAPleaAboutSomeoneDyingWaitsForNoSlot(t *testing.T) {
	r := newBench(t).alarm.reader()
	for _, text := range []string{"a man is not breathing", "Help, my baby is dying", "Mi madre no respira, ayuda"} {
		if got := r.read(store.Saved{Report: says("a", text, "")}); r.hasteOf(got, new(r.call(got, call.Danger))) != atOnce {
			t.Errorf("%q may wait", text)
		}
	}
}

func TestNoPleaWaitsForASlot(t *testing.T) {
	r := newBench(t).alarm.reader()
	for _, text := range []string{trapped, "Help! need an ambulance", "injured and bleeding", "Estamos atrapados", "People are trapped in Cypress Towers"} {
		if got := r.read(store.Saved{Report: says("a", text, "")}); r.hasteOf(got, new(r.call(got, call.Danger))) == nextSlot {
			t.Errorf("%q may wait", text)
		}
	}
}

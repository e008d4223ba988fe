package share

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
	_ "crest/internal/base/seeded"
)

type packet struct {
	flow, size       int
	rank             Rank
	queuedAt, sentAt time.Time
}

// play sends packets, which are by rising queuedAt, and returns them in the order in which they left.
// It moves only when the Exit asks to be served, so a missing timer leaves some unsent.
func play(hubRate, terminalRate float64, terminals []string, packets []packet) (sent []packet) {
	var now, wakeAt time.Time
	x := NewExit(hubRate, func(at time.Time) { wakeAt = at })
	flows, unsent := make([]*Flow, len(terminals)), make([][]packet, len(terminals))
	pump := func(i int) {
		for ; len(unsent[i]) > 0 && flows[i].MaySend(now, unsent[i][0].rank); unsent[i] = unsent[i][1:] {
			unsent[i][0].sentAt = now
			flows[i].Sent(now, unsent[i][0].size)
			sent = append(sent, unsent[i][0])
		}
	}
	for i, terminal := range terminals {
		flows[i] = x.Join(terminal, terminalRate, func() { pump(i) })
	}
	for len(packets) > 0 || !wakeAt.IsZero() {
		if len(packets) == 0 || !wakeAt.IsZero() && wakeAt.Before(packets[0].queuedAt) {
			now, wakeAt = wakeAt, time.Time{}
			x.Serve(func() time.Time { return now })
			continue
		}
		p := packets[0]
		now, packets, unsent[p.flow] = p.queuedAt, packets[1:], append(unsent[p.flow], p)
		pump(p.flow)
	}
	return sent
}

var start = time.Unix(1000, 0)

func TestEveryPacketLeavesAndNoLineGetsMoreThanItsRate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hubRate, terminalRate := rapid.Float64Range(1000, 50_000).Draw(t, "hub"), rapid.Float64Range(1000, 50_000).Draw(t, "terminal")
		terminals := rapid.SliceOfN(rapid.SampledFrom([]string{"", "a", "b"}), 1, 12).Draw(t, "terminals")
		packets, at := make([]packet, 80), start
		for i := range packets {
			at = at.Add(rapid.SampledFrom([]time.Duration{0, 0, 0, time.Millisecond, time.Second}).Draw(t, "gap"))
			packets[i] = packet{
				flow: rapid.IntRange(0, len(terminals)-1).Draw(t, "flow"), size: rapid.IntRange(50, 1000).Draw(t, "size"),
				rank: rapid.SampledFrom([]Rank{reply, Ranking, Spare, Dispatch, Photo}).Draw(t, "rank"), queuedAt: at,
			}
		}
		sent := play(hubRate, terminalRate, terminals, packets)
		if len(sent) != len(packets) {
			t.Fatalf("%d of %d packets left", len(sent), len(packets))
		}
		for line, rate := range map[string]float64{"": hubRate, "a": terminalRate, "b": terminalRate} {
			queued, last := 0.0, start
			for _, p := range sent {
				if line == "" || terminals[p.flow] == line {
					queued, last = max(queued-rate*p.sentAt.Sub(last).Seconds(), 0)+float64(p.size), p.sentAt
				}
				if queued > turnBytes+1000+rate*ahead.Seconds() {
					t.Fatalf("%.0f bytes wait in the line %q", queued, line)
				}
			}
		}
	})
}

func TestTheRankingGoesFirstButStarvesNothing(t *testing.T) {
	burst := func(flow int, r Rank, n int) []packet {
		return slices.Repeat([]packet{{flow: flow, size: turnBytes, rank: r, queuedAt: start}}, n)
	}
	sent := play(15_000, 0, make([]string, 4), slices.Concat(burst(0, Ranking, 200), burst(1, Photo, 1), burst(2, Dispatch, 1), burst(3, Ranking, 3)))
	var order []int
	for _, p := range sent[:7] {
		order = append(order, p.flow)
	}
	if got := fmt.Sprint(order); got != "[0 0 3 0 3 0 3]" {
		t.Errorf("the flows took their turns as %s", got)
	}
	for _, r := range []Rank{Dispatch, Photo} {
		p := sent[slices.IndexFunc(sent, func(p packet) bool { return p.rank == r })]
		if waited := p.sentAt.Sub(start); waited < time.Duration(r) || waited > time.Duration(r)+time.Second/2 {
			t.Errorf("a packet of rank %v waited %v", time.Duration(r), waited)
		}
	}
}

func TestAPeakIsTheHighestRecentValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, now := peak[int]{memory: 80 * time.Second}, start
		var all []dated[int]
		highest := func(within time.Duration) (v int) {
			for _, d := range all {
				if now.Sub(d.at) <= within {
					v = max(v, d.value)
				}
			}
			return v
		}
		for range 50 {
			all = append(all, dated[int]{now, rapid.IntRange(1, 99).Draw(t, "value")})
			p.add(now, all[len(all)-1].value)
			now = now.Add(time.Duration(rapid.IntRange(0, 30).Draw(t, "gap")) * time.Second)
			if got := p.get(now); got < highest(p.memory) || got > highest(p.memory+p.memory/peakSlots) {
				t.Fatalf("it is %d of %v", got, all)
			}
		}
	})
}

func TestAcknowledgementsLeaveHalfOfALineToTheRest(t *testing.T) {
	for _, terminals := range [][]string{{"", "", ""}, {"a", "a", "a"}, {"a", "b", ""}} {
		var packets []packet
		for flow, rank := range []Rank{reply, reply, Ranking} {
			packets = append(packets, slices.Repeat([]packet{{flow: flow, size: 100, rank: rank, queuedAt: start}}, 1000)...)
		}
		early := play(5000, 5000, terminals, packets)[:1000]
		if ranking := len(slices.DeleteFunc(early, func(p packet) bool { return p.rank == reply })); ranking < 450 || ranking > 550 {
			t.Errorf("behind %q, %d packets of 1000 were the ranking's", terminals, ranking)
		}
	}
}

func TestAnOldBacklogTakesOnlyItsShareFromTheRanking(t *testing.T) {
	const rate, flows = 15_000, 300
	var packets []packet
	for flow := range flows {
		packets = append(packets, slices.Repeat([]packet{{flow: flow, size: turnBytes, rank: Photo, queuedAt: start}}, 3)...)
	}
	due := start.Add(20 * time.Second)
	for flow := range 70 {
		packets = append(packets, packet{flow: flows + flow, size: turnBytes, rank: Ranking, queuedAt: due})
	}
	sent := play(rate, 0, make([]string, flows+70), packets)
	sent = slices.DeleteFunc(sent, func(p packet) bool { return p.sentAt.Before(due) })[:80]
	if photos := len(slices.DeleteFunc(sent, func(p packet) bool { return p.rank == Ranking })); photos != 80/lateShare {
		t.Errorf("photos had %d turns of 80", photos)
	}
}

func TestOtherTrafficLeavesTheFlowsTheirTurnsAfterTheRateHasFallen(t *testing.T) {
	const rate, step = 250_000, 10 * time.Millisecond
	x, now, turns := NewExit(rate, func(time.Time) {}), start, 0
	f := x.Join("", 0, nil)
	x.own.fall(now, rate/4)
	for range 300 {
		if x.Count(now, rate*9/10/100); !f.freeAt().After(now) {
			f.Sent(now, 100)
			turns++
		}
		now = now.Add(step)
	}
	if turns < 60 {
		t.Errorf("a flow had %d turns in 3 s", turns)
	}
}

// Three chance losses have lowered the rate, and the hub then sends the other hubs 30 KB a second for 10 s.
func TestOtherTrafficSilencesNoFlowOnALineOfUnknownRate(t *testing.T) {
	waitOn := func(declared float64) time.Duration {
		x, now := NewExit(declared, func(time.Time) {}), start
		f := x.Join("", 0, nil)
		x.own.fall(now, 9000)
		for range 100 {
			x.Count(now, 3000)
			now = now.Add(100 * time.Millisecond)
		}
		return f.freeAt().Sub(now)
	}
	if wait := waitOn(250_000); wait > time.Second {
		t.Fatalf("on a declared line, a flow waits %v", wait)
	}
	var wrong error
	if wait := waitOn(0); wait > time.Second {
		wrong = fmt.Errorf("a flow waits %v", wait)
	}
	knownbug.Always(t, "chance-losses-silence-a-leader", wrong)
}

func TestFlowsThatAskAtOneMomentForTheirTurnsGoOneByOne(t *testing.T) {
	now, wakeAt := start, time.Time{}
	x := NewExit(1000, func(at time.Time) { wakeAt = at })
	var flows [3]*Flow
	var sentAt []time.Time
	for i := range flows {
		flows[i] = x.Join("", 0, func() {
			if flows[i].HasTurn(now, Ranking) {
				flows[i].Sent(now, 5000)
				sentAt = append(sentAt, now)
			}
		})
		if flows[i].HasTurn(now, Ranking) {
			t.Fatalf("flow %d may go before the others have been counted", i)
		}
	}
	for !wakeAt.IsZero() {
		now, wakeAt = wakeAt, time.Time{}
		x.Serve(func() time.Time { return now })
	}
	if len(sentAt) != len(flows) || sentAt[2].Sub(sentAt[1]) < 5*time.Second {
		t.Errorf("they sent at %v", sentAt)
	}
}

func TestOnlyPacketsThatCannotWaitAskOtherTrafficForRoom(t *testing.T) {
	for rank, want := range map[Rank]bool{reply: true, Ranking: true, Dispatch: true, Spare: false, Photo: false} {
		for _, terminalIsBusy := range []bool{false, true} {
			x := NewExit(250_000, func(time.Time) {})
			f := x.Join("t", 16_000, nil)
			if terminalIsBusy {
				f.Sent(start, 16_000)
			}
			x.Count(start, 100_000)
			if f.MaySend(start, rank) || x.IsAwaited(start) != (want && !terminalIsBusy) {
				t.Errorf("rank %v, behind a terminal that is busy: %v", time.Duration(rank), terminalIsBusy)
			}
		}
	}
}

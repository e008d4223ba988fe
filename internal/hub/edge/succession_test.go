package edge

import (
	"context"
	"fmt"
	"maps"
	"net"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/peers"
)

// lineOf returns a line of 2 Mbit/s, on which a ranking is due until a time.
func lineOf(isFar bool, rankedAt time.Time) *peers.Spare {
	var s peers.Spare
	s.Share(peers.Line{Kbps: 2000, IsFar: func() bool { return isFar }, RankingDue: func() bool { return time.Now().Before(rankedAt) }, Sent: func(int) {}})
	return &s
}

func withoutEmpty(b Briefings) Briefings {
	maps.DeleteFunc(b, func(_ string, values map[string][]byte) bool { return len(values) == 0 })
	return b
}

func TestASuccessorEndsWithTheLeadersBriefingsHoweverOftenItsStreamBreaks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			leader, successor, links, want := &Succession{}, &Succession{epoch: time.Minute}, &Links{}, Briefings{}
			leader.Begin(links)
			isFar, end := rapid.Bool().Draw(t, "far"), func() {}
			connect := func() {
				end()
				near, far := net.Pipe()
				ctx, cancel := context.WithCancel(context.Background())
				end = cancel
				go successor.receive(far)
				go brief(ctx, near, links.outgoing, lineOf(isFar, time.Time{}))
				synctest.Wait()
			}
			connect()
			for range rapid.IntRange(1, 40).Draw(t, "changes") {
				change := briefing{subject{fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "cloudlet")), fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "key"))}, make([]byte, rapid.IntRange(0, 3).Draw(t, "size")*9000)}
				want.set(change)
				links.Brief(change.cloudlet, change.key, change.data)
				if time.Sleep(time.Duration(rapid.IntRange(0, 100).Draw(t, "pause")) * time.Millisecond); rapid.IntRange(0, 10).Draw(t, "breaks") == 0 {
					connect()
				}
			}
			time.Sleep(time.Minute)
			end()
			next := &Links{}
			if successor.Begin(next); !reflect.DeepEqual(withoutEmpty(next.TakeBriefings()), withoutEmpty(want)) {
				t.Error("the successor holds other briefings")
			}
			time.Sleep(time.Hour)
		})
	})
}

func TestBriefingsLeaveAFarHubsLineToTheRanking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, successor, links := &Succession{}, &Succession{}, &Links{}
		leader.Begin(links)
		for i := range 2000 {
			links.Brief(fmt.Sprint(i), "votes", make([]byte, 500))
		}
		near, far := net.Pipe()
		began := time.Now()
		go successor.receive(far)
		go brief(t.Context(), near, links.outgoing, lineOf(true, began.Add(2*time.Second)))
		for _, c := range []struct {
			after       time.Duration
			least, most int
		}{{1900 * time.Millisecond, 0, 0}, {6 * time.Second, 900, 1100}, {11 * time.Second, 2000, 2000}} {
			time.Sleep(time.Until(began.Add(c.after)))
			successor.mu.Lock()
			if got := len(successor.given); got < c.least || got > c.most {
				t.Errorf("%d have come after %v", got, c.after)
			}
			successor.mu.Unlock()
		}
		near.Close()
		time.Sleep(time.Hour)
	})
}

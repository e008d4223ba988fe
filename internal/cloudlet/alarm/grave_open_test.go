package alarm

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

// inBubble runs a case in virtual time.
func inBubble(t *testing.T, play func(*bench) error) (wrong error) {
	synctest.Test(t, func(t *testing.T) { wrong = play(newBench(t)) })
	return wrong
}

// stillWaits is nil if a sender's call has arrived five seconds from now.
func (l *meteredLink) stillWaits(reporter string) error {
	time.Sleep(5 * time.Second)
	if at := l.arrival(reporter); at.IsZero() || at.After(time.Now()) {
		return fmt.Errorf("the call of %s still waits after 5 s", reporter)
	}
	return nil
}

func TestSeveralTicksInOneEpochFindRoomOnTheSmallestBudget(t *testing.T) {
	ticks := func(count int) error {
		return inBubble(t, func(b *bench) (wrong error) {
			b.Uplink.BudgetBytes, b.Rules().Settings.EpochMs = 12_000, 300_000
			b.restart()
			b.save(ordinaryCalls(500, false)...)
			link := b.stream(6000)
			time.Sleep(time.Minute)
			for n := range count {
				mother := fmt.Sprint("mother-", n)
				b.save(report.Report{Reporter: mother, Text: trapped, Danger: true})
				wrong = errors.Join(wrong, link.stillWaits(mother))
			}
			return wrong
		})
	}
	must(0, ticks(1))
	knownbug.Always(t, "grave-calls-outrun-their-room", ticks(8))
}

// behindALog has a plea in a log that the cloudlet has yet to read. The reports before it take 7.5 s.
func behindALog(t *testing.T, plea string, after int) error {
	return inBubble(t, func(b *bench) error {
		b.alarm.reports = slowLog{b.Log}
		chatter := []report.Report{{Text: "good morning"}}
		b.save(slices.Concat(slices.Repeat(chatter, 1500), []report.Report{says("mother", plea, "")}, slices.Repeat(chatter, after))...)
		link := b.stream(1 << 20)
		wrong := link.stillWaits("mother")
		time.Sleep(time.Minute)
		must(0, link.stillWaits("mother"))
		return wrong
	})
}

func TestNoCallWaitsForALongLogToBeRead(t *testing.T) {
	must(0, behindALog(t, dyingBaby, 0))
	knownbug.Always(t, "call-waits-for-an-unread-log", behindALog(t, atElm, 0))
	knownbug.Always(t, "call-waits-for-an-unread-log", behindALog(t, dyingBaby, 1500))
}

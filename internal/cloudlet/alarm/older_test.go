package alarm

import (
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/call"
)

func TestAPostGetsANeighboursOlderCallsLastThoughALinkEndsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, older := newBench(t), new(Older)
		b.save(says("closed", atElm, ""), says("forgotten", trapped, ""), says("forgotten", "18 Cypress Lane", ""), says("chatter", "good morning", ""), says("today", trapped, ""))
		d := newBoard(b)
		for _, want := range []string{"ope|||1", "ope|18 Cypress Lane||2, ope|||1"} {
			b.restart()
			b.alarm.SendOlder(older, func(seq uint64) bool { return seq == 1 })
			link := newTap(t.Context(), b.alarm, *must(call.DecodeCursor(b.alarm.Skipping(b.cursor.Encode(), 4))))
			time.Sleep(time.Minute)
			if d.commit(link.next()); summary(d.rows()) != want {
				t.Errorf("the rows are %s, and not %s", summary(d.rows()), want)
			}
		}
	})
}

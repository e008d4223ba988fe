package alarm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
)

// The model counts the pleas that were saved since the last link ended.
func TestACloudletWithoutALinkCountsItsWaitingCalls(t *testing.T) {
	d, dice, waiting := newBoard(newBench(t)), rand.New(rand.NewPCG(1, 7)), 0
	watch := func() *watcher { return &watcher{Alarm: d.alarm, now: d.alarm.loadBacklog()} }
	w := watch()
	for n := range 40 {
		switch dice.IntN(5) {
		case 0, 1:
			d.save(says(fmt.Sprint("phone-", n), atElm, ""))
			waiting++
		case 2:
			d.save(says(fmt.Sprint("phone-", n), "The power is out", ""))
		case 3:
			d.restart()
			w = watch()
		default:
			link, cut := context.WithCancel(t.Context())
			d.link, d.linked, waiting = link, false, 0
			d.settle()
			cut()
		}
		if w.look(); d.alarm.Waiting() != waiting {
			t.Fatalf("after step %d it counts %d calls, and %d wait", n, d.alarm.Waiting(), waiting)
		}
	}
}

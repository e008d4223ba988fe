package alarm

import (
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
)

// The cloudlet is cut off until an hour later, when it reaches a node that stands in for the hubs. That link gives its log no time.
func TestAnActorsCallOfABootThatHeardNoHubEndsWithTheDrill(t *testing.T) {
	reachesTheStorm := func(heardAHub bool) bool {
		b, saved := newBench(t), time.Now()
		if b.Rules().Settings.Drill = true; heardAHub {
			b.setClock(0)
		}
		b.save(ticks("a", trapped, ""))
		batch := b.next()
		batch.Stamp(saved.Add(time.Hour))
		drillAndStorm := operation.List{{Drill: true}, {ID: operation.ID(saved.Add(30 * time.Minute).UnixMilli())}}
		e := &call.Entry{Deliveries: []call.Delivery{{Producer: b.Producer, Batch: *batch}}}
		return len(homeward.WithoutEndedDrills(e, drillAndStorm, func(string) bool { return false }).Deliveries[0].Calls) > 0
	}
	if reachesTheStorm(true) {
		t.Fatal("one that has its time reaches the storm")
	}
	var wrong error
	if reachesTheStorm(false) {
		wrong = errors.New("it is dated by its arrival, and the storm takes it for real")
	}
	knownbug.Always(t, "reboot-makes-actors-real", wrong)
}

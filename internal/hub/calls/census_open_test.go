package calls

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func TestADistrictsFirstCountHasItsClosedCalls(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("ana", 0))
	must(d.Decide(t.Context(), call.Decision{ID: d.rows()[0].ID, State: call.Closed, By: "ops"}, noon))
	must(d.CatchUp(t.Context(), 20*Patience))
	c := &census{homes: newHomes(&rules.Rules{}, func(string) *geo.Point { return nil })}
	closed := func() (sum int) {
		for _, n := range c.counts() {
			sum += n.Closed
		}
		return sum
	}
	var wrong error
	c.wasRead = func() {
		if n := closed(); n != 1 {
			wrong = fmt.Errorf("its first readers are told of %d closed calls", n)
		}
	}
	if must(d.view(func(x index) error { return c.readAll(x, func() bool { return false }) })); closed() != 1 {
		t.Errorf("in the end it has %d closed calls", closed())
	}
	knownbug.Always(t, "closed-count-low-after-a-start", wrong)
}

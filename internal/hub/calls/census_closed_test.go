package calls

import (
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func TestNoCountOfADistrictsClosedCallsIsTooLow(t *testing.T) {
	defer func(was int) { fewClosed = was }(fewClosed)
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	d.deliver(d.from("ana", 0))
	must(d.Decide(t.Context(), call.Decision{ID: d.rows()[0].ID, State: call.Closed, By: "ops"}, noon))
	must(d.CatchUp(t.Context(), 20*Patience))
	for _, fewClosed = range []int{1, 0} {
		c := &census{homes: newHomes(&rules.Rules{}, func(string) *geo.Point { return nil })}
		var told []Counts
		c.wasRead = func() { told = append(told, c.counts()[""]) }
		must(d.view(func(x index) error { return c.readAll(x, func() bool { return false }) }))
		whole := Counts{Closed: 1}
		if first := []Counts{{LacksClosed: true}, whole}[fewClosed]; told[0] != first || told[len(told)-1] != whole {
			t.Errorf("if readers wait for %d, they are told %+v", fewClosed, told)
		}
	}
}

package calls

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/geo"
)

func TestACloudletIsToldOfItsNeighboursCallersOnce(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	fleet := &Fleet{Epoch: 10 * time.Millisecond, Sites: map[string]*geo.Point{}, Budgets: map[string]int64{"p0": 12_000}}
	var want, got []uint64
	for n := range neighbours + 3 {
		producer := fmt.Sprint("p", n)
		fleet.Sites[producer] = new(geo.FromDegrees(29, -90).Move(int64(n)*1000, 0))
		var batch call.Batch
		for house := range 40 {
			reporter := fmt.Sprint(producer, "-", house)
			batch.Calls = append(batch.Calls, d.from(reporter, 0), d.from(reporter, 900))
			if n > 0 && n <= neighbours {
				want = append(want, call.SenderKey(reporter))
			}
		}
		check(d.book.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: producer, Batch: batch}}}))
	}
	c := NewCollector(d.Register, time.Now, func() bool { return false })
	c.Fleet = func() *Fleet { return fleet }
	var through uint64
	for len(got) < len(want) { // each link ends after two lists
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		up, down, told, lists := make(chan []byte, 9), make(chan []byte, 9), make(chan struct{}), 0
		go func() { c.tell(ctx, "p0", dispatch.NewAsker(ctx, pipe{down, up})); close(told) }()
		dispatch.Serve(ctx, pipe{up, down}, map[dispatch.Topic]dispatch.Handler{dispatch.Callers: func(_ context.Context, question []byte) ([]byte, error) {
			news := check(call.DecodeCallers(question))
			for _, caller := range news.List {
				got = append(got, caller.Sender)
			}
			through, lists = max(through, news.Through), lists+min(len(news.List), 1)
			if len(question) > 12_000/tellShare {
				t.Errorf("a question has %d bytes", len(question))
			}
			if lists == 2 || len(got) >= len(want) {
				stop()
			}
			return (&call.Callers{Through: through}).Encode(), nil
		}})
		stop()
		if <-told; lists == 0 {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("it was told of %d callers, and %d are its neighbours'", len(got), len(want))
	}
}

func TestAFarCloudletIsToldOfACaller(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	fleet := &Fleet{Sites: map[string]*geo.Point{"p1": new(geo.FromDegrees(30, -90))}}
	for n := range neighbours + 1 {
		fleet.Sites[fmt.Sprint("south-", n)] = new(geo.FromDegrees(29, -90))
	}
	told := func() error {
		d.rows()
		return d.view(func(x index) error {
			if len(x.callersFor(fleet, "p1", 0, 300).List) > 0 {
				t.Error("a cloudlet is told of its own callers")
			}
			if len(x.callersFor(fleet, "south-0", 0, 300).List) == 0 {
				return errors.New("a cloudlet is told of no caller beyond its nearest")
			}
			return nil
		})
	}
	d.deliver(d.from("a", 0))
	if err := told(); err != nil {
		t.Error("in a quiet fleet,", err)
	}
	var many []call.Call
	for n := range fewCallers {
		many = append(many, d.from(fmt.Sprint(n), 0))
	}
	d.deliver(many...)
	knownbug.Always(t, "later-word-at-a-far-cloudlet", told())
}

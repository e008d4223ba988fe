package fleet

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/config"
)

func TestThePartsOfATerminalsBudgetNeverExceedIt(t *testing.T) {
	const epoch = 5 * time.Minute
	rapid.Check(t, func(t *rapid.T) {
		total := rapid.Int64Range(MinBudgetBytes, 4_000_000).Draw(t, "total")
		draw := func(n int) Producer {
			return Producer{ID: fmt.Sprint("p", n), Kbps: 512, UplinkID: "t", BudgetBytes: rapid.SampledFrom([]int64{0, 12_000, 500_000}).Draw(t, "own")}
		}
		f := &Fleet{Uplinks: []Terminal{{ID: "t", Kbps: 128, BudgetBytes: total}}}
		for n := range rapid.IntRange(1, 20).Draw(t, "cloudlets") {
			f.Producers = append(f.Producers, draw(n))
		}
		var fleet []config.Enrolled
		for _, p := range f.Producers {
			u := f.Uplink(p, epoch)
			if even := total / int64(len(f.Producers)); u.Kbps != 128 || u.BudgetBytes > p.Budget(epoch) || u.BudgetBytes < min(p.Budget(epoch), even, max(even*4/5, amplePart)) {
				t.Fatalf("%s has %+v", p.ID, u)
			}
			fleet = append(fleet, config.Enrolled{ID: p.ID, Uplink: u})
		}
		for range 10 {
			var sum int64
			for _, e := range fleet {
				sum += e.BudgetBytes
			}
			if sum > total {
				t.Fatalf("the parts add up to %d of %d", sum, total)
			}
			n := rapid.IntRange(0, len(fleet)).Draw(t, "enrolled")
			p := draw(n)
			if u, err := p.UplinkAmong(fleet, epoch); err == nil && n < len(fleet) {
				fleet[n].Uplink = u
			} else if err == nil {
				fleet = append(fleet, config.Enrolled{ID: p.ID, Uplink: u})
			}
		}
	})
}

package custody

import (
	"errors"
	"testing"

	"crest/internal/model/report"
)

func TestACarrierThatCannotMakeCopiesReadyHoldsUpNoOther(t *testing.T) {
	runOf := func(first string) report.Runs {
		return report.Runs{{First: report.OriginID{Producer: first, Boot: 1, Counter: 1}, Count: 3}}
	}
	s := situation{latest: 9, open: 10, window: 6, fleet: map[string]cloudlet{
		"full":  {present: true, listed: true, held: runOf("a").Union(runOf("b"))},
		"sound": {present: true, listed: true, held: runOf("b").Union(runOf("c"))},
	}}
	next := s.withReadyCarriers(nil, s.decide(nil), func(carrier string, _ report.Runs) (int64, error) {
		if carrier == "full" {
			return 0, errors.New("no space left on device")
		}
		return 15, nil
	})
	if len(next) != 2 {
		t.Fatalf("settled are %+v", next)
	}
	for _, c := range next {
		if c.Carrier != "sound" || c.Until != 15 {
			t.Errorf("settled is %+v", c)
		}
	}
}

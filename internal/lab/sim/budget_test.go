package sim

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/rules"
	"crest/internal/workload/generate"
)

// leftOutBesideCalls has eight cloudlets on the smallest budget, with 250 reports each in an epoch. It passes over the two epochs that bring the first catalog.
func leftOutBesideCalls(t *testing.T, callBytes int) error {
	const epochs = 6
	o := generate.Daily()
	o.Seed, o.Cloudlets, o.ReportsPerHour, o.Duration = 790201, 8, 24_000, epochs*epoch
	w, err := generate.New(o)
	if err != nil {
		t.Fatal(err)
	}
	s := Scenario{Fleet: w.Fleet, CallBytes: callBytes}
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].BudgetBytes = 12_000
	}
	if s.Rules, err = (rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		s.Reports = append(s.Reports, r.Line)
	}
	result, missing := mustRun(t, s), 0
	for n := int64(2); n < epochs; n++ {
		missing += len(inEpoch(s, result, n)[0].Missing)
	}
	if missing > 0 {
		return fmt.Errorf("four first rankings lack %d cloudlets in all", missing)
	}
	return nil
}

func TestABacklogOfCallsCostsNoCloudletItsRanking(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "calls-crowd-out-a-ranking", leftOutBesideCalls(t, 7000))
}

package ledger_test

import (
	"slices"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/operation"
)

func TestEachCloudletIsToldOfADrillsRealCallers(t *testing.T) {
	dir, b := t.TempDir(), ledger.Beginning{Operation: storm, Handovers: map[string]operation.Handover{"p0": {}, "p1": {}}, RealCallers: []uint64{3, 7}}
	l := switched(t, lt.Open(t, dir), dir, b)
	for cloudlet := range b.Handovers {
		if told := l.OrderFor(cloudlet).Handovers[storm.ID].RealCallers; !slices.Equal(told, b.RealCallers) {
			t.Errorf("%s is told of %v", cloudlet, told)
		}
	}
}

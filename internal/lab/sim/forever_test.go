package sim

import (
	"testing"

	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func TestACloudletThatIsCutForEverIsMissingUntilTheReportsEnd(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 3)
	lost := s.Fleet.Producers[7].ID
	s.Faults = []workload.Fault{{AtS: 400, ForS: workload.ForeverS, Producer: lost, Fault: workload.Cut}}
	if last := inEpoch(s, mustRun(t, s), 2)[0]; len(last.Missing) != 1 || last.Missing[0].ID != lost {
		t.Errorf("the last epoch with reports lacks %+v, want %s", last.Missing, lost)
	}
}

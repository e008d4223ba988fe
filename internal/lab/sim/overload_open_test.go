package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/workload"
)

func TestAHubThatIsLateAtEveryEpochStillPublishesThoseThatItMissed(t *testing.T) {
	t.Parallel()
	starves := func(learning time.Duration) error {
		s := paced(t, 5*time.Second, 20)
		s.Learning, s.Ranking, s.Background = learning, learning/3, learning/3
		s.Fleet.Producers = s.Fleet.Producers[:2]
		s.Reports = slices.DeleteFunc(s.Reports, func(r workload.Line) bool { return r.Producer > s.Fleet.Producers[1].ID })
		_, err := Run(s)
		if err != nil && !strings.Contains(err.Error(), "never all published") {
			t.Fatal(err)
		}
		return err
	}
	if err := starves(3 * time.Second); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "late-hub-starves-missed-epochs", starves(7*time.Second))
}

package mirror

import (
	"fmt"
	"testing"
	"time"
)

// The cloudlet's whole machine is put back from an image, so no witness tells it that it is short. Both lives
// give out seq 3, and only one report can keep that. Each keeps the origin of its receipt, and its place in the order.
func TestAMergeKeepsTheOrderAndTheOriginsOfReceipts(t *testing.T) {
	for _, hearsHub := range []bool{true, false} {
		t.Run(fmt.Sprint("hears a hub: ", hearsHub), func(t *testing.T) {
			s, c, _ := scenario(t)
			older := c.image()
			hear := func(hubTime time.Time) {
				if hearsHub {
					must(t, c.SetClock(hubTime, time.Now(), 0))
				}
			}
			s.startCloudlet()
			s.awaitStep()
			hear(time.Now())
			s.saveInStep("earlier", 3)
			earlier, err := c.Get(3)
			must(t, err)
			s.loseDisk(older)
			s.stopMirror()
			s.startAlone()
			hear(time.Now().Add(time.Minute))
			later := c.save("later")
			must(t, later.Err)
			c.Counted(c.Head())
			s.startMirror()
			s.awaitStep()

			if got, err := c.names(); len(got) != 4 || err != nil {
				t.Fatalf("it holds %v, %v", got, err)
			}
			moved, err := c.FindOrigin(earlier.Report.Origin.ID)
			must(t, err)
			kept, err := c.FindOrigin(later.Origin)
			must(t, err)
			if retry := c.save("earlier"); retry.Origin != earlier.Report.Origin.ID || moved.Report.Precedes != kept.Seq {
				t.Errorf("a retry gets %+v, and the report precedes %d", retry, moved.Report.Precedes)
			}
			if origin := moved.Report.Origin; !origin.Latest.Equal(earlier.Report.Origin.Latest) || origin.SurelyBefore(kept.Report.Origin) != hearsHub {
				t.Errorf("%+v has become %+v, beside %+v", earlier.Report.Origin, origin, kept.Report.Origin)
			}
		})
	}
}

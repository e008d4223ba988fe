package alarm

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// reachesARow has Ana call at cloudlet 0 and, while nobody has closed her row, write again after a pause.
func reachesARow(t *testing.T, pause time.Duration, cloudlet int, text string) (shown bool) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 0, 2)
		_, _, err := f.sites[0].Log.Save(t.Context(), &report.Report{Reporter: "ana", Text: "We are trapped", Danger: true}, nil)
		must(0, err)
		time.Sleep(pause)
		must(0, f.sites[cloudlet].Log.SetClock(time.Now(), time.Now(), time.Millisecond)) // A log's clock does not follow virtual time.
		_, _, err = f.sites[cloudlet].Log.Save(t.Context(), &report.Report{Reporter: "ana", Text: text}, nil)
		must(0, err)
		time.Sleep(10 * time.Minute)
		shown = f.texts()[text] == "ana"
	})
	return shown
}

func TestACallerWritesAgainHoursLater(t *testing.T) {
	const address, plea = "12 Oak Street", "We are still trapped, please help"
	for name, c := range map[string]struct {
		pause    time.Duration
		cloudlet int
		text     string
	}{
		"an address elsewhere, just in time": {call.FollowFor - time.Second, 1, address},
		"an address at the same cloudlet":    {4 * time.Hour, 0, address},
		"a plea elsewhere":                   {4 * time.Hour, 1, plea},
	} {
		if !reachesARow(t, c.pause, c.cloudlet, c.text) {
			t.Errorf("%s is in no row", name)
		}
	}
	var wrong error
	if !reachesARow(t, 4*time.Hour, 1, address) {
		wrong = errors.New("her address, sent to another cloudlet after four hours, is in no row")
	}
	knownbug.Always(t, "late-word-at-another-cloudlet", wrong)
}

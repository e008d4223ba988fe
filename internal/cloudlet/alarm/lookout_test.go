package alarm

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature/featuretest"
)

func TestACorrectionThatMakesAGraveCallDoesNotWaitForTheLogToBeRead(t *testing.T) {
	doubtful := featuretest.Doubtful()[0]
	for first, then := range map[string]report.Report{doubtful: {Text: doubtful + "\nYes", Danger: true}, trapped: {Text: dyingBaby}} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t)
			b.alarm.reports = slowLog{b.Log}
			b.save(slices.Repeat([]report.Report{{Text: "good morning"}}, 1500)...)
			then.Reporter, then.CorrectsID = "bob", "1"
			b.save(report.Report{Reporter: "bob", ID: "1", Text: first})
			b.save(then)
			link := b.stream(1 << 20)
			if time.Sleep(3 * time.Second); !slices.Equal(link.textsOf("bob"), []string{then.Text}) {
				t.Errorf("at first, the hubs have %q", link.textsOf("bob"))
			}
			if time.Sleep(time.Minute); !slices.Contains(link.textsOf("bob"), first) {
				t.Errorf("in the end, the hubs have %q", link.textsOf("bob"))
			}
		})
	}
}

func TestTheLookoutLooksUpBetweenLongReports(t *testing.T) {
	b := newBench(t)
	b.save(slices.Repeat([]report.Report{{Text: strings.Repeat("good morning ", lookoutBytes/30)}}, 5)...)
	unread, s := stretch{0, b.Log.Head()}, &session{cursor: &call.Cursor{}}
	for _, want := range []uint64{3, 1, 0} {
		if goesOn := b.alarm.lookBack(s, &unread); unread.through != want || goesOn != (want > 0) {
			t.Fatalf("it has read back to %d, and not to %d", unread.through, want)
		}
	}
}

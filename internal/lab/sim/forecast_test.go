package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
)

func TestAnEntrantsQuietHoldersHearOfItBeforeTheCutAndNoCountChanges(t *testing.T) {
	t.Parallel()
	s := wide(t)
	holder := s.Fleet.Producers[len(s.Fleet.Producers)-1].ID
	addLeak(&s, 2*epoch+time.Minute, 40, nil, holder)
	settings := s.Rules.Settings
	leaksIn := settings.EpochOf(s.Reports[0].Received) + 2

	var counts [2]map[string]message.Members
	guesses := map[string]message.Members{}
	var result *Result
	for run := range counts {
		counts[run], s.Foresees = map[string]message.Members{}, run == 1
		s.Labelled = func(cloudlet string, count rounds.Count, at time.Time) {
			switch {
			case count.Scheme != 0 && count.Epoch <= leaksIn:
				counts[run][fmt.Sprint(cloudlet, " ", count.Epoch)] = count.Members
			case count.Scheme == 0 && count.Epoch == leaksIn && at.Before(settings.End(leaksIn)):
				guesses[cloudlet] = count.Members
			}
		}
		result = mustRun(t, s)
	}
	if diff := cmp.Diff(counts[0], counts[1]); diff != "" || len(counts[0]) < 100 {
		t.Errorf("of %d counts, some differ after a guess (-without +with):\n%.2000s", len(counts[0]), diff)
	}

	events := inEpoch(s, result, 2)[0].Events
	leak := events[slices.IndexFunc(events, func(e ranking.Event) bool { return strings.Contains(e.Title, "Zorblat") })]
	guessed := 0
	for _, event := range guesses[holder] {
		if event.String() == leak.ID {
			guessed++
		}
	}
	if guessed != 40 || len(guesses) > len(s.Fleet.Producers)*3/4 {
		t.Errorf("%s heard before the cut that %d of its 40 reports are of %s, and %d cloudlets got a guess", holder, guessed, leak.ID, len(guesses))
	}
}

package gallery

import (
	"testing"
	"time"

	"crest/internal/photo"
)

// Among short epochs every answer may come after the next ranking, so that must not keep a holder from its basis.
func TestAHolderGetsABasisUnlessARevisionHasReplacedWhatItCouldNotCount(t *testing.T) {
	for name, c := range map[string]struct {
		since     counted
		wantBasis bool
	}{
		"nothing":        {counted{epoch: 1, scheme: 1}, true},
		"a revision":     {counted{epoch: 1, scheme: 2}, false},
		"the next epoch": {counted{epoch: 2, scheme: 2}, true},
	} {
		now, p := time.Unix(0, 0), newPlan(fakeFleet, func(photo.ID) int { return 0 })
		events := []ranked{{Wanted: Wanted{1, []string{"a"}}}}
		p.setOnline(p.holders["a"], true)
		p.want(now, &counted{epoch: 1, scheme: 1}, events)
		first := p.next(now).asks[0]
		p.want(now, &c.since, events)
		p.answered(now, first, photo.Answer{Uncounted: true})
		if second := p.next(now).asks[0]; len(second.bases) > 0 != c.wantBasis {
			t.Errorf("after %s, the next question has %d bases", name, len(second.bases))
		}
	}
}

package calls

import (
	"errors"
	"testing"
	"time"

	"crest/internal/model/call"
)

func TestTakingANoticeDownLeavesANewerOne(t *testing.T) {
	d, later := newDesk(t), noon.Add(time.Minute)
	notice := func(text string) call.Notice {
		return call.Notice{Text: text, Sites: []string{"p1"}, Until: noon.Add(time.Hour)}
	}
	must(d.Post(t.Context(), notice("Boil your water"), "Lee", noon))
	must(d.Post(t.Context(), notice("Evacuate now"), "Kim", later))
	for _, seen := range []time.Time{noon, later} {
		err := d.Replace(t.Context(), seen, notice(""), "Lee", later.Add(time.Second))
		standing, _ := d.Notices(t.Context(), later)
		if isStale := seen.Equal(noon); errors.Is(err, ErrMissed) != isStale || len(standing) != oneIf(isStale) {
			t.Errorf("taking down the notice of %v leaves %d, after %v", seen, len(standing), err)
		}
	}
}

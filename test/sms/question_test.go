package sms

import (
	"net/http"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/step/feature/featuretest"
)

func TestAPossiblePleaIsListedUntilItsSenderAnswers(t *testing.T) {
	t.Parallel()
	const ana, ben, cara = "+15045550156", "+15045550157", "+15045550158"
	r, texts := start(t, twilioWith(t)), featuretest.Doubtful()
	var page struct {
		Calls  []calls.Row
		Counts struct{ Open, Doubtful int }
	}
	await := func(path string, open, doubtful int) {
		t.Helper()
		r.ask(http.MethodGet, path, "", &page, func() bool {
			got := page.Counts
			page.Counts.Doubtful = 0 // A reply leaves out zeros.
			return got.Open == open && got.Doubtful == doubtful
		})
	}
	for i, phone := range []string{ana, ben, cara} {
		r.text(phone, texts[2-i])
		r.wantTexted(phone + " Saved")
	}
	await("/v1/calls", 0, 3)
	r.text(ben, "No")
	await("/v1/calls", 0, 2)

	await("/v1/calls?kind=doubtful", 0, 2)
	if len(page.Calls) != 3 || page.Calls[0].PleaChance < page.Calls[1].PleaChance || page.Calls[2].Contact != ben {
		t.Fatalf("the list is %+v", page.Calls)
	}
	r.text(ana, "yes")
	r.wantTexted(ana + " Saved")
	await("/v1/calls", 1, 1)
	if got := page.Calls; len(got) != 1 || got[0].Contact != ana || got[0].Text != texts[2]+"\nyes" {
		t.Errorf("the calls are %+v", got)
	}
}

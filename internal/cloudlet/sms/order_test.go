package sms

import (
	"net/http"
	"testing"

	"crest/internal/model/config"
)

func TestTextsThatMayBeRetriesHaveOneTimeUnlessTheGatewayGivesTheirs(t *testing.T) {
	d, log := newDesk(t, config.Kannel)
	const ana = "password=" + secret + "&from=%2B15045550156&text=no+power&id="
	fromKannel(d, ana+"1")
	d = New(config.SMS{Gateway: config.Kannel, Secret: secret}, log, builtIn, noAnswers)
	for _, rest := range []string{"1", "2", "3", "4&time=1800000000"} {
		fromKannel(d, ana+rest)
	}
	timeOf := func(seq uint64) string { saved, _ := log.Get(seq); return saved.Report.Time }
	if log.Head() != 4 || timeOf(2) == "" || timeOf(2) != timeOf(3) || timeOf(4) != "2027-01-15T08:00:00Z" {
		t.Errorf("%d are saved, with the times %q, %q and %q", log.Head(), timeOf(2), timeOf(3), timeOf(4))
	}
}

func TestKannelsSecretMayComeAsItWasTyped(t *testing.T) {
	_, log := newDesk(t, config.Kannel)
	for _, typed := range []string{"abcdefgh+jklmnopqrst", "abcdefgh%41klmnopqrst", "abcdefgh&jklm;nopqrst"} {
		d := New(config.SMS{Gateway: config.Kannel, Secret: typed}, log, builtIn, noAnswers)
		for sent, want := range map[string]int{typed: http.StatusOK, typed + "x": http.StatusForbidden, typed[:8]: http.StatusForbidden} {
			if got := fromKannel(d, "password="+sent+"&id=1&from=2&text=fire").Code; got != want {
				t.Errorf("%q gets %d", sent, got)
			}
		}
	}
}

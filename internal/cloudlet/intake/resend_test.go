package intake

import (
	"strings"
	"testing"
)

func TestAFormThatBreaksOffAgainAndAgainIsCompletedByItsResend(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form, fields := p.open("/"), []string{"text", "trapped in the attic", "danger", "on", "where", "12 Elm Street", "contact", "Ana 555"}
	body := form.filledWith(append(fields, "photo@", picture())...)
	for _, end := range []string{`"danger"`, "12 Elm", `"danger"`, "Ana 5"} {
		p.do("POST", sendPath, formType, body[:strings.Index(body, end)+len(end)])
	}
	expectPage(t, p.do("POST", sendPath, formType, body), 201, "12 Elm Street", "Photos saved: 1")
	for _, saved := range p.saved(t)[1:] {
		if saved.Report.Corrects != saved.Seq-1 {
			t.Errorf("report %d does not replace the one before: %+v", saved.Seq, saved.Report)
		}
	}
	// It has come whole, so more words may be the next person's.
	expectPage(t, p.send(form, append(fields, "people", "3")...), 409)
}

func TestACorrectionThatFirstBrokeOffLeavesNoSecondReport(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	p.send(form, "text", "Fire at 12 Elm Street")
	body := form.filledWith("text", "Fire at 21 Elm Street", "photo@", picture())
	p.do("POST", sendPath, formType, body[:len(body)-100])
	asked := p.do("POST", sendPath, formType, body)
	expectPage(t, p.send(asked, "text", "Fire at 21 Elm Street"), 201)
	standing := 0
	for _, saved := range p.saved(t) {
		if saved.Report.Withdraws {
			standing--
		} else if !saved.Report.IsCorrection() {
			standing++
		}
	}
	if standing != 1 {
		t.Errorf("%d reports stand", standing)
	}
}

package intake

import (
	"regexp"
	"slices"
	"testing"

	"crest/internal/cloudlet/store"
)

var takeBackBox = regexp.MustCompile(`type="checkbox" name="(takeback-[^"]+)"`)

// A correction to number 21 breaks off, and is sent again with other words. It may also have been
// a second person's report from the same browser, so the page asks unless the resend says all that it did.
func TestACorrectionThatBrokeOffAndChangedAgainLeavesNoSecondReport(t *testing.T) {
	for _, c := range []struct {
		resent              string
		asks, ticks, stands bool
	}{
		{resent: "Fire at 21 Elm Street"},
		{resent: "Fire at 21 Elm Street, upstairs"},
		{resent: "Help! Fire at 21 Elm Street."},
		{resent: "Fire at 210 Elm Street", asks: true, ticks: true},
		{resent: "Fire at 210 Elm Street", asks: true, stands: true},
	} {
		p := start(t).phone("192.0.2.1")
		form := p.open("/")
		p.send(form, "text", "Fire at 12 Elm Street")
		body := form.filledWith("text", "Fire at 21 Elm Street", "photo@", picture())
		p.do("POST", sendPath, formType, body[:len(body)-100])
		asked := p.send(form, "text", c.resent)
		expectPage(t, asked, 409)
		box, fields := takeBackBox.FindStringSubmatch(asked.Body.String()), []string{"text", c.resent}
		if (box != nil) != c.asks || c.asks && !asked.says("Fire at 21 Elm Street") {
			t.Fatalf("%+v: the page has the box %q", c, box)
		}
		if again := p.press(editPath, asked, fields...); takeBackBox.MatchString(again.Body.String()) != c.asks {
			t.Errorf("%+v: a change of language changes the question", c)
		}
		if c.ticks {
			fields = append(fields, box[1], "on")
		}
		expectPage(t, p.send(asked, fields...), 201)
		saved := p.saved(t)
		withdrawn := slices.ContainsFunc(saved, func(s store.Saved) bool { return s.Report.Withdraws && s.Report.Corrects == saved[1].Seq })
		if saved[1].Report.IsCorrection() || withdrawn == c.stands {
			t.Errorf("%+v: the copy that broke off is withdrawn: %t", c, withdrawn)
		}
	}
}

func TestAFormTakesBackNoReportButItsOwnBrokenCopies(t *testing.T) {
	c := start(t)
	ann, bob := c.phone("192.0.2.1"), c.phone("192.0.2.2")
	theirs, form := ann.open("/"), bob.open("/")
	body := theirs.filledWith("text", "We are trapped at 21 Elm Street", "photo@", picture())
	ann.do("POST", sendPath, formType, body[:len(body)-100])
	bob.send(form, "text", "Fire at 12 Oak Street")
	asked := bob.send(form, "text", "Fire at 14 Oak Street")
	expectPage(t, bob.send(asked, "text", "Fire at 14 Oak Street", "takeback-"+theirs.fields["id"], "on"), 201)
	if saved := c.saved(t); len(saved) != 3 {
		t.Errorf("the log has %+v", saved)
	}
}

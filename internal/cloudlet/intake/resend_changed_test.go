package intake

import (
	"errors"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/store"
)

func TestACorrectionThatBrokeOffAndChangedAgainLeavesNoSecondReport(t *testing.T) {
	copyStands := func(resent string) bool {
		p := start(t).phone("192.0.2.1")
		form := p.open("/")
		p.send(form, "text", "Fire at 12 Elm Street")
		body := form.filledWith("text", "Fire at 21 Elm Street", "photo@", picture())
		p.do("POST", sendPath, formType, body[:len(body)-100])
		asked := p.send(form, "text", resent)
		expectPage(t, asked, 409)
		expectPage(t, p.send(asked, "text", resent), 201)
		saved := p.saved(t)
		return !saved[1].Report.IsCorrection() && !slices.ContainsFunc(saved, func(s store.Saved) bool { return s.Report.Corrects == saved[1].Seq })
	}
	for _, resent := range []string{"Fire at 21 Elm Street", "Fire at 21 Elm Street, upstairs", "Help! Fire at 21 Elm Street."} {
		if copyStands(resent) {
			t.Errorf("the copy stands beside %q", resent)
		}
	}
	// The same posts come from two people at one browser, of whom the second tells of number 21.
	var wrong error
	if copyStands("Fire at 210 Elm Street") {
		wrong = errors.New("the copy that broke off stands")
	}
	knownbug.Always(t, "changed-resend-keeps-broken-copy", wrong)
}

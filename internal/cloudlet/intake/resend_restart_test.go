package intake

import (
	"errors"
	"testing"
)

func TestACorrectionThatBrokeOffBeforeARestartLeavesNoSecondReport(t *testing.T) {
	c, restart := restartable(t)
	p := c.phone("192.0.2.1")
	form := p.open("/")
	p.send(form, "text", "Fire at 12 Elm Street")
	body := form.filledWith("text", "Fire at 21 Elm Street", "photo@", picture())
	p.do("POST", sendPath, formType, body[:len(body)-100])
	restart()
	expectPage(t, p.send(p.do("POST", sendPath, formType, body), "text", "Fire at 21 Elm Street"), 201)
	wrong := errors.New("the copy that broke off stands")
	for _, saved := range p.saved(t) {
		if saved.Report.Withdraws {
			wrong = nil
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

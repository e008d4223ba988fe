package intake

import (
	"errors"
	"testing"
)

func TestTakingBackTheEarlierReportLeavesTheOneThatWasSentAsNew(t *testing.T) {
	const plea = "We are trapped by fire at 14 Oak Street"
	p := start(t).phone("192.0.2.1")
	edit := p.press(editPath, p.send(p.open("/"), "text", "A tree is down at 12 Elm Street"))
	expectPage(t, p.press(sendPath+"?do=new", edit, "text", plea), 201)
	expectPage(t, p.press(sendPath+"?do=withdraw", edit, "text", plea), 201)
	var wrong error
	for _, saved := range p.saved(t) {
		if saved.Report.Withdraws && saved.Report.Corrects == 2 {
			wrong = errors.New("the plea is taken back too")
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

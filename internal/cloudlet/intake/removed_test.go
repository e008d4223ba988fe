package intake

import "testing"

func TestARemovedPhotosPositionDoesNotComeBackWithACorrection(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	words := []string{"text", "fire", "where", "29.3141, -89.9265"}
	receipt := p.send(p.open("/"), append(words, "photo@", takenFarAway())...)
	receipt = p.send(p.press(editPath, receipt), append(words, "drop", "1")...)
	p.send(p.press(editPath, receipt), "text", "fire", "where", "12 Oak Street")
	if newest := c.newest(t); newest.Seq != 3 || newest.Report.PhotoLocation != nil {
		t.Errorf("the newest version is %+v", newest)
	}
}

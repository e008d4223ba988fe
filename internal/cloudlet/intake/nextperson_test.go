package intake

import "testing"

func TestAFormThatCameWholeIsNotCompletedUnasked(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form, first := p.open("/"), []string{"other", "on", "text", "Trapped on the roof"}
	expectPage(t, p.send(form, first...), 201)
	asked := p.send(form, append(first, "contact", "555-0101")...)
	expectPage(t, asked, 409)
	expectPage(t, p.press(sendPath+"?do=other", asked, "text", "Trapped on the roof", "contact", "555-0101"), 201)
	p.holds(t, 2, 2)
}

func TestWhoeverComesAfterFinishIsAnotherSender(t *testing.T) {
	for _, cookies := range []bool{true, false} {
		p := start(t).phone("192.0.2.1")
		if !cookies {
			p.cookies = nil
		}
		form := p.open("/")
		for i, text := range []string{"Child trapped in a car", "Please check on my dog", "No water"} {
			expectPage(t, p.send(form, "text", text), 201)
			p.holds(t, i+1, i+1)
			form = p.open("/?turn=" + form.fields["turn"] + "&done=" + form.fields["id"])
		}
	}
}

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

func TestAfterADeviceIsHandedOnItsStartPageHasAnotherSender(t *testing.T) {
	for _, leave := range []string{"Report for a different person", "Finish, and hide"} {
		for _, cookies := range []bool{true, false} {
			p := start(t).phone("192.0.2.1")
			if !cookies {
				p.cookies = nil
			}
			for i, text := range []string{"We are trapped on the roof", "We have been rescued", "No water"} {
				expectPage(t, p.send(p.open("/"), "text", "Tree down"), 201)
				receipt := p.send(p.open("/"), "text", text)
				p.holds(t, 2*i+2, i+1)
				p.open(receipt.link(leave))
			}
		}
	}
}

func TestALinkToSendAnotherReportEndsWithItsSendersTurn(t *testing.T) {
	for _, cookies := range []bool{true, false} {
		p := start(t).phone("192.0.2.1")
		if !cookies {
			p.cookies = nil
		}
		another := p.send(p.open("/?as=new"), "text", "We are trapped on the roof").link("Send another report")
		receipt := p.send(p.open(another), "text", "Tree down")
		p.holds(t, 2, 1)
		p.open(receipt.link("Finish, and hide"))
		p.send(p.open(another), "text", "We have been rescued")
		p.holds(t, 3, 2)
	}
}

func TestWithoutCookiesFinishClosesEachOfTheSendersReports(t *testing.T) {
	for _, leave := range []string{"Finish, and hide", "Blank form for someone else"} {
		p := start(t).phone("192.0.2.1")
		p.cookies = nil
		first := p.send(p.open("/"), "text", "fire at Pelican Bridge")
		last := p.open("/")
		if leave == "Finish, and hide" {
			last = p.send(last, "text", "No water")
		}
		p.open(last.link(leave))
		expectPage(t, p.press(sendPath+"?do=withdraw", first), 410)
		expectPage(t, p.press(sendPath+"?do=withdraw", p.send(p.open("/"), "text", "Tree down")), 201, "Taken back")
	}
}

func TestAVolunteersOwnReportIsNotTheLastFamilys(t *testing.T) {
	for _, browser := range browsers[:2] {
		p := browser(start(t), 1)
		own := p.send(p.open("/"), "text", "Tree down")
		family := p.send(p.open(own.link("Send another")), "other", "on", "text", "They are trapped on the roof")
		again := p.send(p.open(family.link("Send another")), "text", "We are all safe now")
		if got := again.fields["reporter"]; got != own.fields["reporter"] || got == family.fields["reporter"] {
			t.Errorf("it is saved as %s; the volunteer is %s, and the family %s", got, own.fields["reporter"], family.fields["reporter"])
		}
	}
}

func TestTheNextPersonIsOneReporterOnAllTheirForms(t *testing.T) {
	for _, cookies := range []bool{true, false} {
		p := start(t).phone("192.0.2.1")
		if !cookies {
			p.cookies = nil
		}
		first := p.send(p.open("/"), "text", "Tree down")
		p.send(p.open(first.link("Report for a different person")), "text", "We are trapped")
		p.send(p.open("/"), "text", "We are at 12 Elm Street")
		p.holds(t, 3, 2)
	}
}

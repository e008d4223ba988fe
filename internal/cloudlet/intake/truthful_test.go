package intake

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/cloudlet/store"
	"crest/internal/photo/phototest"
)

func TestFinishingClosesAReportToTheNextPerson(t *testing.T) {
	for _, cookies := range []bool{true, false} {
		p := start(t).phone("192.0.2.1")
		if !cookies {
			p.cookies = nil
		}
		form := p.open("/")
		typed := []string{"text", "fire at Pelican Bridge", "contact", "Ana 555"}
		receipt := p.send(form, typed...)
		next := p.open(receipt.link("Report for a different"))
		for name, got := range map[string]shown{
			"editing": p.press(editPath, receipt), "taking back": p.press(sendPath+"?do=withdraw", receipt), "resending": p.send(form, typed...),
		} {
			if got.says("Ana 555") || got.says("fire at") || !got.says("is closed") {
				t.Errorf("with cookies %t, %s gives %d", cookies, name, got.Code)
			}
		}
		p.holds(t, 1, 1)
		if typedOver := p.send(form, "text", "gas leak at Peñón"); typedOver.Code != 201 || typedOver.says("fire at") {
			t.Errorf("typing over the form gives %d", typedOver.Code)
		}
		expectPage(t, p.press(sendPath+"?do=withdraw", p.send(next, "text", "no water")), 201, "Taken back")
		p.holds(t, 4, 3)
	}
}

func TestInABrowserBackShowsNothingOfWhoeverHasFinished(t *testing.T) {
	c, ctx := start(t), browse(t, "en", false)
	act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)),
		enter("text", "fire at Pelican Bridge"), enter("contact", "Ana 555"), click("send"), chromedp.WaitVisible(css(".saved")))
	follow(ctx, t, `document.querySelector('a[href*="as=new"]').click()`, `location.search.includes('as=new')`)
	for range 2 {
		get(ctx, t, chromedp.Evaluate[bool](`window.left = true`))
		follow(ctx, t, `history.back()`, `!window.left && location.pathname === '/' && text.value + contact.value === ''`)
	}
}

// follow runs a script that leaves the page, and waits for a condition on the next.
func follow(ctx context.Context, t *testing.T, script, condition string) {
	t.Helper()
	leave(ctx, t, script)
	settle(ctx, t, condition, true)
}

func TestAChangedFormDefaultsToNoCorrectionInEitherLanguage(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	p.send(form, "text", "fire at Pelican Bridge")
	asked := p.send(form, "text", "no water")
	for _, got := range []shown{asked, p.press(editPath+"?lang=es", asked, "text", "no water")} {
		_, first, _ := strings.Cut(got.Body.String(), "<button")
		if first, _, _ = strings.Cut(first, ">"); !strings.Contains(first, "do=") || !got.says("fire at Pelican Bridge") || !got.says(`role="alert"`) {
			t.Errorf("Enter presses <button%s>, or the warning is gone", first)
		}
	}
}

func TestAFixForSomeoneElseIsNoSecondVote(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	last := p.send(form, "other", "on", "text", "trapped at 12 Elm St")
	for _, fix := range []string{"trapped at 21 Elm St", "trapped at 21 Elm Ave"} {
		asked := p.send(form, "other", "on", "text", fix)
		expectPage(t, asked, 409, "Saved before")
		last = p.send(asked, "text", fix)
	}
	expectPage(t, p.press(sendPath+"?do=withdraw", last), 201, "Taken back", "stays with the responders")
	p.holds(t, 4, 1)
}

func TestAPlaceThatLeadsNowhereGetsNoGreenReceipt(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	for where, isGreen := range map[string]bool{
		"Attic": false, "Apt 3": false, "Mom's house": false, "///index.home.raft": false, "Toyota Camry": false, "Room 204": false, "45 Oak Street": true,
	} {
		if got := p.send(p.open("/"), "text", "We are trapped, water rising", "where", where); got.says(green) != isGreen || got.says("where is it?") == isGreen {
			t.Errorf("%q: green is %t", where, !isGreen)
		}
	}
}

func TestAHeldReportGetsNoGreenReceipt(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	if err := p.store.Suspend(t.Context(), store.Holding); err != nil {
		t.Fatal(err)
	}
	receipt := p.send(p.open("/"), "text", "Pelican Bridge is down")
	expectPage(t, receipt, 202, `class="doubtful"`, "does not count yet")
	expectPage(t, p.press(sendPath+"?do=withdraw", receipt), 202, `class="doubtful"`, "does not count yet")
}

func TestAnotherStationDoesNotSayThatItTookAReportBack(t *testing.T) {
	first, second := start(t).phone("192.0.2.1"), start(t).phone("192.0.2.1")
	receipt := first.send(first.open("/"), "text", "Pelican Bridge is down")
	expectPage(t, second.send(receipt, "text", "Pelican Bridge is on fire"), 201, `class="doubtful"`, "not at this station")
	receipt = first.send(first.open("/"), "text", "Pelican Bridge is down")
	if got := second.press(sendPath+"?do=withdraw", receipt); got.says(green) || got.says("no longer counts") || !got.says("Not taken back") {
		t.Errorf("got %s", got.Body)
	}
}

func TestAFormThatBreaksOffKeepsNoHalfFieldAndItsResendCompletesIt(t *testing.T) {
	for _, other := range []string{"", "on"} {
		p := start(t).phone("127.0.0.1")
		const where = "29.4012, -89.8634"
		body := p.open("/").filledWith("other", other, "text", "trapped in the attic", "where", where, "contact", "Ana 555")
		half := body[:strings.Index(body, where)+len(where)-3]
		if p.do("POST", sendPath, formType, half); p.newest(t).Report.Place != "" {
			t.Errorf("saved %+v", p.newest(t))
		}
		expectPage(t, p.do("POST", sendPath, formType, body), 201, green, where)
		p.do("POST", sendPath, formType, half)
		p.holds(t, 2, 1)
	}
}

func (p *phone) addPhoto(receipt shown, content string) shown {
	address, _, _ := strings.Cut(receipt.link("example.com"), "?")
	return p.do("POST", address, formType, parts("photo@", content))
}

func TestAnAddedPhotoClaimsAndChangesNothingElse(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	if got := p.addPhoto(p.send(p.open("/"), "text", "my house is on fire"), picture()); got.Code != 201 || got.says(green) || got.says("my house") {
		t.Errorf("for a report without a place: %s", got.Body)
	}

	receipt := p.send(p.open("/"), "text", "no power", "landmark", p.open("/").landmark("Peñón"))
	expectPage(t, p.addPhoto(receipt, takenFarAway()), 201, green)
	if got := p.newest(t).Report.PhotoLocation; got != nil {
		t.Errorf("the photo moves the report to %v", got)
	}
	expectPage(t, p.press(editPath, receipt), 200, "Remove the photos sent before")

	p.send(p.open("/"), "text", "The power at Peñón is back")
	head := p.store.Head()
	if got := p.addPhoto(receipt, string(phototest.JPEG(2, 64, 48))); p.store.Head() != head || !got.says("Photos cannot be added") {
		t.Errorf("after an all-clear, a photo gives %d, and repeats the report", got.Code)
	}
}

func TestAnOlderPageTakesBackAtOnceAndSaysWhenPhotosStayBehind(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	first := p.send(p.open("/"), "photo@", picture())
	expectPage(t, p.press(sendPath+"?do=new", first), 400, "choose your photos again")
	expectPage(t, p.press(sendPath+"?do=new", first, "text", "Pelican Bridge is down"), 201, "stay with the earlier report")
	p.send(first, "text", "fire at Peñón")
	expectPage(t, p.press(sendPath+"?do=withdraw", first), 201, "Taken back")
}

// takenFarAway is a JPEG whose GPS says 29°30′ north, 89°39′ west.
func takenFarAway() string {
	const gpsAt, valuesAt = 26, 26 + 2 + 4*12 + 4
	tiff := []byte("Exif\x00\x00MM\x00*\x00\x00\x00\x08")
	for _, value := range []any{
		[]uint16{1, 0x8825, 4}, []uint32{1, gpsAt, 0}, uint16(4),
		[]uint16{1, 2}, []uint32{2, 'N' << 24}, []uint16{2, 5}, []uint32{3, valuesAt},
		[]uint16{3, 2}, []uint32{2, 'W' << 24}, []uint16{4, 5}, []uint32{3, valuesAt + 24, 0},
		[]uint32{29, 1, 30, 1, 0, 1, 89, 1, 39, 1, 0, 1},
	} {
		tiff, _ = binary.Append(tiff, binary.BigEndian, value)
	}
	segment := append(binary.BigEndian.AppendUint16([]byte("\xFF\xE1"), uint16(len(tiff)+2)), tiff...)
	return string(slices.Insert(phototest.JPEG(3, 64, 48), 2, segment...))
}

func TestAReloadBringsBackNoPhotoThatWasRemoved(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	receipt := p.send(form, "text", "Roof gone", "photo@", picture())
	p.send(p.press(editPath, receipt), "text", "Roof gone", "drop", "on")
	p.send(form, "text", "Roof gone", "photo@", picture())
	if p.addPhoto(receipt, picture()); p.newest(t).Photos != 0 || p.store.Head() != 2 {
		t.Fatalf("the newest is %+v", p.newest(t))
	}
	address, _, _ := strings.Cut(receipt.link("example.com"), "?")
	expectPage(t, p.open(address), 200, "after=2")
	if p.do("POST", address+"?after=2", formType, parts("photo@", picture())); p.newest(t).Photos != 1 {
		t.Error("a new page cannot add it again")
	}
}

package intake

import (
	"bytes"
	"errors"
	"fmt"
	"mime/multipart"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/base/knownbug"
)

func TestWithoutCookiesFinishAfterAReportForSomeoneElseClosesTheSendersOwn(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	p.cookies = nil
	first := p.send(p.open("/"), "text", "fire at Pelican Bridge")
	p.open(p.send(p.open("/"), "other", "on", "text", "No water").link("Finish, and hide"))
	p.press(sendPath+"?do=withdraw", first)
	if c.newest(t).Report.Withdraws {
		t.Error("the next person has taken the first report back")
	}
}

func TestAnImportedVersionIsNotPlacedByThePhotoThatItAdded(t *testing.T) {
	c := start(t)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	file, err := form.CreateFormFile("photo", "photo.jpg")
	if err == nil {
		_, err = file.Write([]byte(takenFarAway()))
	}
	exported := `{"id": "form-a.2", "reporter": "form-b", "corrects_id": "form-a", "photos_only": true, "text": "fire", "place": "12 Oak Street"}`
	if err := errors.Join(err, form.WriteField("report", exported), form.Close()); err != nil {
		t.Fatal(err)
	}
	c.post(t, form.FormDataContentType(), body.String())
	if at := c.newest(t).Report.PhotoLocation; at != nil {
		t.Errorf("it is at %+v", at)
	}
}

func TestInABrowserBackRefillsNoFreshFormWithAFinishedReport(t *testing.T) {
	ctx := browser{scripts: true, cookies: true}.open(t, "en")
	act(ctx, t, chromedp.Navigate(strings.Replace(start(t).URL, "127.0.0.1", "shelter.test", 1)+"/?lang=en"))
	act(ctx, t, enter("text", "the kitchen is on fire"), click("here"), click("send"))
	see(ctx, t, "kept-receipt", ".saved", "Saved here")
	act(ctx, t, chromedp.Click(css(`a[href*="done="]:not([href*="as=new"])`)), chromedp.WaitVisible(css("textarea")))
	for page := range 2 {
		follow(ctx, t, `window.left = `+fmt.Sprint(page)+`, history.back()`, `window.left !== `+fmt.Sprint(page)+` && document.readyState === 'complete'`)
	}
	var wrong error
	if soon(ctx, `text.checkVisibility() && text.value.includes('kitchen')`) {
		wrong = errors.New("the next person sees the last one's words")
	}
	knownbug.Sometimes(t, "back-refills-finished-form", wrong)
}

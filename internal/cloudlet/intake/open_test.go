package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"mime/multipart"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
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

func TestBehindAGatewayFinishAfterAReportForSomeoneElseClosesTheSendersOwn(t *testing.T) {
	p := start(t).phone("127.0.0.1")
	p.cookies = nil
	first := p.send(p.open("/"), "text", "fire at Pelican Bridge")
	p.open(p.send(p.open(first.link("Send another report")), "other", "on", "text", "No water").link("Finish, and hide"))
	expectPage(t, p.press(sendPath+"?do=withdraw", first), 410)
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
	for _, b := range []browser{{scripts: true, cookies: true}, {cookies: true}, {scripts: true}} {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
			ctx, address := b.open(t, "en"), strings.Replace(start(t).URL, "127.0.0.1", "shelter.test", 1)+"/?lang=en"
			act(ctx, t, chromedp.Navigate(address))
			act(ctx, t, enter("text", "the kitchen is on fire"), click("here"), click("send"))
			see(ctx, t, "kept-receipt", ".saved", "Saved here")
			act(ctx, t, chromedp.Click(css(`a[href*="done="]:not([href*="as=new"])`)), chromedp.WaitVisible(css("textarea")))
			act(ctx, t, chromedp.Navigate(address)) // The next person's form takes the first one's place in the cache.
			follow(ctx, t, `window.left = true, history.go(-3)`, `!window.left && document.readyState === 'complete'`)
			time.Sleep(300 * time.Millisecond) // A browser fills a form in after it has loaded, and gives no sign of leaving it blank.
			if get(ctx, t, chromedp.Evaluate[bool](`text.checkVisibility() && text.value.includes('kitchen')`)) {
				t.Error("the next person sees the last one's words")
			}
		})
	}
}

func TestInABrowserASendersOwnWordsOutlastANewerBlankForm(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, _ cloudlet) {
		act(ctx, t, enter("text", "the kitchen is on fire"), click("here"), click("send"))
		see(ctx, t, "kept-receipt", ".saved", "Saved here")
		follow(ctx, t, `window.left = true, location.href = '/'`, `!window.left && document.readyState === 'complete'`)
		follow(ctx, t, `window.left = true, history.go(-2)`, `!window.left && document.readyState === 'complete'`)
		settle(ctx, t, `text.value`, "the kitchen is on fire")
	})
}

package intake

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// behindGateway returns a browser without cookies. One with a cache returns the ETag that it has for an address.
func (c cloudlet) behindGateway(cache bool) *phone {
	tags, server := map[string]string{}, &httptest.Server{}
	server.Config = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tag := tags[r.URL.String()]; tag != "" && cache {
			r.Header.Set("If-None-Match", tag)
		}
		c.Config.Handler.ServeHTTP(w, r)
		tags[r.URL.String()] = w.Header().Get("ETag")
	})}
	p := c.phone("198.51.100.9")
	p.Server, p.cookies = server, nil
	return p
}

func TestBehindAGatewayFinishClosesAllThatItsBrowserSentAndNoMore(t *testing.T) {
	c := start(t)
	tablet, stranger := c.behindGateway(true), c.behindGateway(true)
	strangers := stranger.send(stranger.open("/"), "text", "Tree down")
	form, finish := tablet.open("/"), ""
	for turn := range 3 {
		own := tablet.send(form, "text", "We are trapped on the roof")
		forOther := tablet.send(tablet.open("/"), "other", "on", "text", "Gas leak")
		last := tablet.send(tablet.open("/"), "text", "No water")
		if turn > 0 {
			tablet.open(finish) // Back and Forward may load the last person's link again.
		}
		expectPage(t, tablet.press(editPath, own), 200)
		finish = last.link("Finish, and hide")
		form = tablet.open(finish)
		for _, receipt := range []shown{own, forOther, last} {
			expectPage(t, tablet.press(sendPath+"?do=withdraw", receipt), 410)
		}
		tablet.holds(t, 3*turn+4, 3*turn+4)
	}
	expectPage(t, stranger.press(sendPath+"?do=withdraw", strangers), 201, "Taken back")
}

func TestBehindAGatewayFinishClosesAllThatABrowserWithoutACacheSent(t *testing.T) {
	p := start(t).behindGateway(false)
	first := p.send(p.open("/"), "text", "We are trapped on the roof")
	p.open(p.send(p.open("/"), "text", "No water").link("Finish, and hide"))
	expectPage(t, p.press(sendPath+"?do=withdraw", first), 410)
}

func TestInABrowserWithoutCookiesFinishCoversAReportFromBeforeTheFormWasOpenedAgain(t *testing.T) {
	ctx, address := browser{scripts: true}.open(t, "en"), strings.Replace(start(t).URL, "127.0.0.1", "shelter.test", 1)+"/"
	act(ctx, t, chromedp.Navigate(address))
	act(ctx, t, enter("text", "the kitchen is on fire"), click("here"), click("send"))
	see(ctx, t, "kept-receipt", ".saved", "Saved here")
	first := get(ctx, t, chromedp.Evaluate[string](`document.body.dataset.cover`))
	act(ctx, t, chromedp.Navigate(address))
	act(ctx, t, enter("text", "the street is flooded"), click("here"), click("send"))
	see(ctx, t, "kept-receipt", ".saved", "Saved here")
	act(ctx, t, chromedp.Click(css(`a[href*="done="]:not([href*="as=new"])`)), chromedp.WaitVisible(css("textarea")))
	act(ctx, t, chromedp.Navigate(address+first[1:]))
	if !strings.Contains(get(ctx, t, chromedp.Evaluate[string](`document.body.innerText`)), "main{display:none}") {
		t.Error("the first receipt stays uncovered")
	}
}

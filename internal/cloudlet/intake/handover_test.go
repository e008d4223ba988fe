package intake

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestAFamilysFinishOnItsOwnPhoneClosesOnlyItsReport(t *testing.T) {
	for _, browser := range browsers {
		c := start(t)
		tablet, own := browser(c, 1), browser(c, 2)
		first := tablet.send(tablet.open("/"), "other", "on", "text", "They are trapped on the roof")
		second := tablet.send(tablet.open(first.link("Send another")), "other", "on", "text", "Trapped at 12 Elm Street")
		own.open(first.link("example.com"))
		own.open(own.addPhoto(first, picture()).link("Finish, and hide"))
		expectPage(t, tablet.press(editPath, first), http.StatusGone)
		expectPage(t, tablet.send(second, "text", "Trapped at 21 Elm Street"), http.StatusCreated)
	}
}

func TestFinishCoversPagesThatSavedNothing(t *testing.T) {
	for kind, browser := range browsers {
		c := start(t)
		p, stranger := browser(c, 1), browser(c, 2)
		strangers := stranger.open("/")
		for turn := range 3 {
			pages := []shown{p.open("/"), p.press(editPath, p.open("/"), "text", "unsent"), p.press(progressPath, p.open(progressPath), "code", "1-abcde-fghjk")}
			for _, finished := range []bool{false, true} {
				if finished {
					p.open(p.open("/").link("Blank form"))
				}
				for n, one := range pages {
					if p.isCovered(one) != finished {
						t.Errorf("browser %d, turn %d: page %d should be covered: %t", kind, turn, n, finished)
					}
				}
			}
		}
		if stranger.isCovered(strangers) {
			t.Errorf("browser %d covers a stranger's form", kind)
		}
	}
}

func TestABrowsersCallIsListedAfterManyReportsUntilItFinishes(t *testing.T) {
	for kind, browser := range browsers {
		c := start(t)
		p, lookAlike := browser(c, 1), browser(c, 1)
		receipt := p.send(p.open("/"), "text", "We are trapped", "danger", "on")
		c.answerTheFirst(t)
		for range 12 {
			receipt = p.send(p.open(receipt.link("Send another")), "text", "Tree down")
		}
		check := p.open(receipt.link("Send another")).link("Check for an answer")
		own, strangers := p.open(check).says(boat), lookAlike.open(lookAlike.open("/").link("Check for an answer")).says(boat)
		p.open(receipt.link("Finish, and hide"))
		if next := p.open(check).says(boat); !own || strangers || next {
			t.Errorf("browser %d: the answer is shown to its caller: %t, to a stranger: %t, to the next person: %t", kind, own, strangers, next)
		}
	}
}

// inSight is all that a page shows, with what is typed in it.
const inSight = `(document.querySelector('main')?.checkVisibility() ? document.body.innerText + [...document.querySelectorAll('textarea')].map(e => e.value) : '')`

func inEveryBrowser(t *testing.T, flow func(ctx context.Context, t *testing.T, c cloudlet, address string)) {
	for _, b := range []browser{{true, true, true}, {scripts: true, cookies: true}, {scripts: true, memory: true}, {}} {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
			c := start(t)
			flow(b.open(t, "en"), t, c, strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1))
		})
	}
}

func TestInABrowserNoWayBackShowsATypedCodeAfterFinish(t *testing.T) {
	inEveryBrowser(t, func(ctx context.Context, t *testing.T, c cloudlet, address string) {
		p := c.phone("192.0.2.1")
		_, code, _ := strings.Cut(p.send(p.open("/"), "text", "We are trapped", "danger", "on").Body.String(), `id="code">`)
		code, _, _ = strings.Cut(code, "<")
		c.answerTheFirst(t)
		act(ctx, t, chromedp.Navigate(address+progressPath), enter("code", code), click("check"))
		see(ctx, t, "answer-by-code", ".answer", boat)
		act(ctx, t, click("finish"))
		see(ctx, t, "finished", "#text")
		for range 2 {
			leave(ctx, t, `window.left = true, history.back()`)
			settle(ctx, t, `!window.left`, true)
			// A browser fills in what was typed only after the page has loaded.
			settle(ctx, t, `(window.shown ||= performance.now()) + 200 < performance.now() && !/`+boat+`|`+code+`/.test(`+inSight+`)`, true)
		}
	})
}

func TestInABrowserFinishInASecondTabHidesTheFirst(t *testing.T) {
	for _, b := range []browser{{true, true, true}, {scripts: true}} {
		first, address := b.open(t, "en"), strings.Replace(start(t).URL, "127.0.0.1", "shelter.test", 1)
		act(first, t, chromedp.Navigate(address), enter("text", "the kitchen is on fire"), click("here"), click("send"))
		see(first, t, "first-tab", ".saved")
		second, closeTab := chromedp.NewContext(first)
		act(second, t, chromedp.Navigate(address), enter("text", "the street is flooded"), click("here"), click("send"))
		act(second, t, chromedp.WaitVisible(css(".saved")))
		act(second, t, chromedp.Click(css(`a[href*="done="]:not([href*="as=new"])`)), chromedp.WaitVisible(css("textarea")))
		closeTab()
		leave(first, t, `dispatchEvent(new Event('focus'))`) // No tab of a headless browser ever loses it.
		settle(first, t, inSight+`.includes('kitchen')`, false)
	}
}

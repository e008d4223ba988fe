package intake

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/step/tally"
)

// seenAfterFinish sends two reports, finishes, and goes back through their pages. It returns an error if one still shows its words.
func seenAfterFinish(ctx context.Context, t *testing.T) error {
	act(ctx, t, chromedp.Navigate(strings.Replace(start(t).URL, "127.0.0.1", "shelter.test", 1)))
	for _, leave := range []string{`a.button:not([href*="done="])`, `a[href*="done="]:not([href*="as=new"])`} {
		act(ctx, t, enter("text", "the kitchen is on fire"), enter("contact", "Ana 555"), click("here"), click("send"))
		see(ctx, t, "kept-receipt", ".saved", "Saved here")
		act(ctx, t, chromedp.Click(css(leave)), chromedp.WaitVisible(css("textarea")))
	}
	for page := range 4 {
		follow(ctx, t, `window.left = `+fmt.Sprint(page)+`, history.back()`, `window.left !== `+fmt.Sprint(page)+` && document.readyState === 'complete'`)
		if !soon(ctx, `cover.checkVisibility() && !document.querySelector('main').checkVisibility()`) {
			return fmt.Errorf("%d pages back, the next person sees the last one's report", page+1)
		}
	}
	return nil
}

func TestInABrowserWithoutScriptsOrCookiesBackShowsNoFinishedReport(t *testing.T) {
	for _, b := range []browser{{}, {cookies: true}, {scripts: true}, {scripts: true, memory: true}, {memory: true}, {cookies: true, memory: true}} {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
			if err := seenAfterFinish(b.open(t, "en"), t); err != nil {
				t.Error(err)
			}
		})
	}
}

// wantTextAfterAFailedSend types, runs a script that sends while the cloudlet is down, and goes back.
func wantTextAfterAFailedSend(t *testing.T, b browser, send string) {
	c, ctx := start(t), b.open(t, "en")
	act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)), enter("text", "the kitchen is on fire"))
	c.Close()
	follow(ctx, t, send, `location.protocol === 'chrome-error:'`)
	goBack(ctx, t)
	settle(ctx, t, `text.checkVisibility() && text.value`, "the kitchen is on fire")
}

// sendOnceNoted stands for the second in which a person finds the button, and the browser notes the form. A page without scripts cannot hasten that.
const sendOnceNoted = `history.replaceState(null, ''), send.click()`

func TestInABrowserUnsentTextOutlastsBackWhileTheCloudletIsDown(t *testing.T) {
	t.Run("usual", func(t *testing.T) { wantTextAfterAFailedSend(t, browser{true, true, true}, `send.click()`) })
	t.Run("without scripts or cookies", func(t *testing.T) { wantTextAfterAFailedSend(t, browser{}, sendOnceNoted) })
}

func TestInABrowserWithoutScriptsUnsentTextOutlastsBackThoughNoPageIsInMemory(t *testing.T) {
	wantTextAfterAFailedSend(t, browser{memory: true}, sendOnceNoted)
}

func TestInABrowserTheLastWordsOutlastBackOnABusyPhone(t *testing.T) {
	wantTextAfterAFailedSend(t, browser{scripts: true, cookies: true},
		`send.click(), setTimeout(() => { for (const until = Date.now() + 2000; Date.now() < until;); })`)
}

// soon reports whether an expression comes true. A browser fills a form in again after it has loaded.
func soon(ctx context.Context, expression string) bool {
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if holds, _ := chromedp.Run(ctx, chromedp.Evaluate[bool](expression)); holds {
			return true
		}
	}
	return false
}

// votesAgain returns an error if a report after the given one votes for a fire.
func votesAgain(t *testing.T, c cloudlet, after uint64) error {
	newest := c.newest(t)
	vote, counts := tally.NewReader(marisol()).Vote("p0", &shelter, newest.Seq, &newest.Report)
	if newest.Seq > after && counts && vote.Kind > 0 && newest.Report.Text == "fire" {
		return fmt.Errorf("%q votes again, as report %d", newest.Report.Text, newest.Seq)
	}
	return nil
}

func TestAnAddedPhotoDoesNotRenewItsReport(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	receipt := p.send(p.open("/"), "text", "fire", "here", "on")
	first := c.store.Head()
	p.send(p.press(editPath, receipt), "text", "fire", "here", "on", "photo@", picture())
	if err := votesAgain(t, c, first); err != nil || c.store.Head() == first {
		t.Errorf("the photo is not saved, or %v", err)
	}
}

func TestOnlyAVersionThatSaysSomethingNewVotes(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	words := []string{"text", "fire", "where", "29.3141, -89.9265"}
	receipt := p.send(p.open("/"), append(words, "photo@", takenFarAway())...)
	for _, change := range [][]string{{"photo@", picture()}, {"drop", "1"}, {"contact", "Ana"}, {"contact", "Ana", "photo@", picture()}} {
		receipt = p.send(p.press(editPath, receipt), slices.Concat(words, change)...)
	}
	p.press(sendPath+"?do=withdraw", receipt)
	var got []string
	for _, saved := range c.saved(t) {
		got = append(got, fmt.Sprint(saved.Report.Corrects, saved.Report.PhotosOnly))
	}
	if want := []string{"0 false", "1 true", "1 true", "1 false", "4 true", "4 false"}; !slices.Equal(got, want) {
		t.Errorf("the versions correct, and only change photos: %q, want %q", got, want)
	}
}

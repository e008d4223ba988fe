package intake

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/base/knownbug"
	"crest/internal/step/tally"
)

func TestInABrowserWithoutScriptsBackShowsNoFinishedReport(t *testing.T) {
	c, ctx := start(t), browse(t, "en", true)
	act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)))
	act(ctx, t, enter("text", "the kitchen is on fire"), enter("contact", "Ana 555"), click("here"), click("send"))
	see(ctx, t, "kept-receipt", ".saved", "Saved here")
	get(ctx, t, chromedp.Evaluate[bool](`document.querySelector('a[href*="done="]:not([href*="as=new"])').click(), true`))
	settle(ctx, t, `location.search.includes('done=') && document.readyState === 'complete'`, true)
	get(ctx, t, chromedp.Evaluate[bool](`history.go(-2), true`))
	settle(ctx, t, `!location.search.includes('done=') && document.readyState === 'complete'`, true)
	var wrong error
	if soon(ctx, `contact.value === 'Ana 555'`) {
		wrong = errors.New("the next person sees the last one's form, with their contact")
	}
	knownbug.Always(t, "back-without-scripts", wrong)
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
	knownbug.Always(t, "photo-renews-report", votesAgain(t, c, first))
}

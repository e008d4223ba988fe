package intake

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"crest/internal/cloudlet/page"
	"crest/internal/step/feature/featuretest"
)

func TestInABrowserAVolunteerSeesWhoseAnswerIsWhose(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, c cloudlet) {
		act(ctx, t, click("other"), click("danger"), enter("text", "The Ruiz family is trapped"), enter("where", "12 Elm Street"), enter("contact", "Ana 555-0101"), click("send"))
		see(ctx, t, "first", "#code", "Ruiz")
		code := get(ctx, t, chromedp.Text(css("#code")))
		act(ctx, t, chromedp.Click(css("a[href*='other=on']")))
		see(ctx, t, "next", "#readers", "Emergency staff read your report")
		act(ctx, t, click("danger"), enter("text", "Mr Boyd cannot breathe"), enter("where", "40 Oak Avenue"), click("send"))
		see(ctx, t, "second", "#code", "Boyd")
		c.answerTheFirst(t)
		act(ctx, t, click("check"))
		see(ctx, t, "answers", ".answer")
		rest := get(ctx, t, chromedp.Text(css("main")))
		for _, next := range []string{"Mr Boyd", "40 Oak Avenue", "There is no answer yet", "The Ruiz family", "12 Elm Street", "Ana 555-0101", boat} {
			var found bool
			if _, rest, found = strings.Cut(rest, next); !found {
				t.Fatalf("%q is not in its place", next)
			}
		}
		act(ctx, t, enter("code", code), click("check"), chromedp.WaitNotPresent(css(".whose")))
		see(ctx, t, "by-code", ".answer", boat)
	})
}

func TestInABrowserAnAddressOutlastsTheQuestionAboutDanger(t *testing.T) {
	for _, press := range []string{"yes", "no", "Enter"} {
		c, ctx := start(t), browse(t, "en", true)
		act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)), enter("text", featuretest.Doubtful()[0]), click("send"))
		act(ctx, t, chromedp.WaitVisible(css("#yes"))) // The form before it has a #where too.
		see(ctx, t, "both-questions", "#where", string(page.DangerQuestion), "where is it?")
		if act(ctx, t, enter("where", "12 Elm Street")); press == "Enter" {
			act(ctx, t, enter("where", kb.Enter))
		} else {
			act(ctx, t, click(press))
		}
		act(ctx, t, chromedp.WaitNotPresent(css("#where")))
		see(ctx, t, "placed", "#edit", "Place: 12 Elm Street")
		if got := c.newest(t).Report; got.Place != "12 Elm Street" || got.Danger != (press == "yes") || got.NoDanger != (press == "no") {
			t.Errorf("%s saves %+v", press, got)
		}
	}
}

func TestATypedAddressCountsForMoreThanTheTickForHere(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	expectPage(t, p.send(p.open("/"), "text", "We are trapped", "here", "on", "where", "12 Elm Street"), http.StatusCreated, "The address is used")
	if read := c.read(t); read.Meant || len(read.Phrases) == 0 || !read.Phrases[0].Address {
		t.Errorf("it is read as %+v", read)
	}
	expectPage(t, p.send(p.open("/"), "text", "We are trapped", "here", "on", "where", "room 204"), http.StatusCreated)
	if !c.newest(t).Report.Here {
		t.Error("a room at the station is not at the station")
	}
}

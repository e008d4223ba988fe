package intake

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/photo/phototest"
)

func TestInABrowserADraftOutlastsACheckAndAReloadDuringAnOutage(t *testing.T) {
	for name, b := range map[string]browser{"usual": {true, true, true}, "without cookies": {scripts: true}} {
		t.Run(name, func(t *testing.T) {
			c, ctx := start(t), b.open(t, "en")
			var down atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if down.Load() {
					panic(http.ErrAbortHandler)
				}
				c.Config.Handler.ServeHTTP(w, r)
			}))
			t.Cleanup(server.Close)
			const draft = "the kitchen is on fire"
			act(ctx, t, chromedp.Navigate(strings.Replace(server.URL, "127.0.0.1", "shelter.test", 1)))
			act(ctx, t, enter("text", draft))
			down.Store(true)
			leave(ctx, t, `location.reload()`)
			settle(ctx, t, `location.protocol`, "chrome-error:")
			down.Store(false)
			act(ctx, t, chromedp.Reload())
			settle(ctx, t, `text.value`, draft)

			act(ctx, t, click("check"))
			see(ctx, t, "check-beside-a-draft", "textarea#code")
			act(ctx, t, chromedp.Click(css(`main a.button:not(#finish)`)))
			settle(ctx, t, `text.value`, draft)

			act(ctx, t, click("check"))
			see(ctx, t, "check-beside-a-draft", "textarea#code")
			act(ctx, t, click("finish"))
			settle(ctx, t, `text.value + /kitchen/.test(window.name) + window.name.includes(report.elements.id.value)`, "falsetrue")
		})
	}
}

func TestInABrowserEachChangeOfLanguageAsksForTheChosenPhoto(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, _ cloudlet) {
		attach(ctx, t, string(phototest.JPEG(1, 64, 48)), 0)
		act(ctx, t, click("in-es"))
		settle(ctx, t, `document.documentElement.lang`, "es")
		act(ctx, t, click("in-en"))
		see(ctx, t, "photo-again", "#in-es", "Please choose your photos again.")
	})
}

func TestInABrowserTheAnswerLeadsBackToItsCall(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, c cloudlet) {
		lacks := func(words string) {
			if text := get(ctx, t, chromedp.Text(css("main"))); strings.Contains(text, words) {
				t.Errorf("the page says %q: %s", words, text)
			}
		}
		act(ctx, t, click("danger"), enter("text", "We are trapped at 12 Elm Street"), click("send"))
		see(ctx, t, "call", ".progress")
		c.answerTheFirst(t)
		act(ctx, t, click("check"))
		see(ctx, t, "answer", "textarea#code", boat, "Correct it, or take it back")
		act(ctx, t, chromedp.Click(css(".edit")))
		see(ctx, t, "correction", "#withdraw")
		act(ctx, t, enter("contact", "555-0101"), click("send"))
		see(ctx, t, "corrected", ".progress", boat, "has seen your correction")
		lacks("anyone has seen it")
		if r := c.newest(t).Report; r.Text != "We are trapped at 12 Elm Street" || !r.Danger || r.Contact != "555-0101" || r.Corrects != 1 {
			t.Errorf("the correction is %+v", r)
		}

		act(ctx, t, click("check"), chromedp.Click(css(".edit")), click("withdraw"))
		settle(ctx, t, `document.title`, "Taken back")
		act(ctx, t, chromedp.Click(css(`main a.button:not([href*="done="])`)))
		see(ctx, t, "another", "#text")
		act(ctx, t, click("check"))
		see(ctx, t, "answer-taken-back", "textarea#code", "Taken back")
		lacks("on the responders' list")
	})
}

func TestACodeLeadsToNoCorrection(t *testing.T) {
	c := start(t)
	p, stranger := c.phone("192.0.2.1"), c.phone("192.0.2.2")
	receipt := p.send(p.open("/"), "text", "We are trapped", "danger", "on")
	saved := c.newest(t)
	code := c.Config.Handler.(*handler).codeOf(saved.Seq, saved.Report.Origin.ID)
	answer := stranger.press(progressPath, stranger.open(progressPath), "code", code)
	if expectPage(t, answer, http.StatusOK, "There is no answer yet"); strings.Contains(answer.Body.String(), receipt.fields["id"]) {
		t.Error("the page gives the form's id away")
	}
}

func TestACorrectionFromTheAnswerPageStartsWithAllThatIsSaved(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	p.send(p.open("/"), "text", "Trapped", "danger", "on", "here", "on", "where", "Room 12", "contact", "555-0101",
		"people", "3", "water", "50", "kind", "flood", "landmark", c.Config.Handler.(*handler).choices("").Landmarks[0].Value)
	saved := c.newest(t)
	var f filled
	if f.setWords(&saved.Report); saved.Report.Landmark == nil || !(&history{versions: 1, newest: saved}).says(f.words()) {
		t.Errorf("%+v became %+v", saved.Report, f.words())
	}
}

func TestTheNextPersonsFollowUpIsTheirOwn(t *testing.T) {
	for _, browser := range browsers {
		p := browser(start(t), 1)
		first := p.send(p.open("/"), "text", "Tree down")
		next := p.send(p.open(first.link("Report for a different person")), "text", "We are trapped on the roof")
		form := p.open(next.link("Send another report"))
		if strings.Contains(form.Body.String()+p.open(first.link("Report for a different person")).Body.String(), `name="other" checked`) {
			t.Error("it is ticked as for someone else")
		}
		p.send(form, "text", "We are at 12 Elm Street")
		p.holds(t, 3, 2)
	}
}

func TestAPhotosReceiptOffersAnotherReportOnlyAsTheSameReporter(t *testing.T) {
	c := start(t)
	p, photo := c.phone("192.0.2.1"), string(phototest.JPEG(1, 64, 48))
	receipt := p.send(p.open("/?as=new"), "text", "Tree down")
	if html := c.phone("192.0.2.1").addPhoto(receipt, photo).Body.String(); strings.Contains(html, ">Send another report<") || strings.Contains(html, receipt.fields["reporter"]) {
		t.Errorf("another browser gets %s", html)
	}
	again := p.send(p.open(p.addPhoto(receipt, photo).link("Send another report")), "text", "No water")
	if again.fields["reporter"] != receipt.fields["reporter"] {
		t.Error("the sender has become a second reporter")
	}
}

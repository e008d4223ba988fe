package intake

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/cloudlet/page"
	"crest/internal/step/feature/featuretest"
)

func TestAReceiptAsksWhetherALifeIsInDanger(t *testing.T) {
	for answer, isCall := range map[string]bool{"danger": true, "nodanger": false} {
		c := start(t)
		p := c.phone("10.0.0.2")
		if plain := p.send(p.open("/"), "text", "A tree is down on Elm Street"); plain.says(string(page.DangerQuestion)) {
			t.Error("a fallen tree is asked about")
		}
		receipt := p.send(p.open("/"), "text", featuretest.Doubtful()[0], "where", "12 Oak Street", "contact", "555 0100", "people", "2")
		expectPage(t, receipt, http.StatusCreated, string(page.DangerQuestion))
		for range 2 {
			if answered := p.send(receipt, answer, "on"); answered.says(string(page.DangerQuestion)) {
				t.Errorf("after %s it asks again", answer)
			}
		}
		c.holds(t, 3, 1)
		asked, got := c.saved(t)[1].Report, c.saved(t)[2].Report
		if asked.Danger, asked.NoDanger = isCall, !isCall; got.Corrects != 2 || !(&history{versions: 1, newest: c.saved(t)[2]}).says(wordsOf(asked)) {
			t.Errorf("%s saves %+v", answer, got)
		}
	}
}

func TestAProgramIsToldWhatToAsk(t *testing.T) {
	p, gateway, doubtful := start(t).phone("10.0.0.2"), start(t).phone("10.0.0.3"), featuretest.Doubtful()[0]
	for _, c := range []struct{ report, ask string }{
		{`{"text": "A tree is down on Elm Street"}`, ""},
		{fmt.Sprintf(`{"reporter": "ana", "text": %q}`, doubtful), "¿Hay una vida en peligro ahora?"},
		{fmt.Sprintf(`{"reporter": "ana", "text": %q, "corrects": 2, "no_danger": true}`, doubtful), ""},
		{fmt.Sprintf(`{"reporter": "ana", "text": %q, "corrects": 2, "danger": true}`, doubtful), ""},
	} {
		var receipt struct {
			Ask      string
			Warnings []string
		}
		reply := p.do(http.MethodPost, "/v1/reports?lang=es", "application/json", c.report)
		if err := json.Unmarshal(reply.Body.Bytes(), &receipt); err != nil || reply.Code != http.StatusCreated || receipt.Ask != c.ask || receipt.Warnings != nil {
			t.Errorf("%s gets %s", c.report, reply.Body)
		}
		receipt.Ask, reply = "", gateway.do(http.MethodPost, "/v1/reports/batch?ask&lang=es", "application/x-ndjson", c.report)
		if err := json.Unmarshal(reply.Body.Bytes(), &receipt); err != nil || receipt.Ask != c.ask {
			t.Errorf("in a batch, %s gets %s", c.report, reply.Body)
		}
	}
}

func TestABrowserWithoutScriptsOrCookiesCanAnswerYes(t *testing.T) {
	c, ctx := start(t), browse(t, "en", true)
	act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)), enter("text", featuretest.Doubtful()[0]), click("send"))
	see(ctx, t, "question", "#yes", string(page.DangerQuestion))
	act(ctx, t, click("yes"), chromedp.WaitNotPresent(css("#yes")))
	see(ctx, t, "answered", "#edit", "Marked: a life is in danger now")
	c.holds(t, 2, 1)
}

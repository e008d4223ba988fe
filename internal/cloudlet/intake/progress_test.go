package intake

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

const boat = "A boat comes at noon"

func (c cloudlet) answerTheFirst(t *testing.T) {
	const seq = 1
	saved, err := c.store.Get(seq)
	if err == nil {
		post := call.Post{Replies: []call.Reply{{To: []report.OriginID{saved.Report.Origin.ID}, Text: boat, Key: seq, At: time.Now()}}}
		post.Replies = append(post.Replies, call.Reply{To: post.Replies[0].To}) // as the hubs add for a call that they have
		_, err = c.Config.Handler.(*handler).Replies.Take(t.Context(), post.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestInABrowserNoWayBackShowsAnAnswerAfterFinish(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, c cloudlet) {
		act(ctx, t, click("danger"), enter("text", "We are trapped at 12 Elm Street"), click("send"))
		see(ctx, t, "call", ".progress", "not yet known to have left")
		code := get(ctx, t, chromedp.Text(css("#code")))
		c.answerTheFirst(t)
		act(ctx, t, click("check"))
		see(ctx, t, "answer", ".answer", boat, "has left this station")
		act(ctx, t, click("finish"))
		see(ctx, t, "finished", "#text")
		act(ctx, t, click("check"))
		see(ctx, t, "code", "textarea#code", "Code on your receipt")
		act(ctx, t, enter("code", code), click("check"))
		see(ctx, t, "answer-by-code", ".answer", boat)
		act(ctx, t, click("finish"))
		see(ctx, t, "finished-again", "#text")
		for range 5 {
			leave(ctx, t, `window.left = true, history.back()`)
			settle(ctx, t, `!window.left && !/`+boat+`|`+code+`/.test(document.body.hidden ? '' : document.body.innerText)`, true)
		}
	})
}

func TestACodeOpensOnlyItsOwnReport(t *testing.T) {
	c := start(t)
	ask := func(method, path, body string) (status int, reply map[string]any) {
		request, _ := http.NewRequestWithContext(t.Context(), method, c.URL+path, strings.NewReader(body))
		response, err := c.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
			t.Fatal(err)
		}
		return response.StatusCode, reply
	}
	var codes []string
	for _, body := range []string{`{"reporter": "a", "danger": true, "text": "Help"}`, `{"reporter": "b", "danger": true, "text": "Help"}`, `{"reporter": "a", "corrects": 1, "text": "Upstairs"}`} {
		_, receipt := ask(http.MethodPost, "/v1/reports", body)
		codes = append(codes, receipt["code"].(string))
	}
	c.answerTheFirst(t)
	// The correction has not been seen, and the answer to its call stays.
	for i, answers := range []int{1, 0, 1} {
		if status, p := ask(http.MethodGet, receiptsPath+codes[i], ""); status != http.StatusOK || len(p["answers"].([]any)) != answers || p["call"] != true || p["seen"] != false {
			t.Errorf("%s gives %d %v", codes[i], status, p)
		}
	}
	for _, forged := range []string{"1" + codes[1][1:], "1", "1-", "0-", "9" + codes[0][1:], codes[0] + "0", codes[0][:len(codes[0])-1], "99999999999999999999999-a", ""} {
		if status, _ := ask(http.MethodGet, receiptsPath+forged, ""); status != http.StatusNotFound {
			t.Errorf("%q gives %d", forged, status)
		}
	}
}

package intake

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestAHeldCallersCodeReadsTheAnswerDuringAndAfterTheHold(t *testing.T) {
	c := start(t)
	c.switchTo(t, store.Holding)
	var receipts [3]struct {
		Code   string
		Origin report.OriginID
	}
	for i, name := range []string{"ana", "ana", "ben"} {
		_, reply := c.call(t, http.MethodPost, "/v1/reports", "application/json", `{"id":"a","reporter":"`+name+`","text":"We are trapped"}`)
		if err := json.Unmarshal(reply, &receipts[i]); err != nil || receipts[i].Code == "" {
			t.Fatalf("the receipt is %s", reply)
		}
	}
	post := call.Post{Replies: []call.Reply{{To: []report.OriginID{receipts[0].Origin}, Text: "Boat 3", Key: 1, At: time.Now()}}}
	if _, err := c.Config.Handler.(*handler).Replies.Take(t.Context(), post.Encode()); err != nil {
		t.Fatal(err)
	}
	for _, mode := range []store.Mode{store.Holding, store.Numbering} {
		c.switchTo(t, mode)
		for i, r := range receipts {
			if status, reply := c.call(t, http.MethodGet, receiptsPath+r.Code, "", ""); status != http.StatusOK || strings.Contains(string(reply), "Boat 3") != (i < 2) {
				t.Errorf("in mode %v, receipt %d gets %d %s", mode, i, status, reply)
			}
		}
	}
}

func TestAnUnknownCodeIsDeniedOnlyByAWholeLog(t *testing.T) {
	c := start(t)
	for mode, want := range map[store.Mode]int{store.Holding: 503, store.Paused: 503, store.Numbering: 404} {
		c.switchTo(t, mode)
		for _, code := range []string{"0-k7xq2-m9f3a", "7-k7xq2-m9f3a"} {
			if status, reply := c.call(t, http.MethodGet, receiptsPath+code, "", ""); status != want {
				t.Errorf("in mode %v, %s gets %d %s", mode, code, status, reply)
			}
		}
	}
}

package board_test

import (
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

// openAcknowledged shows the calls after a colleague has read one, since a row leaves out only what has been read.
func openAcknowledged(t *testing.T, h *apitest.Hub, id string) *tab {
	region{&apitest.Region{Hub: h}}.post(t, "/v1/calls/"+id, `{"state": "acknowledged"}`)
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "1 acknowledged")
	return b
}

func TestARowCountsItsEarlierWordsAndCloseShowsThem(t *testing.T) {
	t.Parallel()
	h, first := storm(t, 2), apitest.Attic(1)
	h.Call("p0", first)
	for i, text := range []string{"The key is in the shed", "hello?", "anyone?", "ok"} {
		h.Call("p0", call.Call{Seq: uint64(i + 2), Key: uint64(i + 2), Received: first.Received, Reporter: first.Reporter, Says: call.FollowUp, Text: text})
	}
	b := openAcknowledged(t, h, "C-p0-1")
	b.sees(".call", "1 earlier message")
	b.click(".call button", "Close")
	b.sees("#question", "The key is in the shed")
	b.click("#question button", "Close")
	b.sees("#toast", "is closed")
}

func TestARowShowsEachMessageThatIsHeldWithoutASeq(t *testing.T) {
	t.Parallel()
	h, first := storm(t, 2), apitest.Attic(1)
	first.Seq = 0
	h.Call("p0", first, call.Call{Key: 2, Received: first.Received, Reporter: first.Reporter, Says: call.FollowUp, Text: "The back door is the only way in"})
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.sees(".call", "The back door is the only way in")
	b.until("$('.call').innerText.split('trapped in the attic').length === 2")
}

func TestACallsHistoryMarksTheVersionThatWasReplaced(t *testing.T) {
	t.Parallel()
	h, first := storm(t, 2), apitest.Attic(1)
	second := first
	second.Seq, second.Key, second.Corrects, second.Text = 2, first.Key+1, first.Key, "We are trapped in the cellar"
	h.Call("p0", first, second)
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.sees(".call h3", "cellar")
	b.sees(".call li", "Since corrected or taken back")
	b.until("$('.call').innerText.split('Since corrected').length === 2")
}

func TestARowCountsAWordFromBeforeItsCall(t *testing.T) {
	t.Parallel()
	h, plea := storm(t, 2), apitest.Attic(2)
	word := func(seq uint64, after time.Duration, text string) call.Call {
		return call.Call{Seq: seq, Key: 100 + seq, Received: plea.Received.Add(after), Reporter: plea.Reporter, Says: call.FollowUp, Text: text}
	}
	h.Call("p0", word(1, -time.Minute, "The key is in the shed"), plea, word(3, time.Second, "hello?"), word(4, time.Second, "ok"))
	b := openAcknowledged(t, h, "C-p0-2")
	b.sees(".call", "1 earlier message")
	b.click(".call button", "Close")
	b.sees("#question", "The key is in the shed")
}

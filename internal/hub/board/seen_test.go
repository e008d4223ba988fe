package board_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

func TestAClosingSaysWhatThePageOnShowKnew(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	merge := func(seq uint64, from string) {
		e := h.Next(int64(seq), 0)
		e.Ranking.Changes = []ranking.Change{{Seq: seq, Epoch: e.Ranking.Epoch, Type: ranking.Merge, From: []string{"E-1", from}, To: []string{"E-1"}}}
		h.Publish(e)
	}
	b := open(t, h, apitest.CommanderToken)
	b.sees(".event", "E-1")
	b.visit("#/event/E-1")
	for known, step := range [][2]string{{"Mark false", "E-30"}, {"Resolve", "E-31"}} {
		b.click(".heading button", step[0])
		merge(uint64(known+1), step[1])
		b.sees("#view", step[1])
		b.click("#question button", step[0])
		b.sees("#toast", fmt.Sprintf("E-1 has changed since you looked (announcement %d, a merge)", known+1))
		b.click(".heading button", step[0])
		b.click("#question button", step[0])
		b.until("$('#toast').innerText.includes('Ruling %d is recorded')", known+1)
		if newest, _ := h.Ledger.NewestRules(); newest.Rulings[known].LastChange != uint64(known+1) {
			t.Errorf("its author knew of %d announcements: %+v", known+1, newest.Rulings[known])
		}
	}
}

func TestTheRulingsPageNamesTheMissingCloudlets(t *testing.T) {
	t.Parallel()
	b := open(t, storm(t, 1), apitest.CommanderToken)
	b.click("nav a", "Rulings")
	b.sees("#view", "The latest ranking lacks p0, ")
}

func TestARefusedAnswerKeepsItsText(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	first := apitest.Attic(1)
	first.Origin = report.OriginID{Producer: "p0", Boot: 1, Counter: 1}
	h.Call("p0", first)
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.click(".call button", "Answer")
	send := func(answer string) {
		b.until("$('#question [name=answer]').value = %q", answer)
		b.click("#question button", "Answer")
	}
	send("   ")
	b.sees("#question", "“Answer” has only spaces")
	send(strings.Repeat("é", 301))
	b.sees("#question", "has 301 characters. Shorten it to 300.")

	again := first
	again.Seq, again.Key, again.Origin.Counter, again.Says, again.Text = 2, 2, 2, call.AllClear, "Two of us got out"
	h.Call("p0", again)
	b.sees(".call", again.Text)
	send("A boat is coming")
	b.sees("#toast", "Kept for your next try", "A boat is coming")
	b.click(".call button", "Answer")
	b.click("#question button", "Answer")
	b.sees(".call", "Answered by sector-4", "A boat is coming")
}

func TestAViewerIsOfferedOnlyTheFiltersThatItMayUse(t *testing.T) {
	t.Parallel()
	b := open(t, storm(t, 1), apitest.ViewerToken)
	b.click("nav a", "Calls")
	b.until("$('#sift-kind').checkVisibility() && !$('#sift-q').checkVisibility()")
}

func TestAPrintHasEveryPageOfTheCalls(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	var many []call.Call
	for seq := range uint64(210) {
		many = append(many, apitest.Attic(seq+1))
	}
	h.Call("p0", many...)
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "210 open calls")
	b.click(".call button", "Acknowledge")
	b.sees("#view", "1 acknowledged")
	b.until("!addEventListener('beforeprint', () => (window.onPaper = ['.call', '.call.acknowledged'].map((s) => document.querySelectorAll('#view ' + s).length).join()))")
	b.keep("calls.pdf", run(b, chromedp.PrintToPDF(chromedp.PDFPaper(chromedp.PaperA4))))
	b.until("window.onPaper === '210,1' && document.querySelectorAll('#view .call').length === 50")
}

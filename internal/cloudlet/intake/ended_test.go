package intake

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func TestAClosedCallsAnswerIsShownAfterASwitchUntilThePurge(t *testing.T) {
	c := start(t)
	h, hers, his := c.Config.Handler.(*handler), c.phone("192.0.2.1"), c.phone("192.0.2.2")
	answered, unanswered := hers.send(hers.open("/"), "text", "We are trapped at 30 Ash Street"), his.send(his.open("/"), "text", "We are trapped at 40 Oak Avenue")
	c.answerTheFirst(t)
	answered = hers.send(answered, "text", "We are trapped at 31 Ash Street")
	codeOf := func(seq uint64) string { saved, _ := c.store.Get(seq); return h.codeOf(seq, saved.Report.Origin.ID) }
	codes := []string{codeOf(3), codeOf(2)}

	err := c.store.SetClock(time.Now(), time.Now(), 0)
	now, _ := c.store.Now()
	next, handover := operation.ID(now.UnixMilli()+2), operation.Handover{Counted: 3, Sent: 3, Cut: 3}
	handover.Hash, _ = c.store.Hash(3)
	order := operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: handover}}
	err = errors.Join(err, c.store.Follow(t.Context(), order, store.Reader{}))
	none := func(report.OriginID) bool { return false }
	for range 2 { // as after a crash
		err = errors.Join(err, replies.KeepEnded(c.dir, 0, none), replies.KeepOnly(c.dir, none))
	}
	if h.Replies.Box = replies.Open(c.dir); err != nil {
		t.Fatal(err)
	}
	expectPage(t, hers.press(progressPath, answered), http.StatusOK, boat, "31 Ash Street", "has left this station")
	if his.press(progressPath, unanswered).says("40 Oak Avenue") {
		t.Error("a closed call without an answer is still shown")
	}
	opens := func(code string) bool { _, err := h.savedUnder(code); return err == nil }
	if !opens(codes[0]) || opens(codes[1]) {
		t.Errorf("her code opens her call: %v, and his opens his: %v", opens(codes[0]), opens(codes[1]))
	}
	err = h.Replies.ForgetEnded([]operation.ID{0})
	if h.Replies.Box = replies.Open(c.dir); err != nil || opens(codes[0]) {
		t.Errorf("the purge leaves her answer: %v", err)
	}
}

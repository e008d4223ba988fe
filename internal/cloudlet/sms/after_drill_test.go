package sms

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAReplyOfRealJustAfterADrillBringsItsTextsAlong(t *testing.T) {
	d, log := newDesk(t, config.Kannel)
	if err := log.SetClock(time.Now(), time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	const ana, actor = "password=" + secret + "&from=%2B15045550156", "password=" + secret + "&from=%2B15045550157"
	for _, text := range []string{ana + "&id=1&text=We+are+trapped", actor + "&id=2&text=Trapped+at+9+Play+Street", ana + "&id=3&text=12+Elm+Street"} {
		fromKannel(d, text)
	}
	now, _ := log.Now()
	order := operation.Order{List: operation.List{{Drill: true}, {ID: operation.ID(now.UnixMilli() + 2)}}}
	reader := store.Reader{SaysExercise: true, Sort: func(*report.Report) store.Sort { return store.Plea }}
	if err := log.Follow(t.Context(), order, reader); err != nil || !log.IsOfAnEndedOperation(3) {
		t.Fatalf("the drill's texts have not stayed behind: %v", err)
	}
	d.senders.seqs = map[string][]uint64{} // A cloudlet restarts as it follows.
	for range 2 {
		if reply := fromKannel(d, ana+"&id=4&text=REAL").Body.String(); !strings.Contains(reply, "a REAL call") {
			t.Errorf("the reply is %q", reply)
		}
	}
	if saved, _ := log.Get(4); log.Head() != 4 || !saved.Report.Danger || saved.Report.Text != "We are trapped\n12 Elm Street\nREAL" {
		t.Errorf("of %d reports, the fourth is %+v", log.Head(), saved.Report)
	}
}

func TestATextThatStayedInADrillIsAnsweredOnlyOnceItIsFetched(t *testing.T) {
	var status atomic.Int64
	status.Store(http.StatusOK)
	d, answers, taken := answering(t, store.Numbering, &status)
	log := d.log.(*store.Store)
	if err := log.SetClock(time.Now(), time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	now, _ := log.Now()
	text, _ := log.Get(1)
	storm := operation.ID(now.UnixMilli() + 2)
	reader := store.Reader{SaysExercise: true, Sort: func(*report.Report) store.Sort { return store.Plea }}
	if err := log.Follow(t.Context(), operation.Order{List: operation.List{{Drill: true}, {ID: storm}}}, reader); err != nil || !log.IsOfAnEndedOperation(1) {
		t.Fatalf("the drill's text has not stayed behind: %v", err)
	}
	answers = []call.Reply{{To: answers[0].To, Text: "A boat is coming", Key: 2, At: storm.Time().Add(time.Second)}}
	texter := d.newTexter()
	if isFinished := texter.textAll(t.Context(), answers, time.Now()); isFinished || len(taken) > 0 {
		t.Fatal("the answer has gone to an actor, or is given up")
	}
	fetch := operation.Fetch{Number: 1, Into: storm, Sender: call.SenderKey(text.Report.Reporter)}
	if err := log.Follow(t.Context(), operation.Order{Fetches: []operation.Fetch{fetch}}, reader); err != nil {
		t.Fatal(err)
	}
	texter.textAll(t.Context(), answers, time.Now())
	if len(taken) != 1 || <-taken != "A boat is coming" {
		t.Error("the phone has not got just the real answer")
	}
}

func TestAnAnswerThatTheGatewayHasNotTakenOutlastsASwitch(t *testing.T) {
	var status atomic.Int64
	status.Store(http.StatusOK)
	d, answers, taken := answering(t, store.Numbering, &status)
	d.answers = func(uint64) ([]call.Reply, uint64, <-chan struct{}) { return slices.Clone(answers[:1]), 1, nil }
	log := d.log.(*store.Store)
	if err := log.SetClock(time.Now(), time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	now, _ := log.Now()
	next, closed := operation.ID(now.UnixMilli()+2), operation.Handover{Counted: log.Head(), Sent: log.Head(), Cut: log.Head()}
	closed.Hash, _ = log.Hash(closed.Cut)
	order := operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: closed}}
	if err := log.Follow(t.Context(), order, store.Reader{Sort: func(*report.Report) store.Sort { return store.Plea }, Untexted: d.Untexted}); err != nil {
		t.Fatal(err)
	}
	d.newTexter().textAll(t.Context(), answers[:1], time.Now())
	if len(taken) != 1 || len(d.Untexted()) > 0 {
		t.Errorf("the phone has got %d texts, and %v still wait", len(taken), d.Untexted())
	}
}

func TestWhoeverPleadedBeforeADrillIsNotToldOfTheExercise(t *testing.T) {
	d, log := newDesk(t, config.Kannel)
	if err := log.SetClock(time.Now(), time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	const from = "password=" + secret + "&from=%2B1504555015"
	for _, text := range []string{"1&id=1&text=I+feel+dizzy+at+16+Ash+Street", "2&id=2&text=I+feel+dizzy+at+9+Elm+Street", "3&id=3&text=Good+morning"} {
		fromKannel(d, from+text)
	}
	now, _ := log.Now()
	order := operation.Order{List: operation.List{{}, {ID: operation.ID(now.UnixMilli() + 2), Drill: true}}}
	if err := log.Follow(t.Context(), order, store.Reader{Sort: func(*report.Report) store.Sort { return store.Plea }}); err != nil {
		t.Fatal(err)
	}
	if err := log.SetClock(time.Now(), time.Now().Add(time.Minute), 0); err != nil {
		t.Fatal(err)
	}
	drill := rules.Default()
	drill.Settings.Drill = true
	d.rules, d.senders, d.pacer = func() *rules.Rules { return drill }, &senders{log: log}, newPacer() // A cloudlet restarts as it follows.
	for text, isActor := range map[string]bool{"1&id=4&text=I+cannot+breathe": false, "2&id=5&text=Yes": false, "3&id=6&text=We+are+trapped": true, "4&id=7&text=We+are+trapped": true} {
		if reply := fromKannel(d, from+text).Body.String(); reply == "" || strings.Contains(reply, "EXERCISE") != isActor {
			t.Errorf("%s gets %q", text, reply)
		}
	}
}

func TestARealAnswerThatIsTextedInADrillSaysNothingOfAnExercise(t *testing.T) {
	var status atomic.Int64
	status.Store(http.StatusOK)
	d, answers, taken := answering(t, store.Numbering, &status)
	d.answers = func(uint64) ([]call.Reply, uint64, <-chan struct{}) { return slices.Clone(answers), 1, nil }
	log := d.log.(*store.Store)
	if err := log.SetClock(time.Now(), time.Now(), 0); err != nil {
		t.Fatal(err)
	}
	answers[0].At, _ = log.Now()
	next, closed := operation.ID(answers[0].At.UnixMilli()+2), operation.Handover{Counted: log.Head(), Sent: log.Head(), Cut: log.Head()}
	closed.Hash, _ = log.Hash(closed.Cut)
	order := operation.Order{List: operation.List{{}, {ID: next, Drill: true}}, Handovers: map[operation.ID]operation.Handover{next: closed}}
	if err := log.Follow(t.Context(), order, store.Reader{Sort: func(*report.Report) store.Sort { return store.Plea }, Untexted: d.Untexted}); err != nil {
		t.Fatal(err)
	}
	if err := log.SetClock(time.Now(), time.Now().Add(time.Minute), 0); err != nil {
		t.Fatal(err)
	}
	drill := rules.Default()
	drill.Settings.Drill = true
	d.rules, d.senders, d.pacer = func() *rules.Rules { return drill }, &senders{log: log}, newPacer() // A cloudlet restarts as it follows.
	gateway := d.gateway.(kannel)
	gateway.Secret = secret
	d.gateway = gateway
	fromKannel(d, "password="+secret+"&from=%2B15045550156&id=2&text=We+are+trapped+at+9+Play+Street")
	played, _ := log.Get(2)
	answers = append(answers, call.Reply{To: []report.OriginID{played.Report.Origin.ID}, Text: "well played", Key: 2, At: played.Received})
	if d.newTexter().textAll(t.Context(), answers, time.Now()); len(taken) != 2 {
		t.Fatalf("the phone has got %d texts", len(taken))
	}
	if first, second := <-taken, <-taken; first != "stay there" || second != drillNote+"well played" {
		t.Errorf("the phone has got %q and %q", first, second)
	}
}

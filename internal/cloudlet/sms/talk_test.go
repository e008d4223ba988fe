package sms

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/step/feature/featuretest"
)

var (
	yeses = []string{"Yes", "Yess", "YESSS", "Yup", "Oh yes", "I think yes", "Yesplease", "1 yes", "1 ja", "Ya", "¡Sí!", "Si, por favor", "Có"}
	noes  = []string{"No", "nooo", "No, I'm safe", "No I am safe", "no we are fine thanks", "Nope, all good", "I’m fine", "No, estoy bien", "Non, ça va", "No thank you", "2"}
	// others are neither, and no calls.
	others = []string{"uh huh", "what?", "👍", "12 Oak Street", "Wi-Fi is out", "Co Rd 12 is closed", "maybe", "ok", "thanks"}
)

func TestWhatCountsAsAYesOrANo(t *testing.T) {
	onlyLikeANo := []string{"No estoy bien", "không an toàn", "no safe", "No, not safe", "no good", "No I can't", "No, I'm safe but my son is not", "No?", "no 🆘", "2 people", "no power, no way out"}
	for _, text := range slices.Concat(yeses, noes, others, onlyLikeANo) {
		if yes, no := saysYes(text, "en"), saysNo(text); yes != slices.Contains(yeses, text) || no != slices.Contains(noes, text) {
			t.Errorf("%q is a yes (%t), or a no (%t)", text, yes, no)
		}
	}
}

// phone is one number's side of a talk with a desk.
type phone struct {
	*Desk
	log     *store.Store
	number  string
	sendURL string
	n       int
	first   report.OriginID
	answers []call.Reply
}

func (p *phone) restart() {
	answers := func(uint64) ([]call.Reply, uint64, <-chan struct{}) { return p.answers, 0, nil }
	p.Desk = New(config.SMS{Gateway: config.Kannel, Secret: secret, SendURL: p.sendURL}, p.log, builtIn, answers)
	p.WasTexted, p.NoteTexted = func(uint64) bool { return false }, func(uint64) error { return nil }
}

// say sends a text twice, as a gateway may, and returns the reply and what was saved.
func (p *phone) say(ctx context.Context, text string) (reply string, saved []report.Report, _ error) {
	p.n++
	m, before := message{strconv.Itoa(p.n), p.number, text, time.Unix(int64(p.n)*10, 0)}, p.log.Head()
	reply, err := p.take(ctx, m, time.Now())
	if again, againErr := p.take(ctx, m, time.Now()); err != nil || againErr != nil || reply != "" && again != reply {
		return "", nil, fmt.Errorf("%q gets %q (%w), and its retry %q (%w)", text, reply, err, again, againErr)
	}
	return reply, saved, p.log.Scan(before, p.log.Head(), func(s store.Saved) error { saved = append(saved, s.Report); return nil })
}

func newPhones(t *testing.T) (next func() *phone) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(server.Close)
	_, log := newDesk(t, config.Kannel)
	phones := 0
	return func() *phone {
		phones++
		p := &phone{log: log, number: fmt.Sprint("+1504", 5550000+phones), sendURL: server.URL}
		p.restart()
		return p
	}
}

func TestATextAnswersTheLastThingThatItsPhoneWasSent(t *testing.T) {
	next, plea, key := newPhones(t), featuretest.Doubtful()[0], uint64(0)
	rapid.Check(t, func(t *rapid.T) {
		p := next()
		say := func(texts ...string) (reply string, isCall, isDenied bool) {
			reply, saved, err := p.say(t.Context(), rapid.SampledFrom(texts).Draw(t, "text"))
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range saved {
				isOfThePlea := r.CorrectsID == "1" && strings.HasPrefix(r.Text, plea)
				if isCall, isDenied = isCall || r.Danger, isDenied || r.NoDanger; (r.Danger || r.NoDanger) && !isOfThePlea {
					t.Fatalf("an answer is saved as %+v", r)
				}
				if r.ID == "1" {
					p.first = r.Origin.ID
				}
			}
			return reply, isCall, isDenied
		}
		if reply, _, _ := say(plea); !strings.Contains(reply, "YES or NO") {
			t.Fatalf("the plea gets %q", reply)
		}
		hasCalled, hasRestarted := false, false
		for range 4 {
			switch rapid.IntRange(0, 5).Draw(t, "step") {
			case 0:
				key++
				p.answers = append(p.answers, call.Reply{To: []report.OriginID{p.first}, Text: "Can you get out?", Key: key})
				p.newTexter().textAll(t.Context(), p.answers, time.Now())
				if rapid.Bool().Draw(t, "says yes") {
					if _, isCall, _ := say(yeses...); !isCall {
						t.Fatal("after a commander's words, a yes makes no call")
					}
					return
				}
				if _, isCall, isDenied := say("No"); isCall || isDenied {
					t.Fatal("a no to a commander answers the question")
				}
				p.restart()
				if _, _, isDenied := say("No"); isDenied {
					t.Fatal("after a restart, a reply to a commander denies the danger")
				}
				return
			case 1:
				say("My father is trapped at 32 Elm Street")
				hasCalled = true
			case 2:
				p.restart()
				hasRestarted = true
			case 3:
				if _, isCall, _ := say(yeses...); !isCall {
					t.Fatal("a yes makes no call")
				}
				return
			case 4:
				if _, isCall, isDenied := say(noes...); isCall || !isDenied && !hasRestarted {
					t.Fatalf("a no makes a call (%t), or does not count", isCall)
				}
				return
			case 5:
				reply, isCall, isDenied := say("12 Oak Street", "Wi-Fi is out", "Co Rd 12 is closed", "thanks")
				if isDenied || hasCalled == (isCall || strings.Contains(reply, "YES or NO")) {
					t.Fatalf("an unclear text gets %q", reply)
				} else if isCall {
					return
				}
			}
		}
	})
}

func TestAnUnclearTextIsAskedAboutOnceMoreAndThenMakesACall(t *testing.T) {
	next, plea := newPhones(t), featuretest.Doubtful()[0]
	for _, text := range others {
		p := next()
		_, _, _ = p.say(t.Context(), plea)
		if reply, saved, err := p.say(t.Context(), text); !strings.Contains(reply, "YES or NO") || len(saved) != 1 || saved[0].Danger {
			t.Errorf("%q gets %q, and is saved as %+v: %v", text, reply, saved, err)
		}
		if reply, saved, err := p.say(t.Context(), text); !strings.Contains(reply, "now a call") || len(saved) != 2 || !saved[0].Danger || saved[0].Text != plea || saved[1].Text != text {
			t.Errorf("again, %q gets %q, and is saved as %+v: %v", text, reply, saved, err)
		}
	}
}

func TestANoDeniesNothingThatWasAskedAfterItWasWritten(t *testing.T) {
	next, texts := newPhones(t), featuretest.Doubtful()
	for name, late := range map[string]func(*phone) (sent, came time.Time){
		"it is older than the plea": func(*phone) (_, _ time.Time) { return time.Unix(5, 0), time.Now() },
		"it waited behind the plea": func(*phone) (_, _ time.Time) { return time.Unix(15, 0), time.Now().Add(-time.Hour) },
		"it is older than the second plea": func(p *phone) (_, _ time.Time) {
			p.restart()
			_, _, _ = p.say(t.Context(), "No")
			p.restart()
			_, _, _ = p.say(t.Context(), texts[1])
			return time.Unix(25, 0), time.Now()
		},
	} {
		p := next()
		_, _, _ = p.say(t.Context(), texts[0])
		sent, came := late(p)
		_, err := p.take(t.Context(), message{"late", p.number, "No", sent}, came)
		if no, _ := p.log.Get(p.log.Head()); err != nil || no.Report.ID != "late" || no.Report.NoDanger {
			t.Errorf("%s: it is saved as %+v: %v", name, no.Report, err)
		}
	}
}

func TestACallersAllClearIsNotUsedUpAsANo(t *testing.T) {
	next := newPhones(t)
	for text, isANo := range map[string]bool{"We are safe now": false, "estamos bien": false, "No one is hurt": false, "No": true, "No, I'm safe": true} {
		p := next()
		_, _, _ = p.say(t.Context(), featuretest.Doubtful()[0])
		_, _, _ = p.say(t.Context(), "We are trapped at 36 Oak Street")
		if _, saved, err := p.say(t.Context(), text); len(saved) != 1 || saved[0].NoDanger != isANo || !isANo && saved[0].Text != text {
			t.Errorf("%q is saved as %+v: %v", text, saved, err)
		}
	}
}

// countingLog counts the reports that are scanned.
type countingLog struct {
	*store.Store
	scanned int
}

func (l *countingLog) Scan(after, through uint64, each func(store.Saved) error) error {
	l.scanned += int(through - after)
	return l.Store.Scan(after, through, each)
}

func TestNoTextSearchesTheLogAgain(t *testing.T) {
	_, log := newDesk(t, config.Kannel)
	log.SaveAll(t.Context(), slices.Repeat([]store.Submission{{Report: &report.Report{Text: "no power"}}}, searchStep+100))
	counted := &countingLog{Store: log}
	d := New(config.SMS{Gateway: config.Kannel, Secret: secret}, counted, builtIn, noAnswers)
	for i, text := range []string{featuretest.Doubtful()[0], "No", "what?", "Yes"} {
		d.texts(i, text)
	}
	if yes, _ := log.Get(log.Head()); !yes.Report.Danger || counted.scanned > int(log.Head()) {
		t.Errorf("%d of %d reports were read, and the yes is %+v", counted.scanned, log.Head(), yes.Report)
	}
}

func TestAYesThatMayBeForACommanderSaysSo(t *testing.T) {
	next := newPhones(t)
	for _, hasWritten := range []bool{false, true} {
		p := next()
		_, saved, err := p.say(t.Context(), featuretest.Doubtful()[0])
		if err != nil {
			t.Fatal(err)
		}
		if hasWritten {
			p.answers = append(p.answers, call.Reply{To: []report.OriginID{saved[0].Origin.ID}, Text: "Can you get out?", Key: 1})
			p.newTexter().textAll(t.Context(), p.answers, time.Now())
		}
		_, saved, err = p.say(t.Context(), "Yes")
		if err != nil || len(saved) != 1 || !saved[0].Danger || (saved[0].Remarks == eitherRemark) != hasWritten {
			t.Errorf("if a commander has written (%t), a yes is saved as %+v: %v", hasWritten, saved, err)
		}
	}
}

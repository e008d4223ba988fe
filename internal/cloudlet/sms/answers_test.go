package sms

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// The gateway fails at random, and the cloudlet gets new secrets and new disks.
func TestAPhoneGetsEachAnswerOnceAndInOrder(t *testing.T) {
	const unsendable = "answer 03"
	var failures atomic.Uint64
	taken := make(chan string, 999)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch text := r.URL.Query().Get("text"); {
		case text == unsendable:
			w.WriteHeader(http.StatusBadRequest)
		case failures.Swap(failures.Load()>>1)&1 == 1:
			w.WriteHeader(http.StatusTooManyRequests)
		default:
			taken <- text
		}
	}))
	defer server.Close()
	d, log := newDesk(t, "kannel")
	fromKannel(d, "password="+secret+"&from=%2B15045550156&id=1&text=help")
	plea, _ := log.Get(1)
	d.gateway = kannel{SendURL: server.URL}
	rapid.Check(t, func(t *rapid.T) {
		atHubs := map[uint64]bool{}
		d.WasTexted = func(uint64) bool { return false }
		d.NoteTexted = func(answer uint64) error { atHubs[answer] = true; return nil }
		_ = os.WriteFile(filepath.Join(log.Dir(), sentFile), []byte("1:sms-of-an-earlier-release"), 0o600)
		answers, texter := []call.Reply{{To: []report.OriginID{plea.Report.Origin.ID}, Text: "texted before", Key: 1}}, d.newTexter()
		atHubs[1] = true
		var want, got []string
		for n := range rapid.Int64Range(1, 6).Draw(t, "answers") {
			answers = append(answers, call.Reply{To: answers[0].To, Text: fmt.Sprintf("answer %02d", n), Key: uint64(n + 2), At: time.Unix(n, 0)})
			want = append(want, answers[n+1].Text)
			failures.Store(rapid.Uint64Range(0, 7).Draw(t, "failures"))
			texter.textAll(t.Context(), answers, time.Now())
			switch rapid.IntRange(0, 3).Draw(t, "fault") {
			case 1:
				d.secret += "x"
				texter = d.newTexter()
			case 2:
				_ = os.Remove(filepath.Join(log.Dir(), sentFile))
				d.WasTexted = func(answer uint64) bool { return atHubs[answer] }
				texter = d.newTexter()
			}
		}
		failures.Store(0)
		for texter.textAll(t.Context(), answers, time.Now()); len(taken) > 0; {
			got = append(got, <-taken)
		}
		if want = slices.DeleteFunc(want, func(text string) bool { return text == unsendable }); !slices.Equal(got, want) {
			t.Fatalf("the phone got %q, and not %q", got, want)
		}
	})
}

// answering has one answer for a phone that has just texted. Its gateway gives the status, and reports each text that it takes.
func answering(t *testing.T, mode store.Mode, status *atomic.Int64) (d *Desk, answers []call.Reply, taken chan string) {
	taken = make(chan string, 9)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.WriteHeader(int(status.Load())); status.Load() == http.StatusOK {
			taken <- r.URL.Query().Get("text")
		}
	}))
	t.Cleanup(server.Close)
	d, log := newDesk(t, "kannel")
	note := func(saved store.Saved) {
		answers = append(answers, call.Reply{To: []report.OriginID{saved.Report.Origin.ID}, Text: "stay there", Key: 1})
	}
	var err error
	if mode != store.Numbering {
		err = log.Suspend(t.Context(), mode)
	}
	fromKannel(d, "password="+secret+"&from=%2B15045550156&id=1&text=help")
	err = errors.Join(err, log.Scan(0, log.Head(), func(saved store.Saved) error { note(saved); return nil }),
		log.ScanHeld(0, func(_ uint64, saved store.Saved) error { note(saved); return nil }))
	if err != nil || len(answers) != 1 {
		t.Fatalf("%d texts are saved, after %v", len(answers), err)
	}
	d.gateway, d.WasTexted, d.NoteTexted = kannel{SendURL: server.URL}, func(uint64) bool { return false }, func(uint64) error { return nil }
	return d, answers, taken
}

func TestACallerWhoseTextIsHeldGetsTheAnswer(t *testing.T) {
	var status atomic.Int64
	status.Store(http.StatusOK)
	d, answers, taken := answering(t, store.Holding, &status)
	if !d.newTexter().textAll(t.Context(), answers, time.Now()) || len(taken) != 1 {
		t.Errorf("%d texts have gone", len(taken))
	}
}

func TestOnlyARefusedAnswerIsGivenUpAndOnlyHere(t *testing.T) {
	for failure, want := range map[int64]int{http.StatusServiceUnavailable: 1, http.StatusBadRequest: 0} {
		var status atomic.Int64
		status.Store(failure)
		d, answers, taken := answering(t, store.Numbering, &status)
		noted, texter := 0, d.newTexter()
		d.NoteTexted = func(uint64) error { noted++; return nil }
		for day := range time.Duration(3) {
			if day == 2 {
				status.Store(http.StatusOK)
			}
			texter.textAll(t.Context(), answers, time.Now().Add(day*giveUpAfter))
		}
		if len(taken) != want || noted != want || want == 1 && <-taken != overtakenNote+answers[0].Text {
			t.Errorf("after a day of %d, the hubs hear of %d texts", failure, noted)
		}
	}
}

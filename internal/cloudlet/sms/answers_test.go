package sms

import (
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

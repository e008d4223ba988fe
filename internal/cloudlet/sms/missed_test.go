package sms

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
)

// Messages come by the webhook or are missed, the log fails now and then, and the secret changes once.
func TestEachMessageThatTwilioGaveUpIsSavedOnce(t *testing.T) {
	var atTwilio atomic.Pointer[[]map[string]string]
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		skip, _ := strconv.Atoi(r.URL.Query().Get("Skip"))
		rest := (*atTwilio.Load())[skip:]
		page := map[string]any{"messages": rest[:min(len(rest), 3)]}
		if len(rest) > 3 {
			page["next_page_uri"] = fmt.Sprint("/Messages.json?Skip=", skip+3)
		}
		if requests.Add(1)%7 == 0 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		_ = json.NewEncoder(w).Encode(page)
	}))
	defer server.Close()
	d, log := newDesk(t, "twilio")
	gateway, dice, now := twilio{SendURL: server.URL}, rand.New(rand.NewPCG(49, 20)), time.Now().Add(-24*time.Hour)
	var all []map[string]string
	text := func(id string) message {
		all = slices.Concat([]map[string]string{{"sid": id, "from": "+15045550142", "body": id, "direction": "inbound", "date_sent": now.Format(time.RFC1123Z)}}, all)
		atTwilio.Store(new(all))
		now = now.Add(time.Duration(1+dice.IntN(300)) * time.Second)
		return message{id: id, from: "+15045550142", text: id}
	}
	catchUp := func() {
		requests.Store(0)
		if now = now.Add(retriesEndIn); d.checkLog(t.Context(), gateway, now) != nil {
			t.Fatal("the log was not read")
		}
	}
	text("before-the-cloudlet")
	var want, got []string
	for _, d.secret = range []string{"first", "second"} {
		catchUp()
		for n := range 30 {
			m := text(fmt.Sprint(d.secret, n))
			if want = append(want, m.text); dice.IntN(2) == 0 && d.takes(t, m) != nil {
				t.Fatal("a message was not saved")
			}
			if dice.IntN(3) == 0 {
				_ = d.checkLog(t.Context(), gateway, now)
			}
		}
		catchUp()
	}
	err := log.Scan(0, log.Head(), func(saved store.Saved) error {
		if isAText := saved.Report.Remarks != unclearRemark; isAText { // These words may be pleas, and answer no question.
			got = append(got, saved.Report.Text)
		}
		return nil
	})
	slices.Sort(got)
	if slices.Sort(want); err != nil || !slices.Equal(got, want) {
		t.Errorf("the cloudlet has %q, after %v", got, err)
	}
}

func TestAMissedMessageIsDatedBeforeItsSendersNext(t *testing.T) {
	for _, twilioIsAhead := range []time.Duration{0, time.Hour} {
		d, log := newDesk(t, "twilio")
		now := time.Now().Add(twilioIsAhead - time.Minute)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			same := fmt.Sprintf(`"from": "+15045550142", "body": "words", "direction": "inbound", "date_sent": %q`, now.Format(time.RFC1123Z))
			fmt.Fprintf(w, `{"messages": [{"sid": "later", %s}, {"sid": "missed", %[1]s}]}`, same)
		}))
		t.Cleanup(server.Close)
		gateway := twilio{SendURL: server.URL}
		err := errors.Join(d.checkLog(t.Context(), gateway, now), d.takes(t, message{id: "later", from: "+15045550142", text: "words"}),
			d.checkLog(t.Context(), gateway, now.Add(time.Hour)))
		later, _ := log.Get(1)
		if missed, _ := log.Get(2); err != nil || missed.Report.ID != "missed" || missed.Report.Time >= later.Report.Time {
			t.Errorf("the missed message is of %q, and the later one of %q, after %v", missed.Report.Time, later.Report.Time, err)
		}
	}
}

func (d *Desk) takes(t testing.TB, m message) error {
	_, err := d.take(t.Context(), m, time.Now())
	return err
}

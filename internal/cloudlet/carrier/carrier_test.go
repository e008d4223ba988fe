package carrier

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB) *store.Store {
	log, err := store.Open(t.TempDir(), store.WithProducer("p1"))
	must(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

const copiedLine = `{"text": "Fire", "crest_origin": {"id": "p0:0000000000000007:1", "site": "29.3, -89.9", "latest": "2027-01-05T10:03:00Z"}}`

func TestOnlyAnOperatorMaySupplyAnOrigin(t *testing.T) {
	log, mux := openLog(t), http.NewServeMux()
	Routes(mux, Options{Log: log, Rules: rules.Default, HasToken: status.Token("secret").Opens, Linked: func() bool { return true }})
	for _, c := range []struct {
		from, header, value string
		transfers, exports  bool
	}{
		{from: "192.168.4.7:1", header: "Authorization", value: "Bearer guess"},
		{from: "192.168.4.7:1", header: "X-Forwarded-For", value: "127.0.0.1"},
		{from: "127.0.0.1:1", header: "X-Forwarded-For", value: "127.0.0.1"},
		{from: "127.0.0.1:1", header: "Origin", value: "http://example.com"},
		{from: "127.0.0.1:1", header: "Accept", transfers: true},
		{from: "192.168.4.7:1", header: "Authorization", value: "Bearer secret", transfers: true, exports: true},
	} {
		for route, want := range map[string]bool{"PUT " + TransferPath: c.transfers, "PUT " + PhotoPath: c.transfers, "GET " + ExportPath: c.exports} {
			method, path, _ := strings.Cut(route, " ")
			request, answer := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(copiedLine)), httptest.NewRecorder()
			request.RemoteAddr = c.from
			request.Header.Set(c.header, c.value)
			if mux.ServeHTTP(answer, request); (answer.Code == http.StatusOK) != want {
				t.Errorf("%s by %+v gets %d", route, c, answer.Code)
			}
		}
		if (log.Head() == 1) != c.transfers {
			t.Errorf("after %+v the log has %d reports", c, log.Head())
		}
	}
	if r, err := report.Parse([]byte(copiedLine)); err != nil || !r.Origin.IsZero() {
		t.Errorf("a phone's report is read as %+v, %v", r, err)
	}
}

func ask(ctx context.Context, h *Holdings, q holding.Question) (holding.Answer, error) {
	data, err := h.Answer(ctx, q.Encode())
	answer, malformed := holding.DecodeAnswer(data)
	return answer, errors.Join(err, malformed)
}

func fromP0(counter uint64) report.OriginID {
	return report.OriginID{Producer: "p0", Boot: 7, Counter: counter}
}

func carry(t *testing.T, log *store.Store, counter uint64, r report.Report) {
	r.Origin.ID = fromP0(counter)
	_, _, err := log.Save(t.Context(), &r, nil)
	must(t, err)
}

func TestTheHubHearsOfCopiesAndOfTheOwnReportsThatItAsksFor(t *testing.T) {
	log := openLog(t)
	h, fire := NewHoldings(log, rules.Default), report.Report{Text: "Fire"}
	own := log.SaveAll(t.Context(), slices.Repeat([]store.Submission{{Report: &fire}}, 3))
	waited := make(chan holding.Answer)
	go func() {
		answer, _ := ask(t.Context(), h, holding.Question{Known: holding.Answer{}.Digest()})
		waited <- answer
	}()
	carry(t, log, 1, report.Report{Text: "Lapsed", CountedElsewhere: true})
	carry(t, log, 2, fire)
	copies := report.Runs{{First: fromP0(2), Count: 1}}
	if got := <-waited; !slices.Equal(got.Held, copies) {
		t.Errorf("it tells of %v", got.Held)
	}
	got, err := ask(t.Context(), h, holding.Question{Own: report.Runs{{First: own[1].Origin, Count: 9}}})
	if !slices.Equal(got.Held, append(copies, report.Run{First: own[1].Origin, Count: 2})) {
		t.Errorf("it holds %v, %v", got.Held, err)
	}
}

func TestCopiesThatFadedUncountedAreSavedAgain(t *testing.T) {
	log, settings := openLog(t), rules.Default().Settings
	const first, later = 5_000_000, 5_000_020
	h, q := NewHoldings(log, rules.Default), holding.Question{Ready: report.Runs{{First: fromP0(1), Count: 3}}}
	for _, c := range []struct {
		epoch, until int64
		head         uint64
	}{{first, first + 5, 3}, {first + 2, first + 5, 3}, {later, later + 5, 5}, {later + 1, later + 5, 5}} {
		must(t, log.SetClock(settings.End(c.epoch-1).Add(time.Second), time.Now(), 0))
		carry(t, log, 1, report.Report{ID: "a", Reporter: "ana", Text: "Smoke"})
		carry(t, log, 2, report.Report{ID: "b", Reporter: "ana", Text: "Fire", CorrectsID: "a"})
		carry(t, log, 3, report.Report{Text: "Flood"})
		q.Epoch = c.epoch
		if got, err := ask(t.Context(), h, q); got.Until != c.until || log.Head() != c.head {
			t.Fatalf("got %+v, %v, with %d reports; want %+v", got, err, log.Head(), c)
		}
	}
	seq, _, err := log.Save(t.Context(), &report.Report{Reporter: "ana", CorrectsID: "a", Withdraws: true}, nil)
	must(t, err)
	var got []string
	must(t, log.Scan(3, seq, func(saved store.Saved) error {
		if got = append(got, saved.Report.Text); saved.Report.Reporter != "" && saved.Report.Corrects != 1 {
			t.Errorf("%+v is not of the first report's family", saved)
		}
		return nil
	}))
	if !slices.Equal(got, []string{"Fire", "Flood", ""}) {
		t.Errorf("it saved %q", got)
	}
}

func FuzzParseLine(f *testing.F) {
	f.Add(copiedLine)
	f.Add(`{"reporter": "bo", "text": "Tree", "corrects": 1, "producer": "p1", "seq": 2, "photo_sha256": ["` + strings.Repeat("0a", 32) + `"]}`)
	log := openLog(f)
	f.Fuzz(func(t *testing.T, text string) {
		for _, again := range []bool{false, true} {
			line, err := ParseLine([]byte(text))
			if err != nil {
				return
			}
			if got := log.SaveAll(t.Context(), []store.Submission{line.submissionTo(log)})[0]; got.Err != nil || again && !got.Repeated {
				t.Fatalf("again=%t: got %+v", again, got)
			}
		}
	})
}

func TestAWithdrawalEndsACopyThatWasSavedAgain(t *testing.T) {
	log := openLog(t)
	carry(t, log, 1, report.Report{ID: "a", Reporter: "ana", Text: "Fire"})
	must(t, log.Renew(t.Context(), []uint64{1}))
	_, _, err := log.Save(t.Context(), &report.Report{Reporter: "ana", CorrectsID: "a", Withdraws: true}, nil)
	must(t, err)
	// A count takes the last version of each chain, and the first copy has left the window.
	chainOf, stands := map[uint64]uint64{}, map[uint64]bool{}
	must(t, log.Scan(1, log.Head(), func(saved store.Saved) error {
		r := &saved.Report
		chainOf[saved.Seq] = cmp.Or(chainOf[r.Corrects], r.Corrects, saved.Seq)
		stands[chainOf[saved.Seq]] = !r.Withdraws && !r.Replaced
		return nil
	}))
	if log.Head() < 3 || slices.Contains(slices.Collect(maps.Values(stands)), true) {
		t.Errorf("of %d reports, these chains stand: %v", log.Head(), stands)
	}
}

func TestCopiesThatHaveLostHalfTheirValueUncountedAreSavedAgain(t *testing.T) {
	log, settings := openLog(t), rules.Default().Settings
	const first = 5_000_000
	must(t, log.SetClock(settings.End(first-1).Add(time.Second), time.Now(), 0))
	carry(t, log, 1, report.Report{Reporter: "ana", Text: "Counted at home", LapsesAt: settings.End(first + 5)})
	carry(t, log, 2, report.Report{Reporter: "bob", Text: "Fire"})
	carry(t, log, 3, report.Report{Text: "Flood"})
	must(t, log.SetClock(settings.End(first+2).Add(time.Second), time.Now(), 0))
	_, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Ready: report.Runs{{First: fromP0(1), Count: 3}}, Epoch: first + 3})
	if again, _ := log.Get(4); log.Head() != 5 || again.Report.Text != "Fire" {
		t.Errorf("the log has %d reports: %v", log.Head(), err)
	}
}

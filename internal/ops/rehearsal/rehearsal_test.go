package rehearsal

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/model/report"
	"crest/internal/ops/cluster"
	"crest/internal/photo"
	"crest/internal/workload"
)

func TestReplayCompressesEachWorkloadEpochIntoOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
		timeline := Timeline{Origin: origin, WorkloadEpoch: 5 * time.Minute, Start: time.Now().Add(time.Second), Epoch: 20 * time.Second, Epochs: 2}
		reports := func(fn func(workload.Line) error) error {
			for _, seconds := range []time.Duration{0, 150, 30, 300, 585, 600, 601} {
				if err := fn(workload.Line{Received: origin.Add(seconds * time.Second)}); err != nil {
					return err
				}
			}
			return nil
		}
		var got []float64
		err := timeline.Replay(t.Context(), reports, func(_ workload.Line, due time.Time) {
			if !due.Equal(time.Now()) {
				t.Errorf("a report due at %s was sent at %s", due, time.Now())
			}
			got = append(got, due.Sub(timeline.Start).Seconds())
		})
		if want := []float64{0, 10, 10, 20, 39}; err != nil || !slices.Equal(got, want) {
			t.Errorf("sent at %v, %v; want %v", got, err, want)
		}
	})
}

func TestEpochStartIsAMultipleOfUnixTime(t *testing.T) {
	for seconds, want := range map[int64]int64{0: 0, 6: 0, 7: 7, 1_800_000_000: 1_799_999_999, -1: -7} {
		if got := EpochStart(time.Unix(seconds, 0), 7*time.Second).Unix(); got != want {
			t.Errorf("the epoch of %d starts at %d, not %d", seconds, got, want)
		}
	}
}

// flakyCloudlet drops its first reply to each report, and answers the second with 503.
func flakyCloudlet(t *testing.T, id string) cluster.Node {
	var mu sync.Mutex
	tries, seqs := map[string]int{}, map[string]uint64{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var sent report.Report
		if strings.HasPrefix(r.Header.Get("Content-Type"), "multipart/") {
			_ = json.Unmarshal([]byte(r.FormValue("report")), &sent)
			sent.Text = fmt.Sprint(len(r.MultipartForm.File["photo"]), " photos")
		} else {
			_ = json.NewDecoder(r.Body).Decode(&sent)
		}
		mu.Lock()
		defer mu.Unlock()
		switch tries[sent.ID]++; {
		case sent.Text == "" || sent.Text == "0 photos":
			http.Error(w, `{"error": "empty"}`, http.StatusBadRequest)
		case tries[sent.ID] == 1:
			seqs[sent.ID] = uint64(len(seqs) + 1)
			panic(http.ErrAbortHandler)
		case tries[sent.ID] == 2:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			_ = json.NewEncoder(w).Encode(report.Receipt{Producer: id, Seq: seqs[sent.ID]})
		}
	}))
	t.Cleanup(server.Close)
	return cluster.Node{ID: id, URL: server.URL}
}

func TestSenderRetriesUntilAnsweredAndIsNotHeldUpByOthers(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	frozen := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ctx.Done() }))
	defer frozen.Close()
	answers := make(chan *Delivery, 1000)
	sender := NewSender([]cluster.Node{flakyCloudlet(t, "p1"), {ID: "p2", URL: frozen.URL}}, func(d *Delivery) { answers <- d })

	for i := range 3 * maxInFlight {
		sender.Send(ctx, &Delivery{Producer: "p2", Report: report.Report{ID: fmt.Sprint(i), Text: "stuck"}})
	}
	sender.Send(ctx, &Delivery{Producer: "p1", Report: report.Report{ID: "text", Text: "bridge down"}})
	sender.Send(ctx, &Delivery{Producer: "p1", Report: report.Report{ID: "photos"}, Photos: SyntheticPhotos(2, 1).Photos})
	sender.Send(ctx, &Delivery{Producer: "p1", Report: report.Report{ID: "empty"}})
	got := map[string]*Delivery{}
	for range 3 {
		d := <-answers
		got[d.Report.ID] = d
	}
	cancel()
	sender.Wait()

	if text := got["text"]; text.Seq+got["photos"].Seq != 3 || text.Answered.Sub(text.Sent) < retryPause {
		t.Errorf("the receipts are %+v and %+v", text, got["photos"])
	}
	if empty := got["empty"]; empty.Seq != 0 || !strings.Contains(empty.Refusal, "400") {
		t.Errorf("the refusal is %+v", empty)
	}
}

func TestABurstGoesInBatchesAndEachLineIsAnsweredByItself(t *testing.T) {
	const reports = 2000
	var mu sync.Mutex
	tries, requests, queued := map[string]int{}, 0, make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		<-queued
		mu.Lock()
		defer mu.Unlock()
		requests++
		for line := range bytes.Lines(body) {
			var sent report.Report
			_ = json.Unmarshal(line, &sent)
			n, _ := strconv.ParseUint(sent.ID, 10, 64)
			outcome := report.Outcome{Status: http.StatusCreated, Producer: "p1", Seq: n}
			if tries[sent.ID]++; n%100 == 0 {
				outcome = report.Outcome{Status: http.StatusBadRequest, Error: "no"}
			} else if n%7 == 0 && tries[sent.ID] == 1 {
				outcome = report.Outcome{Status: http.StatusTooManyRequests}
			}
			_ = json.NewEncoder(w).Encode(outcome)
		}
	}))
	defer server.Close()
	answers := make(chan *Delivery, 2*reports)
	sender := NewSender([]cluster.Node{{ID: "p1", URL: server.URL}}, func(d *Delivery) { answers <- d })
	for n := range reports {
		sender.Send(t.Context(), &Delivery{Producer: "p1", Report: report.Report{ID: fmt.Sprint(n + 1), Text: "bridge down"}})
	}
	close(queued)
	sender.Wait()

	if close(answers); len(answers) != reports || requests > reports/10 {
		t.Errorf("%d reports got %d answers in %d requests", reports, len(answers), requests)
	}
	for d := range answers {
		if refused := strings.HasSuffix(d.Report.ID, "00"); refused != strings.Contains(d.Refusal, "400") || !refused && fmt.Sprint(d.Seq) != d.Report.ID {
			t.Errorf("report %s got seq %d and refusal %q", d.Report.ID, d.Seq, d.Refusal)
		}
	}
}

func TestSyntheticPhotosMakeRealisticPreviews(t *testing.T) {
	seen := map[string]bool{}
	for _, p := range SyntheticPhotos(8, 1).Photos {
		preview, err := photo.Make(t.Context(), p.Bytes(), photo.TargetBytes(2<<20))
		if err != nil {
			t.Fatal(err)
		}
		if size := len(preview.Data); size < 8000 || seen[string(preview.Data)] {
			t.Errorf("photo %d gives a preview of %d bytes, or a repeated one", p.Number, size)
		}
		seen[string(preview.Data)] = true
	}
}

func TestPhotosInAFolder(t *testing.T) {
	dir := t.TempDir()
	write := func(name string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("MANIFEST.csv")
	if _, err := PhotosIn(dir, 1); err == nil {
		t.Error("a folder without photos was accepted")
	}
	write("roof.JPG")
	pool, err := PhotosIn(dir, 1)
	if err != nil {
		t.Fatal(err)
	}
	if picked := pool.Pick(2, 1); len(picked) != 2 || string(picked[0].Bytes()) != "roof.JPG" || pool.Pick(2, 0) != nil {
		t.Errorf("picked %v", picked)
	}
}

// BenchmarkSender sends as fast as it can to 400 cloudlets that answer at once.
// They share its process, so the time includes theirs.
func BenchmarkSender(b *testing.B) {
	var nodes []cluster.Node
	for i := range 400 {
		id := fmt.Sprint("p", i)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(report.Receipt{Producer: id, Seq: 1})
		}))
		defer server.Close()
		nodes = append(nodes, cluster.Node{ID: id, URL: server.URL})
	}
	var answered atomic.Int64
	slots := make(chan struct{}, 256)
	sender := NewSender(nodes, func(*Delivery) { answered.Add(1); <-slots })
	for i := 0; b.Loop(); i++ {
		slots <- struct{}{}
		sender.Send(b.Context(), &Delivery{Producer: nodes[i%len(nodes)].ID, Report: report.Report{ID: "a", Text: "Pelican Bridge is down"}})
	}
	b.ReportMetric(float64(answered.Load())/b.Elapsed().Seconds(), "reports/s")
	sender.Wait()
}

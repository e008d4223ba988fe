package store

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/model/report"
)

// typical returns a report with a random id, the worst case for the retry index.
func typical() *report.Report {
	return &report.Report{
		ID: rand.Text(), Reporter: "phone-12345", Time: "2027-01-05T10:03:00Z",
		Text: "Pelican Bridge is down, two cars in the water on the north side, send boats",
		Tags: []string{"bridge"}, Location: &report.Location{Lat: 29.31, Lon: -89.92, AccuracyM: 30},
	}
}

func fill(tb testing.TB, s *Store, n int) {
	for ; n > 0; n -= 10_000 {
		batch := make([]Submission, min(n, 10_000))
		for i := range batch {
			batch[i].Report = typical()
		}
		must(tb, s.SaveAll(tb.Context(), batch)[0].Err)
	}
}

func reportLatency(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
}

func reportMemory(b *testing.B) {
	var size, resident int
	if data, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(data), &size, &resident)
		b.ReportMetric(float64(resident*os.Getpagesize())/1e6, "rss-MB")
	}
}

func BenchmarkSaveText(b *testing.B) {
	for _, clients := range []int{1, 16, 64, 256} {
		b.Run(fmt.Sprintf("clients=%d", clients), func(b *testing.B) {
			s := openStore(b, b.TempDir())
			var sent atomic.Int64
			var wg sync.WaitGroup
			b.ResetTimer()
			for range clients {
				wg.Go(func() {
					for sent.Add(1) <= int64(b.N) {
						if _, _, err := s.Save(b.Context(), typical(), nil); err != nil {
							b.Error(err)
						}
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reports/s")
			reportMemory(b)
		})
	}
}

// BenchmarkSavePhotos sends 50 reports a second, each with a 1 MB photo.
func BenchmarkSavePhotos(b *testing.B) {
	s := openStore(b, b.TempDir())
	took := make([]time.Duration, b.N)
	tick := time.Tick(time.Second / 50)
	var wg sync.WaitGroup
	for i := range took {
		photo := bytes.Repeat([]byte(rand.Text()[:20]), 50_000)
		<-tick
		wg.Go(func() {
			start := time.Now()
			if _, _, err := s.Save(b.Context(), typical(), [][]byte{photo}); err != nil {
				b.Error(err)
			}
			took[i] = time.Since(start)
		})
	}
	wg.Wait()
	reportLatency(b, took)
	reportMemory(b)
}

// BenchmarkLongLog reopens and scans a log of b.N reports. A day at 50 a second
// is -benchtime 4320000x.
func BenchmarkLongLog(b *testing.B) {
	dir := b.TempDir()
	s := openStore(b, dir)
	fill(b, s, b.N)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "batched/s")
	must(b, s.Close())

	start := time.Now()
	s = openStore(b, dir)
	fill(b, s, 1)
	b.ReportMetric(time.Since(start).Seconds()*1000, "ready-ms")

	start = time.Now()
	must(b, s.Scan(0, s.Head(), func(Saved) error { return nil }))
	b.ReportMetric(float64(b.N)/time.Since(start).Seconds(), "scanned/s")
	reportMemory(b)
}

// BenchmarkCutDelay measures how long after its moment a cut is returned.
func BenchmarkCutDelay(b *testing.B) {
	s := openStore(b, b.TempDir())
	must(b, s.SetClock(time.Now(), time.Now(), 0))
	var took []time.Duration
	for b.Loop() {
		fill(b, s, 10)
		at := time.Now().Add(100 * time.Millisecond)
		_, err := s.CutAt(b.Context(), at)
		took = append(took, time.Since(at))
		must(b, err)
	}
	reportLatency(b, took)
}

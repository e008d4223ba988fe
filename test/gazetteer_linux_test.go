package test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
)

// writeGazetteer lists places of made-up names over 200 km, a fifth of them with an alias.
func writeGazetteer(b *testing.B, places int) string {
	dice := rand.New(rand.NewPCG(1, 2))
	word := func() (w string) {
		for range 2 + dice.IntN(3) {
			w += string("bcdfgklmnprstvz"[dice.IntN(15)]) + string("aeiou"[dice.IntN(5)])
		}
		return strings.ToUpper(w[:1]) + w[1:]
	}
	var file strings.Builder
	file.WriteString("name,aliases,lat,lon\n")
	for i := range places {
		alias := ""
		if i%5 == 0 {
			alias = "La " + word()
		}
		sort := []string{"", " School", " Church", " Creek", " Road", " " + word()}[dice.IntN(6)]
		fmt.Fprintf(&file, "%s%s,%s,%.5f,%.5f\n", word(), sort, alias, 28.5+2*dice.Float64(), -91+2*dice.Float64())
	}
	path := filepath.Join(b.TempDir(), "places.csv")
	if err := os.WriteFile(path, []byte(file.String()), 0o600); err != nil {
		b.Fatal(err)
	}
	return path
}

func (l *loaded) fromHub(path string) []byte {
	req, _ := http.NewRequest(http.MethodGet, l.Cluster.Hubs[0].URL+path, nil)
	req.Header.Set("Authorization", "Bearer "+l.Token)
	reply, err := l.http.Do(req)
	l.must(err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if l.must(err); reply.StatusCode != http.StatusOK {
		l.b.Fatalf("%s: %s", path, body)
	}
	return body
}

func (l *loaded) hubMetric(name string) float64 {
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`\n` + name + ` (.*)`).FindSubmatch(l.fromHub("/metrics"))[1]), 64)
	l.must(err)
	return value
}

// measure runs work while reports arrive, and reports each node's CPU time for one of so many parts of it, and its highest memory.
func (l *loaded) measure(name string, parts float64, work func()) {
	const cpu, resident = "process_cpu_seconds_total", "process_resident_memory_bytes"
	hubCPU, cloudletCPU, done := l.hubMetric(cpu), l.metric(cpu), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	var hubPeak, cloudletPeak float64
	for working := true; working; {
		l.fill(10)
		select {
		case <-done:
			working = false
		case <-time.After(200 * time.Millisecond):
		}
		hubPeak, cloudletPeak = max(hubPeak, l.hubMetric(resident)), max(cloudletPeak, l.metric(resident))
	}
	l.b.ReportMetric(1000*(l.hubMetric(cpu)-hubCPU)/parts, name+"-hub-ms")
	l.b.ReportMetric(1000*(l.metric(cpu)-cloudletCPU)/parts, name+"-cloudlet-ms")
	l.b.ReportMetric(hubPeak/1e6, name+"-hub-MB")
	l.b.ReportMetric(cloudletPeak/1e6, name+"-cloudlet-MB")
}

// BenchmarkGazetteer gives what a gazetteer costs a hub and a cloudlet at 50 reports a
// second: in an epoch, for each of 30 rulings, for a ruling that changes it, to list the steps, to load another, and in an epoch after that.
func BenchmarkGazetteer(b *testing.B) {
	for _, places := range []int{10, 500_000} {
		b.Run(fmt.Sprint(places), func(b *testing.B) {
			l := startLoaded(b, "1s", "--places", writeGazetteer(b, places))
			rule := func(args ...string) {
				if out, err := l.crest(append([]string{"rule", "--dir", l.Dir}, args...)...); err != nil {
					b.Error(out, err)
				}
				time.Sleep(time.Second)
			}
			l.fill(100)
			event := l.await("with an event", func(r *ranking.Ranking) bool { return len(r.Events) > 0 }).Events[0].ID
			for b.Loop() {
				l.measure("epoch", 10, func() { time.Sleep(10 * time.Second) })
				l.measure("ruling", 30, func() {
					for i := range 30 {
						rule("rename", event, fmt.Sprint("Bridge ", i))
					}
				})
				l.measure("place", 5, func() {
					for i := range 5 {
						rule("add-place", fmt.Sprint("Heron Marina ", i), "--lat", "29.28", "--lon", "-89.95")
						time.Sleep(3 * time.Second)
					}
				})
				l.measure("steps", 1, func() { b.ReportMetric(float64(len(l.fromHub("/v1/steps")))/1e6, "steps-MB") })
				l.measure("load", 1, func() {
					rule("load", "--places", writeGazetteer(b, places+1))
					time.Sleep(25 * time.Second)
				})
				l.measure("afterwards", 5, func() { time.Sleep(5 * time.Second) })
			}
			l.await("that is complete", complete)
		})
	}
}

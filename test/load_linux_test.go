package test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"iter"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/model/ranking"
	"crest/internal/photo/phototest"
	"crest/internal/workload/generate"
)

var cores = flag.String("cores", "0,1", "the cores to which benchmarks pin the cloudlet")

// meanDay is a cloudlet's reports in a day, with 2 million an hour over 400.
const meanDay = 120_000

// loaded is one pinned cloudlet, linked to a hub. The senders run on other cores.
type loaded struct {
	*running
	b    *testing.B
	url  string
	http *http.Client
}

func startLoaded(b *testing.B, epoch string, flags ...string) *loaded {
	l := &loaded{running: lay(b, 1, append(flags, "--epoch", epoch)...), b: b, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
	node := &l.Cluster.Cloudlets[0]
	l.url, node.Command = node.URL, append([]string{"taskset", "-c", *cores}, node.Command...)
	l.up()
	return l
}

// sample has a random id, the worst case for the retry index, and words that never repeat.
func sample(n int64) []byte {
	return fmt.Appendf(nil, `{"id": "%s", "reporter": "phone-%d", "time": "2027-01-05T10:03:00Z", "tags": ["bridge"], `+
		`"text": "Pelican Bridge is down, two cars in the water by %.8s, send boats", `+
		`"location": {"lat": 29.314%d, "lon": -89.9265, "accuracy_m": 30}}`+"\n", rand.Text(), n, rand.Text(), n%10)
}

func (l *loaded) post(path, kind string, body []byte) {
	reply, err := l.http.Post(l.url+path, kind, bytes.NewReader(body))
	if err != nil {
		l.b.Error(err)
		return
	}
	defer reply.Body.Close()
	if answer, _ := io.ReadAll(reply.Body); bytes.Contains(answer, []byte(`"error"`)) || bytes.Contains(answer, []byte("cannot be shown")) {
		l.b.Errorf("%.200s", answer)
	}
}

func (l *loaded) fill(reports int64) {
	var batch []byte
	for n := range reports {
		if batch = append(batch, sample(n)...); n%2000 == 1999 || n == reports-1 {
			l.post("/v1/reports/batch", "", batch)
			batch = nil
		}
	}
}

func (l *loaded) metric(name string) float64 {
	req, _ := http.NewRequest(http.MethodGet, l.url+"/metrics", nil)
	req.SetBasicAuth("", l.Cluster.Cloudlets[0].Token)
	reply, err := l.http.Do(req)
	l.must(err)
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`\n` + name + ` (.*)`).FindSubmatch(text)[1]), 64)
	l.must(err)
	return value
}

func (l *loaded) residentMB() float64 { return l.metric("process_resident_memory_bytes") / 1e6 }

// BenchmarkText sends one report a request, and waits for each receipt.
func BenchmarkText(b *testing.B) {
	for _, senders := range []int{16, 64, 256} {
		b.Run(fmt.Sprint("senders=", senders), func(b *testing.B) {
			l := startLoaded(b, "5m")
			var sent atomic.Int64
			for b.Loop() {
				var sending sync.WaitGroup
				end := time.Now().Add(5 * time.Second)
				for range senders {
					sending.Go(func() {
						for time.Now().Before(end) {
							l.post("/v1/reports", "application/json", sample(sent.Add(1)))
						}
					})
				}
				sending.Wait()
			}
			b.ReportMetric(float64(sent.Load())/b.Elapsed().Seconds(), "reports/s")
			b.ReportMetric(l.metric("process_cpu_seconds_total")*1e6/float64(sent.Load()), "cpu-µs/report")
		})
	}
}

// BenchmarkPhotos sends 50 reports a second for 30 s, each with a different
// 12-megapixel photo, while the hub ranks them and fetches previews. The window
// already holds the half hour of reports that it would at that rate.
func BenchmarkPhotos(b *testing.B) {
	l, jpeg := startLoaded(b, "10s"), phototest.JPEG(1, 4000, 3000)
	l.fill(50 * 30 * 60)
	l.await("that is complete", complete)
	var took []time.Duration
	var peak float64
	for b.Loop() {
		took = make([]time.Duration, 1500)
		var sending sync.WaitGroup
		began := time.Now()
		// A scrape can take a second. If the senders waited for it, their photos would come in bursts.
		sending.Go(func() {
			for tick := time.Tick(time.Second / 10); time.Since(began) < 30*time.Second; <-tick {
				peak = max(peak, l.residentMB())
			}
		})
		for i := range took {
			var body bytes.Buffer
			parts := multipart.NewWriter(&body)
			l.must(parts.WriteField("report", string(sample(int64(i)))))
			l.must(parts.WriteField("photo", string(jpeg)+rand.Text()))
			l.must(parts.Close())
			due := began.Add(time.Duration(i+1) * time.Second / 50)
			time.Sleep(time.Until(due))
			sending.Go(func() {
				l.post("/v1/reports", parts.FormDataContentType(), body.Bytes())
				took[i] = time.Since(due)
			})
		}
		sending.Wait()
	}
	slices.Sort(took)
	b.ReportMetric(float64(len(jpeg))/1e6, "photo-MB")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(peak, "peak-MB")
}

// BenchmarkRestart times a killed cloudlet until it is ready, with its log out
// of the kernel's cache, as after a power cut.
func BenchmarkRestart(b *testing.B) {
	for _, load := range []int64{1, 30} {
		b.Run(fmt.Sprint("load=", load), func(b *testing.B) {
			l := startLoaded(b, "24h")
			l.fill(load * meanDay)
			cloudlet := l.Supervisor.Cloudlets[0]
			log, err := os.Open(filepath.Join(cloudlet.Dir, "reports.db"))
			l.must(err)
			defer log.Close()
			for b.Loop() {
				b.StopTimer()
				cloudlet.Kill()
				time.Sleep(time.Second)
				l.must(unix.Fadvise(int(log.Fd()), 0, 0, unix.FADV_DONTNEED))
				b.StartTimer()
				cloudlet.Revive()
				l.send(0, bridge(rand.Text()))
			}
			info, err := log.Stat()
			l.must(err)
			b.ReportMetric(float64(info.Size())/float64(load*meanDay), "disk-B/report")
			b.ReportMetric(l.residentMB(), "MB")
		})
	}
}

// BenchmarkWeek sends a week's reports over 210 epochs of a second, which the
// hub ranks, and gives the highest memory of each day and the live heap at its end.
func BenchmarkWeek(b *testing.B) {
	const epochsADay = 30
	l := startLoaded(b, "1s")
	for b.Loop() {
		tick := time.Tick(time.Second)
		for day := range 7 {
			var peak float64
			for range epochsADay {
				l.fill(meanDay / epochsADay)
				<-tick
				peak = max(peak, l.residentMB())
			}
			b.ReportMetric(peak, fmt.Sprintf("day%d-MB", day+1))
			b.ReportMetric(l.metric("go_memstats_next_gc_bytes")/2e6, fmt.Sprintf("day%d-live-MB", day+1))
		}
	}
	l.await("that is complete", complete)
}

// BenchmarkWeekUnfaded holds a week's generated reports in one window, and gives the highest
// memory and the worst delay of four epochs, once the cloudlet has read them all.
func BenchmarkWeekUnfaded(b *testing.B) {
	const epoch = time.Minute
	l := startLoaded(b, epoch.String(), "--window", "all")
	storm, err := generate.New(generate.Options{Seed: 1, Cloudlets: 1, ReportsPerHour: meanDay / 24, Duration: 8 * 24 * time.Hour})
	l.must(err)
	next, stop := iter.Pull(storm.Reports())
	defer stop()
	send := func(reports int) {
		var batch bytes.Buffer
		for range reports {
			line, _ := next()
			l.must(json.NewEncoder(&batch).Encode(line.Report))
		}
		reply, err := l.http.Post(l.url+"/v1/reports/batch", "", &batch)
		l.must(err)
		_, _ = io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
	for range 7 * meanDay / 2000 {
		send(2000)
	}
	time.Sleep(2 * epoch) // a week came in a minute, and has yet to be read
	l.await("of the whole week", func(r *ranking.Ranking) bool { return r.Complete && r.Producers[0].Cut == 7*meanDay })
	var peak, delay float64
	for b.Loop() {
		for end := time.Now().Add(4 * epoch); time.Now().Before(end); time.Sleep(time.Second / 4) {
			send(4)
			latest, err := l.hub.Latest(b.Context())
			l.must(err)
			if !latest.Complete {
				b.Fatalf("epoch %d lacks %v", latest.Epoch, latest.Missing)
			}
			peak, delay = max(peak, l.residentMB()), max(delay, latest.PublishedAt.Sub(latest.EndsAt).Seconds())
		}
	}
	b.ReportMetric(peak, "peak-MB")
	b.ReportMetric(delay, "worst-delay-s")
}

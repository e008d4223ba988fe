package api_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
)

var (
	manyCalls = flag.Uint64("calls", 1_000_000, "how many calls the benchmarks' hub has")
	keptIndex = flag.String("index", "", "a folder that keeps their index between runs")
)

const callsPerEntry = 20

var madeUpKinds = strings.Fields("rescue flood medical fire collapse missing gas boat")

// madeUpJournal has as many entries as it is told to, each of callsPerEntry households that call once.
type madeUpJournal struct {
	calls.Journal
	ends time.Time

	mu      sync.Mutex
	entries uint64
	changed chan struct{}
}

func (j *madeUpJournal) grow() {
	j.mu.Lock()
	defer j.mu.Unlock()
	close(j.changed)
	j.entries, j.changed = j.entries+1, make(chan struct{})
}

func (j *madeUpJournal) CallEntries() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.entries
}

func (j *madeUpJournal) Changed() <-chan struct{} {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.changed
}

// CallEntry makes a few streets, kinds, events and words far commoner than the rest. 80 calls come in a second.
func (j *madeUpJournal) CallEntry(n uint64) (*call.Entry, error) {
	dice, e := rand.New(rand.NewPCG(n, 1)), &call.Entry{Format: call.Format}
	uneven := func(n int) int { return int(rand.NewZipf(dice, 1.1, 1, uint64(n-1)).Uint64()) }
	words := strings.Fields("we are trapped in the attic roof water is rising fast my mother father baby cannot breathe please send a boat ambulance help near church school insulin dialysis")
	syllables, kinds := strings.Fields("bel can dor fen gal har lin mor nes pel ros sal tan ver wil zor"), madeUpKinds
	for i := range uint64(callsPerEntry) {
		seq, street := n*callsPerEntry+i, uneven(4096)
		c := call.Call{Seq: seq, Key: dice.Uint64(), Reporter: fmt.Sprintf("%016x", dice.Uint64()), Kind: kinds[uneven(len(kinds))], Event: uint64(1 + uneven(200)), Ticked: dice.IntN(5) == 0}
		c.Received = j.ends.Add(time.Duration(seq-*manyCalls) * time.Second / 80)
		c.At, c.PrecisionM = geo.FromDegrees(29, -91).Move(dice.Int64N(200_000), dice.Int64N(100_000)), 20
		c.Place = fmt.Sprint(1+dice.IntN(9999), " ", syllables[street%16], syllables[street/16%16], syllables[street/256], " Street")
		for range 12 {
			c.Text += words[uneven(len(words))] + " "
		}
		c.Text, c.Contact = c.Text+"at "+c.Place, fmt.Sprint("504-", 2_000_000+seq)
		c.Plight = plight.Plight{Signs: plight.Signs(dice.Uint32()&dice.Uint32()&dice.Uint32()) & plight.AllSigns, People: int32(uneven(70))}
		e.Deliveries = append(e.Deliveries, call.Delivery{Producer: fmt.Sprint("p", uneven(1000)), Batch: call.Batch{Calls: []call.Call{c}}})
	}
	return e, nil
}

// millionHub has 1,000 cloudlets and a million open calls.
func millionHub(b *testing.B) (*hub, *madeUpJournal) {
	made := apitest.New(b, 1000)
	for after := range int64(48) {
		made.Publish(made.Next(after, 12))
	}
	journal := &madeUpJournal{Journal: made.Ledger, ends: made.Now(), entries: *manyCalls / callsPerEntry, changed: make(chan struct{})}
	follow := func(dir string) (stop func()) {
		register, err := calls.Open(dir, journal)
		if err != nil {
			b.Fatal(err)
		}
		ctx, cancel := context.WithCancel(b.Context())
		followed := make(chan error)
		go func() { followed <- register.Follow(ctx) }()
		if made.Calls = register; register.CatchUp(ctx, time.Hour) != nil {
			b.Fatal("the index was not derived")
		}
		return func() {
			cancel()
			if err := errors.Join(<-followed, register.Close()); err != nil {
				b.Error(err)
			}
		}
	}
	kept, copied := cmp.Or(*keptIndex, b.TempDir()), b.TempDir()
	follow(kept)()
	if err := os.CopyFS(copied, os.DirFS(kept)); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(follow(copied))
	return serveHub(b, made), journal
}

// cpuTime is that of the process, or of this thread.
func cpuTime(of int) time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(of, &used) // it fails only for a bad argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkCallPages gives the processor's time for one page that no other reader has asked for.
func BenchmarkCallPages(b *testing.B) {
	h, _ := millionHub(b)
	for _, query := range []string{
		"order=newest", "order=urgent", "order=urgent&limit=199", "order=urgent&q=504-2777777", "order=urgent&q=4512+belbelbel", "order=urgent&q=zorzorcan", "order=urgent&q=trapped",
		"order=urgent&q=insulin+dialysis", "order=urgent&kind=boat", "order=urgent&event=E-1", "order=urgent&event=E-25", "order=urgent&bbox=-90.1,29.4,-90,29.5", "since=999000",
	} {
		b.Run(query, func(b *testing.B) {
			token := map[bool]string{false: apitest.CommanderToken, true: apitest.ViewerToken}[strings.Contains(query, "199")]
			runtime.LockOSThread() // so that the index's compactions do not count
			defer runtime.UnlockOSThread()
			var used time.Duration
			for b.Loop() {
				h := serveHub(b, h.Hub) // which has kept no page
				before := cpuTime(syscall.RUSAGE_THREAD)
				b.ReportMetric(float64(strings.Count(h.getAs(token, "/v1/calls?"+query), `"urgency"`)), "rows")
				used += cpuTime(syscall.RUSAGE_THREAD) - before
			}
			b.ReportMetric(used.Seconds()*1000/float64(b.N), "cpu-ms")
		})
	}
}

// screen asks as a board does.
type screen struct {
	client           *http.Client
	url, token, page string
	edition          string
	waits            []time.Duration
	bytes            int
}

func (s *screen) open(ctx context.Context, path string) *http.Response {
	r, _ := http.NewRequestWithContext(ctx, http.MethodGet, s.url+path, nil)
	r.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Accept-Encoding": {"gzip"}}
	reply, _ := s.client.Do(r)
	return reply
}

func (s *screen) get(ctx context.Context) {
	began := time.Now()
	if reply := s.open(context.WithoutCancel(ctx), s.page+s.edition); reply != nil && reply.StatusCode == http.StatusOK {
		n, _ := io.Copy(io.Discard, reply.Body)
		if s.bytes += int(n); reply.Body.Close() == nil && reply.Header.Get("Crest-Edition") != "" {
			s.edition = "&have=" + reply.Header.Get("Crest-Edition")
		}
		s.waits = append(s.waits, time.Since(began))
	} else {
		s.waits = append(s.waits, time.Hour)
	}
}

// watch holds a stream, and asks for its page every second, which is as often as any board does.
func (s *screen) watch(ctx context.Context) {
	if stream := s.open(ctx, "/v1/rankings/stream?lean"); stream != nil {
		defer stream.Body.Close()
		go func(events io.Reader) { _, _ = io.Copy(io.Discard, events) }(stream.Body)
	}
	for next := time.Now().Add(rand.N(time.Second)); sleep.For(ctx, time.Until(next)); next = time.Now().Add(time.Second - s.waits[len(s.waits)-1]) {
		s.get(ctx)
	}
}

// BenchmarkBoards has 1,000 boards ask for 40 s while calls arrive. Seven in ten show the most urgent calls, a third of them to a viewer. The rest
// are on 25 events' pages, or show the calls of 25 events, 8 kinds or 20 searches. Its CPU includes the boards' own and that of indexing.
func BenchmarkBoards(b *testing.B) {
	h, journal := millionHub(b)
	watchBoards(b, h, journal, func(i int, s *screen) {
		switch n := i / 10; {
		case i%10 == 7:
			s.page = fmt.Sprint("/v1/events/E-", 1+n%25)
		case i%10 == 8:
			s.page = fmt.Sprint(urgent, "&event=E-", 1+n%25)
		case i%20 == 9:
			s.page = urgent + "&kind=" + madeUpKinds[n/2%8]
		case i%20 == 19:
			s.page = urgent + "&q=" + []string{fmt.Sprint("504-27777", 10+n/2%20), fmt.Sprint(1000+n/2%20, "+street")}[n/2%2]
		case i%3 == 0:
			s.token = apitest.ViewerToken
		}
	})
}

// BenchmarkParishes is the same for the boards of 64 districts, whose calls differ a hundredfold.
func BenchmarkParishes(b *testing.B) {
	const districts, parish = 64, `{"type": "Feature", "id": "d%d", "geometry": {"type": "Polygon", "coordinates": [[[%[2]f, %[4]f], [%[3]f, %[4]f], [%[3]f, %[5]f], [%[2]f, %[5]f]]]}}`
	h, journal := millionHub(b)
	edge := func(n int) float64 { return (math.Pow(14, float64(n)/8) - 1) / 13 }
	var parishes, tokens []string
	for n := range districts {
		parishes = append(parishes, fmt.Sprintf(parish, n, -91+2.06*edge(n%8), -91+2.06*edge(n%8+1), 29+0.9*edge(n/8), 29+0.9*edge(n/8+1)))
	}
	h.do(http.MethodPut, "/v1/rules/districts", `{"type": "FeatureCollection", "features": [`+strings.Join(parishes, ",")+"]}")
	for n := range districts {
		tokens = append(tokens, h.newToken(fmt.Sprintf(`{"name": "d%d", "role": "commander", "districts": ["d%[1]d"]}`, n)))
	}
	for strings.Contains(h.getAs(tokens[0], "/v1/calls?limit=1"), `"partial"`) { // as a hub counts when it starts
		time.Sleep(100 * time.Millisecond)
	}
	watchBoards(b, h, journal, func(i int, s *screen) { s.token = tokens[i%districts] })
}

const urgent = "/v1/calls?order=urgent"

func watchBoards(b *testing.B, h *hub, journal *madeUpJournal, choose func(i int, s *screen)) {
	server := httptest.NewServer(h)
	defer server.Close()
	ctx, cancel := context.WithTimeout(b.Context(), 40*time.Second)
	defer cancel()
	var running sync.WaitGroup
	screens, client := make([]screen, readers), &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: readers}}
	began, before := time.Now(), cpuTime(syscall.RUSAGE_SELF)
	for i := range screens {
		s := &screens[i]
		*s = screen{client: client, url: server.URL, token: apitest.CommanderToken, page: urgent}
		choose(i, s)
		running.Go(func() {
			if sleep.For(ctx, time.Duration(i)*10*time.Millisecond) { // they open within ten seconds
				s.watch(ctx)
			}
		})
	}
	for sleep.For(ctx, time.Second/4) {
		journal.grow()
	}
	running.Wait()
	b.ReportMetric((cpuTime(syscall.RUSAGE_SELF)-before).Seconds()/time.Since(began).Seconds(), "cores")
	var waits []time.Duration
	bytes := 0
	for _, s := range screens {
		waits, bytes = append(waits, s.waits...), bytes+s.bytes
	}
	slices.Sort(waits)
	for name, at := range map[string]int{"median-ms": len(waits) / 2, "p99-ms": len(waits) * 99 / 100, "worst-ms": len(waits) - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, name)
	}
	b.ReportMetric(float64(len(waits)), "pages")
	b.ReportMetric(float64(bytes/len(waits)), "B/page")
}

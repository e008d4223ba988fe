package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
)

func (discard) Flush() {}

func cpuOf(work func()) (seconds float64) {
	before := cpuTime(syscall.RUSAGE_SELF)
	pprof.Do(context.Background(), pprof.Labels("boards", "open"), func(context.Context) { work() })
	return (cpuTime(syscall.RUSAGE_SELF) - before).Seconds()
}

// BenchmarkBoardsOfARegion gives the CPU that 1,000 boards on Live cost a hub in a five-minute epoch, without sockets: 100 of the region's, and three of each district.
// There are 2,000 cloudlets, of which a fifth are dark, and 46,000 calls, and five more come each second. Run it with -benchtime 1x.
func BenchmarkBoardsOfARegion(b *testing.B) {
	r := apitest.NewRegion(b, 2000)
	r.Advance(12)
	r.Dark = 60
	r.Advance(2)
	r.Revise(6)
	r.Pleas(46_000)
	h := serveHub(b, r.Hub)
	if err := r.Calls.CatchUp(b.Context(), 20*calls.Patience); err != nil {
		b.Fatal(err)
	}
	var tokens [apitest.Districts]string
	for d := range tokens {
		tokens[d] = h.newToken(fmt.Sprintf(`{"name": "eoc-%d", "role": "commander", "districts": ["d%[1]d"]}`, d))
	}
	ask := func(board int, path string) {
		request, token := httptest.NewRequestWithContext(b.Context(), http.MethodGet, path, nil), apitest.CommanderToken
		if board < 900 {
			token = tokens[board%len(tokens)]
		}
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Accept-Encoding": {"gzip"}}
		h.ServeHTTP(discard{io.Discard, http.Header{}}, request)
	}
	everyBoard := func(paths func(board int) []string) {
		var all sync.WaitGroup
		for board := range readers {
			for _, path := range paths(board) {
				all.Go(func() { ask(board, path) })
			}
		}
		all.Wait()
	}
	const seconds = 20
	callsCome := func() {
		for range seconds {
			r.Pleas(5)
			time.Sleep(time.Second)
		}
	}
	ask(readers, "/v1/scenes")
	alone := cpuOf(callsCome)
	go cpuOf(func() { everyBoard(func(int) []string { return []string{"/v1/rankings/stream?lean"} }) })
	time.Sleep(10 * time.Second)
	b.ReportMetric((cpuOf(callsCome)-alone)*300/seconds, "streams-cpu-s")

	seq := r.Ledger.LastChange()
	r.Advance(1)
	b.ReportMetric(cpuOf(func() {
		everyBoard(func(board int) []string {
			paths, scope := []string{"/v1/map", fmt.Sprint("/v1/changes?after=", seq), "/v1/late?limit=25"}, "regional"
			if board < 900 {
				d := fmt.Sprint("d", board%len(tokens))
				scope, paths = "district="+d, append(paths, "/v1/districts?district="+d)
			}
			return append(paths, "/v1/incidents?pinned&"+scope, "/v1/incidents?ranked=top&status=all&"+scope, "/v1/incidents?ranked=earlier&limit=5&"+scope)
		})
	}), "ranking-cpu-s")
	b.ReportMetric(cpuOf(func() { everyBoard(func(int) []string { return []string{"/v1/late?limit=25"} }) }), "late-poll-cpu-s")
}

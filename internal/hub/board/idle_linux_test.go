package board_test

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// ipBytes is what some connections have carried both ways, with 52 bytes for each packet's headers.
func ipBytes(conns *sync.Map) (sum uint64) {
	for conn := range conns.Range {
		_ = must(conn.(*tls.Conn).NetConn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { // one that has closed was the browser's spare
			info := must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
			sum += info.Bytes_acked + info.Bytes_received + 52*uint64(info.Segs_in+info.Segs_out)
		})
	}
	return sum
}

// BenchmarkIdleBoard leaves a browser alone for five minutes, in which 1,000 cloudlets give one ranking. 80 calls come in a second, and
// one a minute is among the most urgent. On the page of calls, which fetches no photos, the ranking's photos fill in by five steps.
func BenchmarkIdleBoard(b *testing.B) {
	for _, page := range []string{"Live", "Calls"} {
		b.Run(page, func(b *testing.B) {
			h, seq := apitest.New(b, 1000), uint64(0)
			stopped, made := h.Now(), time.Now()
			h.Now = func() time.Time { return stopped.Add(time.Since(made)) }
			arrive := func(calls int, signs plight.Signs) {
				batch := make([]call.Call, calls)
				for i := range batch {
					seq++
					batch[i] = apitest.Attic(seq)
					batch[i].At, batch[i].Plight = apitest.Attic(seq%30).At, plight.Plight{Signs: signs}
				}
				h.Call(fmt.Sprint("p", seq%997), batch...)
			}
			h.Publish(h.Next(0, 0))
			arrive(300, plight.Trapped)
			var conns sync.Map
			server := httptest.NewUnstartedServer(api.New(h.Options))
			server.Config.ConnState = func(conn net.Conn, _ http.ConnState) { conns.Store(conn, true) }
			startTLS(b, server)
			board := openAt(b, server.URL, apitest.CommanderToken)
			board.click("nav a", page)
			time.Sleep(10 * time.Second)
			began, before := time.Now(), ipBytes(&conns)
			for tick := range 600 {
				time.Sleep(time.Until(began.Add(time.Duration(tick+1) * time.Second / 2)))
				switch arrive(40, 0); {
				case tick%120 == 60:
					arrive(1, plight.Dying)
				case tick == 10:
					h.Publish(h.Next(1, 0))
				case tick > 10 && tick <= 20 && tick%2 == 0 && page == "Calls":
					for n := range uint64(15) {
						h.Shelf.Add(1+(uint64(tick/2*15)+n)%25, fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, tick, n))))
					}
				}
			}
			b.ReportMetric(float64(ipBytes(&conns)-before)*8/1000/time.Since(began).Seconds(), "kbit/s")
			board.sees("#calls-count", "24,305 open")
		})
	}
}

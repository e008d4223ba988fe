package intake

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/photo/phototest"
)

// sendThenRead acts as a simple client does: it reads nothing until it has sent everything.
func sendThenRead(t *testing.T, conn net.Conn, request string) int {
	t.Helper()
	defer conn.Close()
	if _, err := io.WriteString(conn, "POST /v1/reports HTTP/1.1\r\nHost: cloudlet\r\n"+request); err != nil {
		t.Fatal(err)
	}
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	data, _ := io.ReadAll(resp.Body)
	return decodeAnswer(t, resp.StatusCode, data).Status
}

func TestEveryKindOfClientReceivesA413(t *testing.T) {
	c, big := start(t), strings.Repeat("x", 16<<20)
	for name, request := range map[string]string{
		"sends it all":     fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(big), big),
		"sends chunks":     fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(big), big),
		"asks first":       "Content-Length: 9999999999\r\nExpect: 100-continue\r\n\r\n",
		"has barely begun": "Content-Length: 9999999999\r\n\r\n{",
	} {
		conn, err := net.Dial("tcp", c.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if status := sendThenRead(t, conn, request); status != 413 {
			t.Errorf("a client that %s got %d", name, status)
		}
	}
}

// oneConn is a listener with a single connection in memory.
type oneConn chan net.Conn

func (l oneConn) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (oneConn) Close() error   { return nil }
func (oneConn) Addr() net.Addr { return &net.TCPAddr{} }

func TestAStalledClientIsToldAndDropped(t *testing.T) {
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	handler := newHandler(log)
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		listener := make(oneConn, 1)
		listener <- server
		close(listener)
		_ = http.Serve(listener, handler)
		began := time.Now()
		if status := sendThenRead(t, client, "Content-Length: 100\r\n\r\n{"); status != 408 || time.Since(began) != stallTimeout {
			t.Errorf("got %d after %v", status, time.Since(began))
		}
		time.Sleep(drainTimeout)
	})
}

func TestShortTextGetsInWhileLargeRequestsUseAllMemory(t *testing.T) {
	c := start(t)
	memory := semaphore.NewWeighted(64 << 10)
	c.Config.Handler.(*handler).arriving = memory
	long := `{"text": "` + strings.Repeat("x", 30_000) + `"}`
	for range 10 {
		if got := c.post(t, "", long); got.Status != 201 {
			t.Fatalf("memory was not given back: %+v", got)
		}
	}
	if err := memory.Acquire(t.Context(), 64<<10); err != nil {
		t.Fatal(err)
	}
	got := [...]int{c.post(t, "", long).Status, c.post(t, formType, parts("photo@", long)).Status, c.post(t, "", `{"text": "help"}`).Status}
	if got != [...]int{503, 503, 201} {
		t.Errorf("long text, a photo and short text got %v", got)
	}
	p := c.phone("192.0.2.1")
	expectPage(t, p.send(p.open("/"), "text", "Roof gone", "photo@", long), 201, "Roof gone", string(page.PhotoInterrupted))
	expectPage(t, p.send(p.open("/"), "text", "Roof gone", "photo@", ""), 201)
}

// BenchmarkPost sends one report a request. The clients share the server's cores.
func BenchmarkPost(b *testing.B) {
	for _, clients := range []int{16, 64, 256} {
		b.Run(fmt.Sprintf("clients=%d", clients), func(b *testing.B) {
			c := start(b)
			c.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = clients
			var sent atomic.Int64
			var wg sync.WaitGroup
			b.ResetTimer()
			for range clients {
				wg.Go(func() {
					for sent.Add(1) <= int64(b.N) {
						c.call(b, http.MethodPost, "/v1/reports", "", `{"id": "`+rand.Text()+`", "reporter": "phone-12345",
"text": "Pelican Bridge is down, two cars in the water", "tags": ["bridge"], "location": {"lat": 29.31, "lon": -89.92}}`)
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(c.store.Head())/b.Elapsed().Seconds(), "reports/s")
		})
	}
}

func BenchmarkPhoto(b *testing.B) {
	c, body := start(b), parts("report", `{"text": "Roof gone"}`, "photo@", string(phototest.JPEG(1, 4000, 3000)))
	b.ReportAllocs()
	for b.Loop() {
		c.post(b, formType, body)
	}
}

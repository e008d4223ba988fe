package board_test

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/base/authority"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

// patience is how long a loaded machine may take over anything.
const patience = 30 * time.Second

// browser is shared, since it is slow to start. Each test has a tab with its own storage.
var browser context.Context

// signer is the authority that the browser trusts.
var signer = must(authority.New())

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func trustSigner() chromedp.ExecAllocatorOption {
	block, _ := pem.Decode(signer.PEM())
	key := sha256.Sum256(must(x509.ParseCertificate(block.Bytes)).RawSubjectPublicKeyInfo)
	return chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:]))
}

// mostAtOnce is how many tests share the browser at a time. One thread of it serves all its
// tabs, however many cores there are, so more would only use up each other's patience.
const mostAtOnce = 8

func TestMain(m *testing.M) {
	flag.Parse()
	parallel := flag.Lookup("test.parallel").Value
	if err := parallel.Set(strconv.Itoa(min(must(strconv.Atoi(parallel.String())), mostAtOnce))); err != nil {
		panic(err)
	}
	if path, err := exec.LookPath("chromium"); err == nil {
		options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox, trustSigner(), chromedp.Env("TZ=UTC", "LANG=en_US.UTF-8"),
			chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP hub.test 127.0.0.1"))
		allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
		defer stop()
		browser, stop = chromedp.NewContext(allocator)
		defer stop()
	}
	m.Run()
}

var startBrowser = sync.OnceValue(func() error { return chromedp.Do(browser) })

// serve serves a handler until the test ends, streams and all.
func serve(t testing.TB, handler http.Handler) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(func() { kill(server) })
	return server
}

func kill(server *httptest.Server) {
	server.Listener.Close()
	server.Config.Close()
}

// storm returns a hub with 400 cloudlets that has published some epochs, the last without 12 of them.
func storm(t *testing.T, epochs int64) *apitest.Hub {
	h := apitest.New(t, 400)
	for after := range epochs - 1 {
		h.Publish(h.Next(after, 0))
	}
	h.Publish(h.Next(epochs-1, 12))
	return h
}

type tab struct {
	t   testing.TB
	ctx context.Context
}

func open(t *testing.T, h *apitest.Hub, token string) *tab {
	return openAt(t, serve(t, api.New(h.Options)).URL, token)
}

// openAt fails the test on any exception, and on any breach of the page's security policy.
func openAt(t testing.TB, url, token string) *tab {
	if browser == nil {
		t.Skip("chromium is not installed")
	}
	if err := startBrowser(); err != nil {
		t.Fatal(err)
	}
	return newTab(t, url, token, chromedp.WithNewBrowserContext())
}

// beside opens another tab that shares this one's connections and workers.
func (b *tab) beside(url, token string) *tab {
	return newTab(b.t, url, token, chromedp.WithExistingBrowserContext(chromedp.FromContext(b.ctx).BrowserContextID))
}

func newTab(t testing.TB, url, token string, profile chromedp.ContextOption) *tab {
	ctx, closeTab := chromedp.NewContext(browser, profile)
	b := &tab{t, ctx}
	if err := chromedp.Do(ctx); err != nil {
		t.Fatal(err)
	}
	var listening sync.WaitGroup
	messages := chromedp.Console(ctx)
	listening.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			if (m.IsException() || m.Type == "error") && m.Source != "network" {
				t.Errorf("the console says: %s at %s:%d", m.Text, m.URL, m.Line)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		listening.Wait()
	})
	b.do(chromedp.EmulateViewport(1366, 768), chromedp.Navigate(url+"/#token="+token))
	return b
}

func run[T any](b *tab, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return result
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	run(b, chromedp.Steps(steps...))
}

// until waits for a JavaScript condition, in which $ finds an element. It outlasts a reload.
func (b *tab) until(format string, args ...any) {
	b.t.Helper()
	condition := fmt.Sprintf(format, args...)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if met, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("(($) => !!("+condition+"))((s) => document.querySelector(s))")); met {
			return
		}
	}
	b.t.Fatalf("never true: %s\nThe page says:\n%s", condition, b.text("body"))
}

func (b *tab) text(selector string) string {
	b.t.Helper()
	return run(b, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
}

// sees waits until a visible element says each of the phrases.
func (b *tab) sees(selector string, phrases ...string) {
	b.t.Helper()
	for _, phrase := range phrases {
		b.until("[...document.querySelectorAll(%q)].some((n) => n.checkVisibility() && n.innerText.includes(%q))", selector, phrase)
	}
}

// click clicks the first visible element with the given text. It does so in the
// page, where a redraw cannot come between finding and clicking.
func (b *tab) click(selector, text string) {
	b.t.Helper()
	b.until("((n) => (n?.click(), n))([...document.querySelectorAll(%q)].find((n) => n.checkVisibility() && n.innerText.includes(%q)))", selector, text)
}

func (b *tab) visit(hash string) {
	b.t.Helper()
	b.until("location.hash = %q", hash)
}

// screenshot is slow, so it is taken only if it will be kept.
func (b *tab) screenshot(name string) {
	b.t.Helper()
	if flag.Lookup("test.artifacts").Value.String() == "true" {
		b.keep(name, run(b, chromedp.CaptureScreenshot()))
	}
}

// keep saves a file for a person to look at, under `go test -artifacts`.
func (b *tab) keep(name string, data []byte) {
	b.t.Helper()
	if err := os.WriteFile(filepath.Join(b.t.ArtifactDir(), name), data, 0o600); err != nil {
		b.t.Fatal(err)
	}
}

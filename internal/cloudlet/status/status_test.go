package status

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/newcomer"
	"crest/internal/link"
)

func healthy() Cloudlet {
	return Cloudlet{
		ID: "p017", Reports: "saved", Log: Log{Saved: 7, Disk: Disk{"ok", 21e9}}, Link: Link{Up: true, SilentS: new(0.5)},
		Clock: Clock{SkewS: new(0.002)}, Budget: link.Usage{SentEpoch: 2000, BudgetBytes: 12_000},
	}
}

func get(token Token, node Node, path string, prepare func(*http.Request)) *httptest.ResponseRecorder {
	mux, r, w := http.NewServeMux(), httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	Routes(mux, token, func() error { return nil }, func() Node { return node })
	prepare(r)
	mux.ServeHTTP(w, r)
	return w
}

func bearer(token string) func(*http.Request) {
	return func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+token) }
}

func TestOnlyHealthChecksAreOpen(t *testing.T) {
	loopback := func(r *http.Request) { r.RemoteAddr = "127.0.0.1:5000" }
	for who, c := range map[string]struct {
		token   Token
		prepare func(*http.Request)
		status  int
	}{
		"a bearer":                    {"secret", bearer("secret"), 200},
		"a browser":                   {"secret", func(r *http.Request) { r.SetBasicAuth("ana", "secret") }, 200},
		"a wrong token":               {"secret", bearer("secre"), 401},
		"a proxy on the machine":      {"secret", loopback, 401},
		"a stranger, if none is set":  {"", bearer(""), 401},
		"the machine, if none is set": {"", loopback, 401},
	} {
		for path, want := range map[string]int{"/v1/status": c.status, "/status": c.status, "/metrics": c.status, "/healthz": 200, "/readyz": 200} {
			if got := get(c.token, healthy(), path, c.prepare).Code; got != want {
				t.Errorf("%s at %s got %d", who, path, got)
			}
		}
	}
}

func TestEachTroubleShowsOnThePageAndInTheMetrics(t *testing.T) {
	for _, line := range healthy().Lines() {
		if line.Level != OK {
			t.Errorf("a healthy cloudlet has %+v", line)
		}
	}
	for _, c := range []struct {
		spoil        func(*Cloudlet)
		level        Level
		says, metric string
	}{
		{func(c *Cloudlet) { c.Clock.SkewS = new(-7 * 24 * 3600.0) }, Warning, "7.0 days behind the cluster", "clock_skew_seconds -604800"},
		{func(c *Cloudlet) { c.Link = Link{SilentS: new(600.0)} }, Fault, "last heard 10 min ago", "link_up 0"},
		{func(c *Cloudlet) { c.Link = LinkOf(link.State{Up: true, Overdue: true, LastHeard: time.Now()}) }, Warning, "stopped answering", "link_up 0"},
		{func(c *Cloudlet) { c.Link = LinkOf(link.State{Up: true, OverTCP: true, LastHeard: time.Now()}) }, Warning, "by TCP", "link_up 1"},
		{func(c *Cloudlet) { c.Link = LinkOf(link.State{Trouble: "cannot look up"}) }, Fault, "cannot look up", "link_up 0"},
		{func(c *Cloudlet) { c.Link, c.Clock = Link{}, Clock{} }, Fault, "no hub has been reached", "link_up 0"},
		{func(c *Cloudlet) { c.Disk = Disk{"low", 1e9} }, Warning, "1.0 GB free", "disk_low 1"},
		{func(c *Cloudlet) { c.Disk = Disk{"text-only", 1e8} }, Fault, "photos are refused", "disk_refusing 1"},
		{func(c *Cloudlet) { c.Backlog = Backlog{90, new(9000.0), true} }, Fault, "oldest for 2.5 h", "backlog_reports 90"},
		{func(c *Cloudlet) { c.Budget.SentEpoch = 11_900 }, Warning, "11.9 kB of 12.0 kB", "epoch_sent_bytes 11900"},
		{func(c *Cloudlet) { c.Budget.SentEpoch, c.Budget.SentDay = 11_900, 40 }, Warning, "11.9 kB sent in the last day", "epoch_sent_bytes 11900"},
		{func(c *Cloudlet) { c.Reports, c.Held = "held", 3 }, Fault, "saved and 3 held", "ready 0"},
		{func(c *Cloudlet) { c.Reports = "held" }, Fault, "new ones are held", "ready 0"},
		{func(c *Cloudlet) { c.Mirror = &Copy{"down", 3, "<refused>"} }, Fault, "&lt;refused&gt;", "unmirrored_reports 3"},
		{func(c *Cloudlet) { c.Limited = newcomer.Limited{Reports: 4, Address: "192.0.2.1", At: time.Now()} }, Warning, "192.0.2.1", "limited_reports 4"},
		{func(c *Cloudlet) { c.Refused = lan.Refused{Requests: 2, Address: "10.1.0.8", At: time.Now()} }, Warning, "10.1.0.8", "refused_requests 2"},
	} {
		node := healthy()
		c.spoil(&node)
		shown := get("t", node, "/status", bearer("t")).Body.String()
		_, flagged, _ := strings.Cut(shown, `<div class="`+string(c.level))
		if flagged, _, _ = strings.Cut(flagged, "</div>"); !strings.Contains(flagged, c.says) {
			t.Errorf("no %s says %q in %v", c.level, c.says, node.Lines())
		}
		if metrics := get("t", node, "/metrics", bearer("t")).Body.String(); !strings.Contains(metrics, "\ncrest_cloudlet_"+c.metric+"\n") {
			t.Errorf("the metrics lack %s", c.metric)
		}
	}
}

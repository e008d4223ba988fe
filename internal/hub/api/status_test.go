package api_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

func TestStatusGivesEachCloudletsLinkAndBacklog(t *testing.T) {
	made := apitest.New(t, 4)
	made.Publish(made.Next(0, 1))
	made.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	h := serveHub(t, made)
	h.do(http.MethodPost, "/v1/cloudlets/p2/retire", "{}")
	h.do(http.MethodPost, "/v1/cloudlets/p3/revoke", "{}")
	status := decode[struct {
		Latest struct{ Coverage string }
		Disk   struct {
			Free int64 `json:"free_bytes"`
		}
		SkewMs    int64 `json:"clock_skew_ms"`
		Cloudlets []struct {
			ID, State string
			Backlog   int `json:"backlog_epochs"`
			Link      struct {
				Up   bool
				Sent int `json:"sent_epoch"`
			}
		}
	}](t, h.getAs(apitest.ViewerToken, "/v1/status"))
	const want = "[{p0 unreachable 3 {false 0}} {p1 counted 0 {true 2100}} {p2 retired 0 {true 2100}} {p3 revoked 0 {true 2100}}]"
	skew := (time.Duration(status.SkewMs) * time.Millisecond).Round(time.Minute)
	if fmt.Sprint(status.Cloudlets) != want || status.Latest.Coverage != "partial: 3 of 4 cloudlets" || status.Disk.Free == 0 || skew != time.Hour {
		t.Errorf("got %+v", status)
	}
}

func TestACloudletIsSilentAfterThreeMissedKeepAlives(t *testing.T) {
	made := apitest.New(t, 4)
	made.Links = func() map[string]api.LinkState {
		return map[string]api.LinkState{
			"p0": {Up: true, SilentFor: 80 * time.Second}, "p1": {Up: true, SilentFor: time.Minute, Limited: 300}, "p2": {SilentFor: time.Second}, "p3": {SilentFor: time.Hour},
		}
	}
	h := serveHub(t, made)
	h.do(http.MethodPost, "/v1/cloudlets/p3/retire", "{}")
	want := fmt.Sprintf(`{"backlog":{"epochs":0,"cloudlets":[]},"limited":[{"id":"p1","reports":300}],"silences":[{"id":"p0","since":%q}],"unlinked":["p2"]}`, made.Now().UTC().Add(-80*time.Second).Format(time.RFC3339))
	if got := h.getAs(apitest.ViewerToken, "/v1/silences"); strings.TrimSpace(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBusyReadersLeaveProcessorsFree(t *testing.T) {
	made := apitest.New(t, 2)
	made.Publish(made.Next(0, 0))
	var working, most atomic.Int64
	var mu sync.Mutex
	made.Links = func() map[string]api.LinkState {
		mu.Lock()
		most.Store(max(most.Load(), working.Add(1)))
		mu.Unlock()
		time.Sleep(time.Millisecond)
		working.Add(-1)
		return nil
	}
	h := serveHub(t, made)
	var readers sync.WaitGroup
	for range 200 {
		readers.Go(func() { h.do(http.MethodGet, "/v1/status", "") })
	}
	readers.Wait()
	if n := most.Load(); n < 1 || n > int64(max(1, runtime.GOMAXPROCS(0)/2)) {
		t.Errorf("%d readers worked at once", n)
	}
}

const alertsFile = "../../../deploy/alerts.yaml"

func TestTheAlertsUseMetricsThatTheHubHas(t *testing.T) {
	metrics := busyHub(t).getAs(apitest.ViewerToken, "/metrics")
	for _, line := range []string{
		"crest_hub_ranking_missing 2", "crest_hub_ranking_age_seconds 150", "crest_hub_ranking_delay_seconds 1", "crest_hub_leader 1",
		`crest_hub_cloudlet_backlog_epochs{cloudlet="p1",reason="unreachable"} 5`, `crest_hub_link_up{cloudlet="p0"} 0`,
	} {
		if !strings.Contains(metrics, "\n"+line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
	alerts, err := os.ReadFile(alertsFile)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`crest_hub_\w+`).FindAllString(string(alerts), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which the hub lacks", name)
		}
	}
}

func TestPrometheusTakesTheMetricsAndAlerts(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	for _, arguments := range []string{"check metrics", "check rules " + alertsFile, "test rules testdata/alerts.yaml"} {
		check := exec.CommandContext(t.Context(), "promtool", strings.Fields(arguments)...)
		check.Stdin = strings.NewReader(busyHub(t).get("/metrics"))
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", arguments, err, out)
		}
	}
}

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
)

// running is a cluster with 1 s epochs in which every report counts 1.
type running struct {
	*cluster.Cluster
	*cluster.Supervisor
	t       testing.TB
	program string
	hub     *client.Client
}

func start(t *testing.T, cloudlets int) *running {
	t.Helper()
	r := lay(t, cloudlets, "--epoch", "1s", "--window", "all")
	r.up()
	return r
}

// lay runs crest init with the given flags.
func lay(t testing.TB, cloudlets int, flags ...string) *running {
	t.Helper()
	r := &running{t: t, program: clustertest.Build(t)}
	dir := t.TempDir()
	var producers []string
	for i := range cloudlets {
		producers = append(producers, fmt.Sprintf(`{"id": "p%d", "lat": 29.%d, "lon": -90.5, "kbps": 512}`, i, i+1))
	}
	fleet := filepath.Join(dir, "fleet.json")
	r.must(os.WriteFile(fleet, []byte(`{"producers": [`+strings.Join(producers, ",")+`]}`), 0o600))
	if out, err := r.crest(append([]string{"init", "--dir", filepath.Join(dir, "cluster"), "--fleet", fleet}, flags...)...); err != nil {
		t.Fatal(out, err)
	}

	var err error
	r.Cluster, err = cluster.Load(filepath.Join(dir, "cluster"))
	r.must(err)
	return r
}

func (r *running) up() {
	r.t.Helper()
	var err error
	r.Supervisor, err = cluster.Start(r.Cluster, cluster.Supervision{OnCrash: func(err error) { r.t.Error(err) }})
	r.must(err)
	r.t.Cleanup(r.Stop)
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	r.must(r.WaitReady(ctx))
	r.hub = client.New(r.Cluster.Hubs[0].URL, r.Token)
}

func (r *running) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *running) crest(args ...string) (string, error) {
	out, err := exec.CommandContext(r.t.Context(), r.program, args...).CombinedOutput()
	return string(out), err
}

// bridge is a report of one collapse, by a reporter of its own.
func bridge(id string) *report.Report {
	return &report.Report{ID: id, Reporter: id, Text: "Pelican Bridge is down", Location: &report.Location{Lat: 29.3141, Lon: -89.9265}}
}

// send retries, as a phone would, until the cloudlet acknowledges.
func (r *running) send(cloudlet int, rep *report.Report) (receipt report.Receipt, status int) {
	body, _ := json.Marshal(rep)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		reply, err := http.Post(r.Cluster.Cloudlets[cloudlet].URL+"/v1/reports", "application/json", bytes.NewReader(body))
		if err != nil {
			continue
		}
		err = json.NewDecoder(reply.Body).Decode(&receipt)
		reply.Body.Close()
		if err == nil && reply.StatusCode < http.StatusInternalServerError {
			return receipt, reply.StatusCode
		}
	}
	r.t.Errorf("report %s was never answered", rep.ID)
	return receipt, 0
}

// await returns the first ranking, of an epoch that ends a second from now or
// later, that is as wanted.
func (r *running) await(what string, wanted func(*ranking.Ranking) bool) *ranking.Ranking {
	r.t.Helper()
	from := time.Now().Add(time.Second)
	var latest *ranking.Ranking
	for deadline := from.Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		var err error
		if latest, err = r.hub.Latest(r.t.Context()); err == nil && latest.EndsAt.After(from) && wanted(latest) {
			return latest
		}
	}
	r.t.Fatalf("no ranking %s; the latest is %+v", what, latest)
	return nil
}

func complete(r *ranking.Ranking) bool { return r.Complete }

func missing(id string, reason ranking.Reason) func(*ranking.Ranking) bool {
	return func(r *ranking.Ranking) bool {
		return !r.Complete && len(r.Missing) == 1 && r.Missing[0].ID == id && r.Missing[0].Reason == reason
	}
}

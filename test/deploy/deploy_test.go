package deploy

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
)

// deployment is a cluster across machines that begins with cloudlet p0.
type deployment struct {
	*rig
	cluster *cluster.Cluster
	hub     *client.Client
	stops   map[string]func()
}

// TestDeployments builds crest once for all its cases, the longest of which come first.
func TestDeployments(t *testing.T) {
	program := clustertest.Build(t)
	run := func(name string, scenario func(*rig)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(newRig(t, program))
		})
	}
	run("an event at a house from e62e221", (*rig).upgradeWithAHouse)
	for _, hubs := range []int{3, 1} {
		run(fmt.Sprint(hubs, " hubs across machines"), func(r *rig) {
			d := deploy(r, hubs)
			d.checkExposure()
			d.changeFleet()
			d.useTokens()
			d.verify()
		})
		run(fmt.Sprint(hubs, " hubs after a theft"), func(r *rig) { deploy(r, hubs).replaceStolenHub() })
		for _, from := range []string{"disk", "backup"} {
			run(fmt.Sprint(hubs, " hubs of e62e221 from ", from), func(r *rig) { r.upgradeRelease(fmt.Sprint(hubs), from == "backup") })
			run(fmt.Sprint(hubs, " hubs of 62bce8a from ", from), func(r *rig) { r.upgradeWithCalls(fmt.Sprint(hubs), from == "backup") })
			for _, commit := range []string{"068a042", "2a105fa", "2664c3bb", "21001be6"} {
				run(fmt.Sprint(hubs, " hubs of ", commit, " from ", from), func(r *rig) { r.upgradeWithDecisions(commit, fmt.Sprint(hubs), from == "backup") })
			}
			for _, archive := range archives {
				run(fmt.Sprint(hubs, " hubs of ", archive, " from ", from), func(r *rig) { r.upgrade(archive, fmt.Sprint(hubs), from == "backup") })
			}
		}
	}
	run("webhooks go on through a failover", func(r *rig) { deploy(r, 3).pushThroughAFailover() })
	run("the OpenAPI file fits a cloudlet", func(r *rig) { deploy(r, 1).sendByTheOpenAPIFile() })
	run("a GIS opens the layers", func(r *rig) { deploy(r, 1).openLayers() })
	run("settings for separate machines, of format 2", (*rig).upgradeRemote)
	run("a replaced hub waits for a cloudlet", func(r *rig) { deploy(r, 1).replaceHubOutOfReach() })
	run("a restore goes where the hub will read it", (*rig).restoreInstalled)
	run("a lost cloudlet is a fault, and its mirror is not forgotten", (*rig).loseCloudlet)
	run("an edited lexicon is kept", (*rig).upgradeOwnWords)
	run("one machine keeps what is enrolled", (*rig).enrolLocally)
}

func deploy(r *rig, hubs int) *deployment {
	var hosts []string
	for i := range hubs {
		hosts = append(hosts, r.address(1+i))
	}
	if err := os.WriteFile(r.path("fleet.json"), []byte(`{"producers": [{"id": "p0", "kbps": 2000}]}`), 0o600); err != nil {
		r.Fatal(err)
	}
	r.crest("init", "--dir", "d", "--fleet", "fleet.json", "--epoch", "1s", "--window", "all", "--hub-hosts", strings.Join(hosts, ","), "--form", r.address(10))
	r.crest("check", "--dir", "d")
	r.refused("machines of their own", "up", "--dir", "d")
	d := &deployment{rig: r, cluster: must(cluster.Load(r.path("d"))), stops: map[string]func(){}}
	d.hub = client.New(d.cluster.Hubs[hubs-1].URL, d.cluster.Token)
	d.startHubs()
	d.stops["p0"] = r.run("p0", "cloudlet", "d/config/cloudlets/p0.json")
	r.report("http://"+r.address(10), "a")
	r.report("http://"+r.address(10), "b")
	r.await(d.hub, "[p0] [] 2")
	return d
}

func (d *deployment) startHubs() {
	for _, hub := range d.cluster.Hubs {
		d.stops[hub.ID] = d.run(hub.ID, "hub", "d/config/hubs/"+hub.ID+".json")
	}
}

func (d *deployment) checkExposure() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(d.cluster.Authority())))
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	hub, cloudlet := d.hub.URL(), "http://"+d.address(10)
	for url, want := range map[string]int{
		hub + "/healthz": 200, hub + "/v1/rankings/latest": 401, hub + "/v1/tokens": 401, cloudlet + "/v1/status": 401,
		strings.Replace(hub, "https", "http", 1) + "/healthz": 400,
	} {
		reply := must(browser.Get(url)) //nolint:bodyclose // on the next line
		if reply.Body.Close(); reply.StatusCode != want {
			d.Errorf("%s answers %d, not %d", url, reply.StatusCode, want)
		}
	}
	secret, _, _ := strings.Cut(d.cluster.Token, ".")
	if strings.Contains(string(must(os.ReadFile(d.path("machines/p0/node.json")))), secret) {
		d.Error("a cloudlet's file holds the admin's token")
	}
	for _, pattern := range []string{"machines/*/node.json", "machines/*/*.key"} {
		for _, path := range must(filepath.Glob(d.path(pattern))) {
			if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
				d.Errorf("%s has mode %v", path, mode)
			}
		}
	}
}

func (d *deployment) changeFleet() {
	const file = "d/config/cloudlets/p1.json"
	d.crest("enrol", "p1", "--kbps", "2000", "--lat", "29.5", "--lon", "-90.5", "--form", d.address(11), "--dir", "d")
	d.await(d.hub, "[p0] [p1] 2")
	d.stops["p1"] = d.run("p1", "cloudlet", file)
	d.report("http://"+d.address(11), "c")
	d.await(d.hub, "[p0 p1] [] 3")
	steps := must(d.hub.Steps(d.Context()))
	if site := steps.Rules[steps.Steps[len(steps.Steps)-1].Rules].Site("p1"); site == nil || *site != geo.FromDegrees(29.5, -90.5) {
		d.Errorf("the rules put p1 at %v", site)
	}
	d.refused("enrolled already", "enrol", "p1", "--dir", "d")

	d.crest("revoke", "p1", "--dir", "d")
	d.await(d.hub, "[p0] [p1] 2")
	d.crest("retire", "p1", "--dir", "d")
	d.await(d.hub, "[p0] [] 2")

	// It returns with its disk and a new key. Until then its old key gets nowhere.
	d.crest("enrol", "p1", "--dir", "d")
	if form := must(config.LoadCloudlet(d.path(file))).HTTP; form != d.address(11) {
		d.Errorf("enrolling again moved the form to %s", form)
	}
	d.await(d.hub, "[p0] [p1] 2")
	d.stops["p1"]()
	d.stops["p1"] = d.run("p1", "cloudlet", file)
	d.await(d.hub, "[p0 p1] [] 3")

	for _, hub := range d.cluster.Hubs {
		d.stops[hub.ID]()
	}
	d.startHubs()
	d.await(d.hub, "[p0 p1] [] 3")
}

func (d *deployment) useTokens() {
	commander := d.crest("token", "create", "Sector 4", "--role", "commander", "--dir", "d")
	viewer := d.crest("token", "create", "wall", "--dir", "d")
	var streams sync.WaitGroup
	for _, url := range d.cluster.HubURLs() {
		hub := client.New(url, viewer)
		d.eventually("a new token works", func() bool { _, err := hub.Latest(d.Context()); return err == nil })
		opened := make(chan struct{})
		open := sync.OnceFunc(func() { close(opened) })
		streams.Go(func() {
			defer open()
			ctx, cancel := context.WithTimeout(d.Context(), 30*time.Second)
			defer cancel()
			if err := hub.Watch(ctx, func(*ranking.Ranking) error { open(); return nil }); ctx.Err() != nil {
				d.Errorf("a revoked token's stream from %s went on until: %v", url, err)
			}
			if _, err := hub.Latest(ctx); !hasStatus(err, http.StatusUnauthorized) {
				d.Errorf("%s answers a revoked token with %v", url, err)
			}
		})
		<-opened
	}
	as := func(token string, args ...string) []string {
		return append(args, "--hub", d.hub.URL(), "--token", token)
	}
	d.refused("needs the role commander", as(viewer, "rule", "resolve", "E-1")...)
	d.refused("needs the role admin", as(commander, "token", "create", "mine")...)
	d.crest("token", "revoke", "wall", "--dir", "d")
	streams.Wait()

	d.crest(as(commander, "rule", "mute", "nobody", "--by", "the general")...)
	if list := d.crest(as(commander, "rule", "list")...); !strings.Contains(list, "Sector 4") || strings.Contains(list, "general") {
		d.Errorf("the ruling is not its token's holder's:\n%s", list)
	}

	d.refused("last admin", "token", "revoke", "settings", "--dir", "d")
	admin := d.crest(as(d.cluster.Token, "token", "create", "Ops", "--role", "admin")...)
	d.crest(as(admin, "token", "revoke", "settings")...)
	d.refused("revoked", as(d.cluster.Token, "fleet")...)
	d.crest(as(admin, "enrol", "p2", "--kbps", "2000", "--form", d.address(12))...)
	d.stops["p2"] = d.run("p2", "cloudlet", "p2.json")
	d.await(client.New(d.hub.URL(), admin), "[p0 p1 p2] [] 3")
}

func hasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Status == status
}

// verify gathers every node's state in the cluster's folder.
func (d *deployment) verify() {
	for id, stop := range d.stops {
		stop()
		group := map[byte]string{'h': "hubs", 'p': "cloudlets"}[id[0]]
		if err := os.CopyFS(d.path("d/state", group, id), os.DirFS(d.path("machines", id, id+".state"))); err != nil {
			d.Fatal(err)
		}
	}
	d.Log(d.crest("verify", "--dir", "d"))
}

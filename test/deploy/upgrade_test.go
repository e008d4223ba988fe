package deploy

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/zstd"

	"crest/internal/cloudlet/status"
	"crest/internal/model/config"
	"crest/internal/ops/checkup"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// Each archive holds clusters of one hub and of three, with a backup of each. p0
// and p1 have three reports each of one event, which ruling 1 renamed, and p2 is
// revoked. The first is as commit 481f85f left them. The second adds a token, a
// photo and a mirror. An archive never changes: a new format gets a new one.
var archives = []string{"481f85f", "format2"}

func (r *rig) upgrade(archive, name string, fromBackup bool) {
	r.unpack(archive, name)
	r.prepare(name, fromBackup)
	c := must(cluster.Load(r.path(name)))
	if hub := r.carryOn(c); archive == "481f85f" { // the other's lexicon was never released
		r.checkUpgraded(c, hub, !fromBackup)
	}
}

// upgradeRemote runs settings files that enclose their keys and rules, as init wrote them for separate machines.
func (r *rig) upgradeRemote() {
	r.unpack("remote-format2", "remote")
	r.run("h0", "hub", "remote/config/hubs/h0.json")
	r.run("p0", "cloudlet", "remote/config/cloudlets/p0.json")
	r.report("http://"+r.network+"1:9480", "a")
	token := must(config.LoadCloudlet(r.path("machines/p0/node.json"))).Token
	r.eventually("a link", func() bool {
		now, err := checkup.Fetch[status.Cloudlet](r.Context(), "http://"+r.network+"1:9480", token)
		return err == nil && now.Link.Up
	})

	for file, args := range map[string][]string{"cluster.json": {"fleet", "--dir", "remote"}, "config/hubs/h0.json": {"hub", "--config", "remote/config/hubs/h0.json"}} {
		path := r.path("remote", file)
		must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"format": 2`), []byte(`"format": 99`), 1), 0o600))
		r.refused("has format 99", args...)
	}
}

func (r *rig) carryOn(c *cluster.Cluster) *client.Client {
	r.start(c)
	hub := client.New(c.Hubs[0].URL, c.Token)
	if top := r.await(hub, "[p0 p1] [p2] 6").Events[0]; top.ID != "E-1" || top.Title != "Old Bridge" {
		r.Errorf("the event is now %s, %q", top.ID, top.Title)
	}
	ruling := must(hub.Rulings(r.Context()))[0]
	if old := must(hub.Revision(r.Context(), ruling.FromEpoch, 1)); ruling.By != "ops" || old.Events[0].Title != "Old Bridge" {
		r.Errorf("ruling %+v led to %+v", ruling, old)
	}
	if len(c.Mirrors) > 0 {
		r.checkCopies(c, hub)
	}
	r.crest("retire", "p2", "--dir", c.Dir)
	r.await(hub, "[p0 p1] [] 6")
	return hub
}

func (r *rig) checkCopies(c *cluster.Cluster, hub *client.Client) {
	r.eventually("the photo", func() bool {
		latest, err := hub.Latest(r.Context())
		return err == nil && len(latest.Events[0].Photos) == 1 && len(must(hub.Photo(r.Context(), latest.Events[0].Photos[0]))) > 0
	})
	mirror := c.Mirrors[0]
	r.eventually("the mirror has three reports", func() bool {
		copied, err := checkup.Fetch[status.Mirror](r.Context(), mirror.URL, cmp.Or(mirror.Token, c.Token))
		return err == nil && copied.Saved == 3
	})
	if tokens := r.crest("token", "list", "--dir", c.Dir); !strings.Contains(tokens, "ops") {
		r.Errorf("the tokens are\n%s", tokens)
	}
}

// unpack writes one of the old clusters, moved to this test's folder, program and addresses.
func (r *rig) unpack(archive, name string) {
	file := must(os.Open(filepath.Join("testdata", archive+".tar.zst")))
	defer file.Close()
	unzipped := must(zstd.NewReader(file))
	defer unzipped.Close()
	moved := strings.NewReplacer("/srv/marisol", r.path(name), "/usr/local/bin/crest", r.program, "127.0.0.1:", r.network+"1:")
	wanted := regexp.MustCompile(fmt.Sprintf(`^%s/.*[^/]$`, name))
	for files := tar.NewReader(unzipped); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		if !wanted.MatchString(must(header, err).Name) {
			continue
		}
		path, content := r.path(header.Name), must(io.ReadAll(files))
		if filepath.Ext(path) == ".json" {
			content = []byte(moved.Replace(string(content)))
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, header.FileInfo().Mode())); err != nil {
			r.Fatal(err)
		}
	}
}

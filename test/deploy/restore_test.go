package deploy

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"crest/internal/hub/backup"
)

// replaceHubOutOfReach starts a hub from its file alone, after its first token was revoked.
func (d *deployment) replaceHubOutOfReach() {
	memo := must(filepath.Glob(d.path("machines/p0/*/cluster-history")))[0]
	before := must(os.ReadFile(memo))
	d.crest("token", "create", "Operations", "--role", "admin", "--dir", "d")
	d.crest("token", "revoke", "settings", "--dir", "d")
	d.eventually("the cloudlet remembers", func() bool { return len(must(os.ReadFile(memo))) > len(before) })
	d.stops["p0"]()
	d.stops["h0"]()
	must(0, os.RemoveAll(d.path("machines/h0")))
	d.startHubs()
	says := func(words string) bool {
		_, err := d.hub.Status(d.Context())
		if err == nil {
			d.Fatal("the revoked token works")
		}
		return strings.Contains(err.Error(), words)
	}
	d.eventually("the hub waits", func() bool { return says("until the cloudlets have said") })
	asked := time.Now() // The cloudlets have 5 s to call.
	d.eventually("the hub goes on waiting", func() bool { return says("until the cloudlets have said") && time.Since(asked) > 7*time.Second })
	d.run("p0", "cloudlet", "d/config/cloudlets/p0.json")
	d.eventually("the hub asks for a restore", func() bool { return says("has lost") })
}

// restoreInstalled restores a hub that runs from a copy of its file. Under root, that belongs to another user.
func (r *rig) restoreInstalled() {
	d := deploy(r, 1)
	d.crest("backup", "backup", "--dir", "d")
	d.crest("backup", "folder/", "--dir", "d")
	d.refused("no hub has run from", "restore", "backup", "--config", "d/config/hubs/h0.json")
	d.stops["h0"]()

	owner, home := os.Getuid(), d.path("machines/h0")
	if owner == 0 {
		owner = 65534
		for dir := filepath.Dir(home); dir != filepath.Dir(filepath.Dir(d.dir)); dir = filepath.Dir(dir) {
			must(0, os.Chmod(dir, 0o755))
		}
	}
	must(0, filepath.WalkDir(home, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, owner, -1) }))
	d.crest("restore", "folder/", "--config", "machines/h0/node.json") // That user can read neither backup.
	d.crest("restore", "backup", "--config", "machines/h0/node.json")
	must(0, filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		if got := must(entry.Info()).Sys().(*syscall.Stat_t).Uid; int(got) != owner {
			d.Errorf("%s belongs to user %d", path, got)
		}
		return err
	}))
	archive := must(backup.Open(bytes.NewReader(must(os.ReadFile(d.path("backup"))))))
	if waiting := must(filepath.Glob(filepath.Join(home, "*/restored-backup"))); len(waiting) != 1 || !bytes.Equal(must(os.ReadFile(waiting[0])), must(io.ReadAll(archive.Copy()))) {
		d.Errorf("the hub is left with %q", waiting)
	}
}

// loseCloudlet has a mirrored cloudlet die, and be given a new key.
func (r *rig) loseCloudlet() {
	d := deploy(r, 1)
	d.eventually("crest status finds no fault", func() bool { _, err := d.try("status", "--dir", "d"); return err == nil })
	d.stops["p0"]()
	d.await(d.hub, "[] [p0] 0")
	d.refused("do not answer the hub: p0", "status", "--dir", "d")

	d.crest("mirror", "add", "p0", "--host", d.address(20), "--dir", "d")
	away := []string{"enrol", "p0", "--replace", "--hub", d.hub.URL(), "--token", d.cluster.Token}
	d.refused("has a mirror", append(away, "--out", "d/config/cloudlets/p0.json")...)
	if out := d.crest(away...); !strings.Contains(out, "has no mirror") {
		d.Errorf("without its earlier file, enrol says %q", out)
	}
	if out := d.crest("enrol", "p0", "--replace", "--dir", "d"); !strings.Contains(out, "config/mirrors/p0.json") {
		d.Errorf("enrol says %q", out)
	}
}

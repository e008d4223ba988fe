package cluster

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestACopyRunsItsOwnNodes(t *testing.T) {
	original := must(Init(testPlan(filepath.Join(t.TempDir(), "original"), "p1")))
	copied := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(copied, os.DirFS(original.Dir)); err != nil {
		t.Fatal(err)
	}
	c := must(Load(copied))
	settings := filepath.Join(copied, "config/cloudlets/p1.json")
	if got := c.Cloudlets[0]; got.Dir != filepath.Join(copied, "state/cloudlets/p1") || got.Config != settings ||
		!slices.Equal(got.Command, []string{"/opt/crest", "cloudlet", "--config", settings, "--hubs", original.Hubs[0].Link}) {
		t.Errorf("the copy's cloudlet is %+v", got)
	}
	if err := c.replaceLostPrograms(); err != nil || c.Hubs[0].Command[0] != must(os.Executable()) {
		t.Errorf("without its binary, the hub runs %q (%v)", c.Hubs[0].Command, err)
	}

	if err := c.requireAlone(); err != nil {
		t.Errorf("with the original stopped: %v", err)
	}
	running := must(net.Listen("tcp", strings.TrimPrefix(original.Hubs[0].URL, "http://")))
	defer running.Close()
	if _, err := Start(c, Supervision{}); err == nil || !strings.Contains(err.Error(), "stop the original") {
		t.Errorf("beside the original: %v", err)
	}
}

func TestALinkToAClusterIsNoCopy(t *testing.T) {
	original := must(Init(testPlan(t.TempDir(), "p1")))
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(original.Dir, link); err != nil {
		t.Fatal(err)
	}
	if c := must(Load(link)); c.movedFrom != "" || c.Hubs[0].Dir != original.Hubs[0].Dir {
		t.Errorf("it became %+v", c)
	}
}

func TestAnUpgradeLeavesNoNodeToTheEarlierRelease(t *testing.T) {
	c := must(Init(testPlan(filepath.Join(t.TempDir(), "old"), "p1")))
	for _, n := range c.nodes() {
		n.Command[0] = "/bin/sh" // it is still there
	}
	c.Format = format - 1
	must(0, errors.Join(c.save(), Upgrade(c.Dir)))
	for _, n := range must(Load(c.Dir)).nodes() {
		if n.Command[0] != must(os.Executable()) {
			t.Errorf("%s runs %q", n.ID, n.Command)
		}
	}
}

func TestAnUpgradeFromAReleaseWithTheSameFilesLeavesItNoNode(t *testing.T) {
	c := must(Init(testPlan(t.TempDir(), "p1")))
	for _, n := range c.nodes() {
		n.Command[0] = "/bin/sh"
	}
	must(0, errors.Join(c.save(), Upgrade(c.Dir)))
	if got := must(Load(c.Dir)).Hubs[0].Command[0]; got != "/bin/sh" {
		t.Errorf("a program that the operator chose for this release became %q", got)
	}
	path := filepath.Join(c.Dir, File)
	asReleased := regexp.MustCompile(`"computation": *\d+,`).ReplaceAll(must(os.ReadFile(path)), nil)
	must(0, errors.Join(os.WriteFile(path, asReleased, secretMode), Upgrade(c.Dir)))
	for _, n := range must(Load(c.Dir)).nodes() {
		if n.Command[0] != must(os.Executable()) {
			t.Errorf("%s runs %q", n.ID, n.Command)
		}
	}
}

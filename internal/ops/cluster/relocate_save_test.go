package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAnUpgradeWritesACopysOwnCommands(t *testing.T) {
	original := must(Init(testPlan(filepath.Join(t.TempDir(), "original"), "p1")))
	copied := filepath.Join(t.TempDir(), "copy")
	must(0, os.CopyFS(copied, os.DirFS(original.Dir)))
	must(0, Upgrade(copied))
	if saved := must(os.ReadFile(filepath.Join(copied, "cluster.json"))); bytes.Contains(saved, []byte(original.Dir)) {
		t.Errorf("it names the original: %s", saved)
	}
}

package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACloudletsWitnessMustLieOutsideItsFolder(t *testing.T) {
	for settings, refused := range map[string]bool{
		`"dir": "state"`: false, `"dir": "state", "witness": "state.witness"`: false,
		`"dir": "state", "witness": "state/w"`: true, `"dir": "state/", "witness": "other/../state/sub/w"`: true,
	} {
		path := filepath.Join(t.TempDir(), "p0.json")
		if err := os.WriteFile(path, []byte(`{"id": "p0", "key": "k", "rules": "r", "hub_keys": [], `+settings+"}"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadCloudlet(path); (err != nil) != refused || refused && !strings.Contains(err.Error(), "inside") {
			t.Errorf("with %s: %v", settings, err)
		}
	}
}

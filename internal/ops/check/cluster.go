package check

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/base/durable"
)

// clusterFile names the cluster that a folder belongs to.
const clusterFile = "cluster-id"

// belongs refuses a folder of another cluster, such as a drill's. A node that starts claims one that has none.
func (c *checker) belongs(field, dir, cluster string) {
	path := filepath.Join(c.Resolve(dir), clusterFile)
	text, _ := os.ReadFile(path)
	switch owner := strings.TrimSpace(string(text)); {
	case dir == "" || cluster == "" || owner == cluster:
	case owner != "" && !isDamagedCopy(text, cluster) && (!utf8.ValidString(owner) || strings.ContainsFunc(owner, unicode.IsControl)):
		c.fault(field, "%s is damaged; if that folder is this cluster's, delete the file", path)
	case owner != "" && !isDamagedCopy(text, cluster):
		c.fault(field, `%s belongs to cluster %s, and these settings to cluster %s; move that folder away, or use its own settings. `+
			`If you only changed the hubs' keys, add "cluster": %[2]q here`, filepath.Dir(path), owner, cluster)
	case c.starting && len(c.problems) == 0:
		if err := errors.Join(durable.MakeDir(filepath.Dir(path)), durable.WriteFile(path, []byte(cluster+"\n"))); err != nil {
			slog.Warn("cannot mark a folder as this cluster's", "error", err) // a full disk must not keep the node down
		}
	}
}

// isDamagedCopy reports whether a file differs from a random ID's in one byte. Two random IDs never do.
func isDamagedCopy(text []byte, cluster string) bool {
	sound := cluster + "\n"
	if random, err := hex.DecodeString(cluster); err != nil || len(random) < 8 || len(text) != len(sound) {
		return false
	}
	differing := 0
	for i := range text {
		if text[i] != sound[i] {
			differing++
		}
	}
	return differing == 1
}

package check

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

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
	case owner != "":
		c.fault(field, `%s belongs to cluster %s, and these settings to cluster %s; move that folder away, or use its own settings. `+
			`If you only changed the hubs' keys, add "cluster": %[2]q here`, filepath.Dir(path), owner, cluster)
	case c.starting && len(c.problems) == 0:
		if err := errors.Join(durable.MakeDir(filepath.Dir(path)), durable.WriteFile(path, []byte(cluster+"\n"))); err != nil {
			slog.Warn("cannot mark a folder as this cluster's", "error", err) // a full disk must not keep the node down
		}
	}
}

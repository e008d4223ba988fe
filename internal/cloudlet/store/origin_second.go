package store

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"crest/internal/base/durable"
	"crest/internal/model/report"
)

const secondOriginsFile = "origins.json"

// secondOrigin is on the receipt of a retry that was held while the log could not tell that it had the report.
type secondOrigin struct{ second, first report.OriginID }

// secondOrigins lets each of those go on naming its report.
type secondOrigins struct {
	mu    sync.Mutex
	first map[report.OriginID]report.OriginID
}

func (o *secondOrigins) load(dir string) {
	data, _ := os.ReadFile(filepath.Join(dir, secondOriginsFile))
	_ = json.Unmarshal(data, &o.first) // Most folders have no such file.
}

// add belongs to the writer.
func (o *secondOrigins) add(dir string, more []secondOrigin) error {
	if len(more) == 0 {
		return nil
	}
	all := map[report.OriginID]report.OriginID{}
	maps.Copy(all, o.first)
	for _, pair := range more {
		all[pair.second] = pair.first
	}
	data, _ := json.Marshal(all) // An origin has a text form.
	if err := durable.WriteFile(filepath.Join(dir, secondOriginsFile), data); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.first = all
	return nil
}

// firstOrigin returns the origin under which the log has the report that id names.
func (n *numbering) firstOrigin(id report.OriginID) report.OriginID {
	for _, pair := range n.repeats {
		if pair.second == id {
			return pair.first
		}
	}
	n.secondOrigins.mu.Lock()
	defer n.secondOrigins.mu.Unlock()
	return cmp.Or(n.secondOrigins.first[id], id)
}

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

// secondOrigins leads from the origin on a retry's receipt to its report's. A retry gets one of its own if it is held while the log cannot tell that it has the report.
type secondOrigins struct {
	mu    sync.Mutex
	first map[report.OriginID]report.OriginID
}

func (o *secondOrigins) load(dir string) {
	data, _ := os.ReadFile(filepath.Join(dir, secondOriginsFile))
	_ = json.Unmarshal(data, &o.first) // Most folders have no such file.
}

// add belongs to the writer.
func (o *secondOrigins) add(dir string, more map[report.OriginID]report.OriginID) error {
	if len(more) == 0 {
		return nil
	}
	all := map[report.OriginID]report.OriginID{}
	maps.Copy(all, o.first)
	if maps.Copy(all, more); maps.Equal(all, o.first) {
		return nil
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

// some returns as many as fit an Extract.
func (o *secondOrigins) some() map[report.OriginID]report.OriginID {
	o.mu.Lock()
	defer o.mu.Unlock()
	some, room := maps.Clone(o.first), 1<<13
	maps.DeleteFunc(some, func(_, _ report.OriginID) bool { room--; return room < 0 })
	return some
}

// firstOrigin returns the origin under which the log has the report that id names.
func (n *numbering) firstOrigin(id report.OriginID) report.OriginID {
	n.secondOrigins.mu.Lock()
	defer n.secondOrigins.mu.Unlock()
	return cmp.Or(n.repeats[id], n.secondOrigins.first[id], id)
}

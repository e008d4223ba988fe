package lan

import (
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"crest/internal/base/durable"
)

// memory holds what the ports were for, since an outage takes routes and addresses away.
type memory struct {
	// file keeps uplinks, the last that were known, across restarts.
	file    string
	uplinks []string
	// forPhones lasts only as long as the process, so that a restart forgets a cable that was in for a moment.
	forPhones map[string]bool
}

func recall(dir string) *memory {
	known := &memory{file: filepath.Join(dir, "uplink-ports"), forPhones: map[string]bool{}}
	names, _ := os.ReadFile(known.file) // Without it, the routes alone decide.
	known.uplinks = strings.Fields(string(names))
	return known
}

// complete notes what a machine shows, and adds what it has shown before.
func (known *memory) complete(hubs []netip.Addr, m machine) machine {
	if ways := m.waysTo(hubs); len(ways) > 0 && !slices.Equal(ways, known.uplinks) {
		known.uplinks = ways
		if err := durable.WriteFile(known.file, []byte(strings.Join(ways, "\n"))); err != nil {
			slog.Warn("cannot note which interface is the uplink", "error", err)
		}
	}
	m.lastUplinks, m.ports = known.uplinks, slices.Clone(m.ports)
	for i, p := range m.ports {
		known.forPhones[p.name] = known.forPhones[p.name] || p.forPhones && !slices.Contains(known.uplinks, p.name)
		m.ports[i].forPhones = p.forPhones || known.forPhones[p.name]
	}
	return m
}

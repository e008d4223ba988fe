package desk

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/durable"
	"crest/internal/step/catalog"
)

// ownEventsFile, in a Desk's folder, has the events with provisional IDs, so that they keep those over a restart.
const ownEventsFile = "events.json"

// WithOwnEvents returns a catalog that gives provisional IDs, and has the events that the last Desk in dir had given one.
// Its series is above theirs, and new, since the last Desk may have given IDs that it had not yet noted.
func WithOwnEvents(known *catalog.Catalog, dir string) *catalog.Catalog {
	var own []catalog.Event
	data, _ := os.ReadFile(filepath.Join(dir, ownEventsFile))
	if json.Unmarshal(data, &own) != nil { // They get new IDs, and the old ones still lead to the hubs' events.
		own = nil
	}
	c := *known
	c.Events, c.LastID, c.Register = slices.Concat(known.Events, own), catalog.Series(rand.Uint64()>>25), nil
	if len(own) > 0 {
		const seriesApart = 1 << 24
		c.LastID = own[len(own)-1].ID.SeriesAfter(1 + rand.Uint64N(seriesApart))
	}
	return &c
}

// ForgetOwnEvents follows a return to the hubs, which then know those events.
func ForgetOwnEvents(dir string) { _ = os.Remove(filepath.Join(dir, ownEventsFile)) } // If they stay, they are merged or fade.

func (d *Desk) keepOwnEvents() {
	_, state, _ := d.Ledger.Head()
	own := slices.DeleteFunc(slices.Clone(state.Catalog.Events), func(e catalog.Event) bool { return !e.ID.Provisional() || !e.Published })
	data, err := json.Marshal(own)
	if err == nil {
		err = durable.WriteFile(filepath.Join(d.Dir, ownEventsFile), data)
	}
	if err != nil {
		slog.Warn("cannot keep the provisional IDs for the next start", "error", err)
	}
}

package ledger

import (
	"slices"
	"time"

	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// provisionalFact is some events that a node has shown while it was cut off. They came home at At.
type provisionalFact struct {
	Events []homeward.Event `json:"events"`
	At     time.Time        `json:"at"`
}

// provisionalMemory is shared between views, so its lists are replaced and never changed.
type provisionalMemory struct {
	// unplaced have not been announced to be any event of the hubs'.
	unplaced []unplacedEvent
	// known holds the ID of each that has come home. Only the ledger's writer reads it.
	known map[string]bool
}

type unplacedEvent struct {
	homeward.Event
	at time.Time
}

// soughtFor is how long a provisional event is looked for in revisions.
const soughtFor = 48 * time.Hour

// AddProvisional records some events that have provisional IDs, but for those that it has.
func (l *Ledger) AddProvisional(events []homeward.Event, at time.Time) error {
	if len(events) == 0 {
		return nil
	}
	_, err := l.submit(command{Provisional: &provisionalFact{events, at.UTC()}})
	return err
}

// Unplaced returns those that a ranking of an epoch may have. Their reports leave the window soon after they have come home.
func (l *Ledger) Unplaced(epoch int64) (events []homeward.Event) {
	const settlingEpochs = 3
	m := l.view()
	settings := m.newest().rules.Settings
	for _, e := range m.provisional.unplaced {
		if settings.Window == rules.WindowAll || epoch <= settings.EpochOf(e.at)+int64(settings.Window)+settlingEpochs {
			events = append(events, e.Event)
		}
	}
	return events
}

func (m *memory) decideProvisional(f provisionalFact) effect {
	seen := map[string]bool{}
	f.Events = slices.DeleteFunc(slices.Clone(f.Events), func(e homeward.Event) bool {
		id, _ := catalog.ParseID(e.ID)
		repeated := m.provisional.known[e.ID] || seen[e.ID]
		seen[e.ID] = true
		return repeated || !id.Provisional()
	})
	return effect{fact: fact{Provisional: &f}, repeated: len(f.Events) == 0}
}

func (p *provisionalMemory) absorb(f *provisionalFact) {
	if p.known == nil {
		p.known = map[string]bool{}
	}
	p.unplaced = slices.DeleteFunc(slices.Clone(p.unplaced), func(e unplacedEvent) bool { return f.At.Sub(e.at) > soughtFor })
	for _, e := range f.Events {
		p.known[e.ID], p.unplaced = true, append(p.unplaced, unplacedEvent{e, f.At})
	}
}

// place takes a ranking's announcements.
func (p *provisionalMemory) place(changes []ranking.Change) {
	isPlaced := func(e unplacedEvent) bool {
		return slices.ContainsFunc(changes, func(c ranking.Change) bool { return slices.Contains(c.From, e.ID) })
	}
	if slices.ContainsFunc(p.unplaced, isPlaced) {
		p.unplaced = slices.DeleteFunc(slices.Clone(p.unplaced), isPlaced)
	}
}

// Placed returns the ID that a provisional one was announced to lead to, or else that one itself.
func (l *Ledger) Placed(id catalog.ID) catalog.ID {
	if !id.Provisional() {
		return id
	}
	for _, c := range l.view().notices {
		if c.Type == ranking.Merge && len(c.To) == 1 && slices.Contains(c.From, id.String()) {
			if to, _ := catalog.ParseID(c.To[0]); !to.Provisional() { // The step wrote it.
				return to
			}
		}
	}
	return id
}

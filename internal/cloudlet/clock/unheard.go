package clock

import (
	"slices"
	"time"
)

// Unheard is an earlier boot whose reports, after After up to Through, still wait for the hub's time.
// The uptime that is known to have passed since a report tells when it was saved at the latest.
type Unheard struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// Opened and Seen are the timeline's, as that boot left them.
	Opened time.Duration `json:"opened_ns"`
	Seen   time.Duration `json:"seen_ns"`
	// Since is the uptime of the boots between that one and this.
	Since time.Duration `json:"since_ns"`
	// Booted is that boot's Battery.Booted.
	Booted Stamp `json:"booted_ns,omitempty"`
}

// maxUnheard keeps a machine that restarts again and again from outgrowing its saved state. The reports
// of the boots before those are dated, like any whose boot is unknown, at the start of the next that is known.
const maxUnheard = 256

// Waiting reports whether a log that ends at head has reports without a stamp.
func (t *Timeline) Waiting(head uint64) bool { return t.Anchor == nil && t.Stamped < head }

// endBoot notes what is known of the timeline's boot, in which the log came to head.
func (t *Timeline) endBoot(head uint64) {
	t.Unheard = slices.Clone(t.Unheard)
	for i := range t.Unheard {
		t.Unheard[i].Since += max(t.Seen-t.Opened, 0)
	}
	if first := max(t.Stamped, t.Inherited); t.Waiting(head) && first < head && t.Seen != 0 {
		t.Unheard = append(t.Unheard, Unheard{After: first, Through: head, Opened: t.Opened, Seen: t.Seen, Booted: t.Battery.Booted})
	}
	t.Unheard = t.Unheard[max(len(t.Unheard)-maxUnheard, 0):]
	t.Battery = t.Battery.afterBoot()
}

// stampUnheard dates the reports of earlier boots by the battery clock, or else as if the machine had never been off.
// They count from when this boot opened the log.
func (t *Timeline) stampUnheard(opened Stamp) {
	t.noteSetBack(opened)
	first := len(t.Spans)
	for _, boot := range t.Unheard {
		end := Anchor{Hub: opened - Stamp(boot.Since), Uptime: boot.Seen}
		if latest, known := t.Battery.latestEnd(boot, *t.Anchor); known {
			end.Hub = min(end.Hub, latest)
		}
		t.stampAt(boot.After, end.At(boot.Opened))
		t.stampBy(boot.Through, end, end.Hub)
	}
	t.Unheard = nil
	t.stampAt(t.Inherited, opened)
	t.Floor = max(t.Floor, opened)
	for i := first; i < len(t.Spans); i++ {
		t.Spans[i].CountsFrom = t.Floor
	}
}

// stampAt gives one stamp to the reports up to through that have none.
func (t *Timeline) stampAt(through uint64, at Stamp) {
	if t.Stamped < through {
		t.Floor = max(t.Floor, at)
		t.stampBy(through, *t.Anchor, at)
	}
}

// stampBy stamps the reports up to through that have none, from their uptimes, between Floor and latest.
func (t *Timeline) stampBy(through uint64, anchor Anchor, latest Stamp) {
	if t.Stamped < through {
		t.Spans = append(slices.Clip(t.Spans), Span{After: t.Stamped, Through: through, Anchor: anchor, Min: t.Floor, Max: max(t.Floor, latest)})
		t.Stamped, t.Floor = through, max(t.Floor, latest)
	}
}

package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"crest/internal/model/config"
)

// Terminal is an uplink that several cloudlets share. Each field means what it does in a Producer.
type Terminal struct {
	ID          string  `json:"id"`
	Kbps        float64 `json:"kbps"`
	BudgetBytes int64   `json:"budget_bytes,omitempty"`
	RTTMs       float64 `json:"rtt_ms,omitempty"`
	Loss        float64 `json:"loss,omitempty"`
	QueueBytes  int     `json:"queue_bytes,omitempty"`
}

// asProducer returns a cloudlet that has the terminal to itself.
func (t Terminal) asProducer() Producer {
	return Producer{ID: t.ID, Kbps: t.Kbps, BudgetBytes: t.BudgetBytes, RTTMs: t.RTTMs, Loss: t.Loss, QueueBytes: t.QueueBytes}
}

// Budget returns the IP bytes that all its cloudlets together may use in one epoch, each way.
func (t Terminal) Budget(epoch time.Duration) int64 { return t.asProducer().Budget(epoch) }

// HubLine is the line behind which each hub stands. Every hub has one of its own.
type HubLine struct {
	InKbps     float64 `json:"in_kbps"`
	OutKbps    float64 `json:"out_kbps"`
	QueueBytes int     `json:"queue_bytes,omitempty"`
}

// SharesLines reports whether any line carries the packets of several cloudlets.
func (f *Fleet) SharesLines() bool { return len(f.Uplinks) > 0 || f.HubLine != nil }

// TerminalOf returns the terminal that p shares, if any.
func (f *Fleet) TerminalOf(p Producer) (Terminal, bool) {
	i := slices.IndexFunc(f.Uplinks, func(t Terminal) bool { return t.ID == p.UplinkID })
	if i < 0 {
		return Terminal{}, false
	}
	return f.Uplinks[i], true
}

// HubKbps returns the rate out of each hub, or zero if it is not declared.
func (f *Fleet) HubKbps() float64 {
	if f.HubLine == nil {
		return 0
	}
	return f.HubLine.OutKbps
}

// One part in keptShare of a terminal's budget is kept for cloudlets that are enrolled later, as far as that leaves the others amplePart each.
const keptShare, amplePart = 5, 64_000

// Uplink returns p's link as the nodes' settings declare it. Behind a terminal it has a part of that one's
// budget. The parts add up to no more than the whole, so the budget holds although the cloudlets never confer.
func (f *Fleet) Uplink(p Producer, epoch time.Duration) config.Uplink {
	u := p.Uplink(epoch)
	t, shared := f.TerminalOf(p)
	if !shared {
		return u
	}
	var wanted []int64
	for _, other := range f.Producers {
		if other.UplinkID == t.ID {
			wanted = append(wanted, other.Budget(epoch))
		}
	}
	kept := min(t.Budget(epoch)/keptShare, max(t.Budget(epoch)-int64(len(wanted))*amplePart, 0))
	u.Terminal = config.Terminal{ID: t.ID, Kbps: t.Kbps, Cloudlets: len(wanted), BudgetBytes: t.Budget(epoch)}
	u.Kbps, u.BudgetBytes = min(u.Kbps, t.Kbps), min(u.BudgetBytes, fairPart(t.Budget(epoch)-kept, wanted))
	return u
}

// fairPart returns the most that any may have of total, if those that want less leave the rest to the others.
func fairPart(total int64, wanted []int64) int64 {
	slices.Sort(wanted)
	for ; len(wanted) > 1 && wanted[0] < total/int64(len(wanted)); wanted = wanted[1:] {
		total -= wanted[0]
	}
	return total / int64(max(len(wanted), 1))
}

// TightTerminals returns those whose declared budgets are under MinBudgetBytes for each cloudlet.
func (f *Fleet) TightTerminals() (ids []string) {
	sharers := map[string]int64{}
	for _, p := range f.Producers {
		sharers[p.UplinkID]++
	}
	for _, t := range f.Uplinks {
		if t.BudgetBytes > 0 && t.BudgetBytes < sharers[t.ID]*MinBudgetBytes {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// CheckUplink refuses a link whose budget could never carry a ranking.
func (p Producer) CheckUplink(u config.Uplink, epoch time.Duration) error {
	switch t := u.Terminal; {
	case t == config.Terminal{}:
		return p.CheckBudget(u.BudgetBytes, epoch)
	case t.ID == "" || t.Kbps <= 0 || t.Cloudlets < 1:
		return fmt.Errorf(`the "uplink" of %s needs an "id", and "kbps" and "cloudlets" above 0`, p.ID)
	case u.BudgetBytes < config.MinBytes:
		return fmt.Errorf(`the uplink %s has %d bytes an epoch for %d cloudlets, which leaves %s %d of the %d that a handshake needs; `+
			`give the uplink a larger "budget_bytes", or its other cloudlets a smaller one`, t.ID, t.BudgetBytes, t.Cloudlets, p.ID, u.BudgetBytes, config.MinBytes)
	}
	return nil
}

// UplinkAmong returns the link of a cloudlet that joins a running fleet. Behind a terminal it gets only
// what the others' budgets leave, since they may be out of reach and cannot be told to spend less.
func (p Producer) UplinkAmong(fleet []config.Enrolled, epoch time.Duration) (config.Uplink, error) {
	u := p.Uplink(epoch)
	if p.UplinkID == "" {
		return u, p.CheckUplink(u, epoch)
	}
	sharers, taken := 1, int64(0)
	for _, e := range fleet {
		if e.Terminal.ID != p.UplinkID {
			continue
		}
		if u.Terminal = e.Terminal; e.ID != p.ID {
			sharers, taken = sharers+1, taken+e.BudgetBytes
		}
	}
	t := &u.Terminal
	if t.ID == "" {
		return u, fmt.Errorf(`no cloudlet has the uplink %q; uplinks are declared in the fleet file of "crest init"`, p.UplinkID)
	}
	if p.BudgetBytes == 0 {
		u.BudgetBytes = min(u.BudgetBytes, t.BudgetBytes/int64(sharers))
	}
	t.Cloudlets, u.Kbps, u.BudgetBytes = sharers, min(u.Kbps, t.Kbps), min(u.BudgetBytes, max(t.BudgetBytes-taken, 0))
	return u, p.CheckUplink(u, epoch)
}

func (f *Fleet) validateLines() error {
	listed := map[string]bool{}
	for i, t := range f.Uplinks {
		if err := t.asProducer().Validate(); err != nil {
			return fmt.Errorf("uplink %d (%q): %w", i+1, t.ID, err)
		}
		if listed[t.ID] {
			return fmt.Errorf("uplink %d (%q): another uplink has that id; give each its own", i+1, t.ID)
		}
		listed[t.ID] = true
	}
	for i, p := range f.Producers {
		if p.UplinkID != "" && !listed[p.UplinkID] {
			return fmt.Errorf(`producer %d (%q): there is no uplink %q; list it under "uplinks", or leave "uplink" out`, i+1, p.ID, p.UplinkID)
		}
	}
	if l := f.HubLine; l != nil && (min(l.InKbps, l.OutKbps) <= 0 || l.QueueBytes < 0) {
		return errors.New(`"hub_line" needs "in_kbps" and "out_kbps" above 0, and no negative "queue_bytes"`)
	}
	return nil
}

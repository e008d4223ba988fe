package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"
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

package incident

import (
	"cmp"
	"slices"
	"strings"
)

// Charge is a team's work on an incident: its owner, and its ticket in another system. Either may be empty.
type Charge struct {
	Owner  string `json:"owner"`
	Ticket string `json:"ticket"`
}

// Charges are all different, and none is empty. A merge keeps those of both incidents, since both teams are still at work.
type Charges []Charge

// and returns both lists as one.
func (all Charges) and(more ...Charge) Charges {
	for _, c := range more {
		if c != (Charge{}) && !slices.Contains(all, c) {
			all = append(slices.Clip(all), c)
		}
	}
	return all
}

// after returns the charges once a handling has replaced every owner, or every ticket.
func (all Charges) after(h Handling) (next Charges) {
	if len(all) == 0 {
		all = Charges{{}}
	}
	for _, c := range all {
		next = next.and(Charge{*cmp.Or(h.Owner, &c.Owner), *cmp.Or(h.Ticket, &c.Ticket)})
	}
	return next
}

// SetCharges gives the incident its Owner, its Ticket and, if several teams have it, its Charges.
func (in *Incident) SetCharges(all Charges) {
	var owners, tickets []string
	add := func(list []string, name string) []string {
		if name == "" || slices.Contains(list, name) {
			return list
		}
		return append(list, name)
	}
	for _, c := range all {
		owners, tickets = add(owners, c.Owner), add(tickets, c.Ticket)
	}
	in.Owner, in.Ticket, in.Charges = strings.Join(owners, " + "), strings.Join(tickets, " + "), nil
	if len(owners) > 1 {
		in.Charges = all
	}
}

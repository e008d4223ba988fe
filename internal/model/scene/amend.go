package scene

import (
	"slices"

	"crest/internal/model/call"
)

// mostLookedBack bounds the search of a history, which a flood makes long.
const mostLookedBack = 100

// follows reports whether a correction belongs in the row of the message that it corrects.
func (v *version) follows(corrected *version) bool {
	d := corrected.home
	shapesRow := corrected.upholds || d.takesFrom(corrected)
	switch {
	case v.Says != call.Danger:
		return shapesRow || d.standing == 0
	case d.shared():
		return d.Crowd && v.Crowd && v.Event == d.Event
	case v.Crowd:
		return d.standing == 0
	}
	return d.standing == 0 || shapesRow && !d.household().differs(v)
}

// takesFrom reports whether a row shows a message's place or contact.
func (d *draft) takesFrom(v *version) bool {
	return slices.Contains([]*version{d.placed, d.named, d.contact}, v)
}

// amend takes from a message what its row lacks, and what the message corrects.
func (d *draft) amend(v, corrected *version) {
	if v.Says == call.TakenBack && corrected != nil {
		if othersStand := corrected.Says == call.Danger && d.standing > 0; othersStand || corrected.Says == call.FollowUp {
			d.forget(corrected)
		}
	}
	if v.Says != call.Danger && v.Says != call.FollowUp {
		return
	}
	a := amendment{d, d.household(), v, corrected}
	replacesPosition, replacesName := a.replaces(d.placed), a.replaces(d.named)
	switch elsewhere := a.shown.elsewhere(v); {
	case elsewhere && replacesPosition && replacesName:
		d.placed, d.named, d.Near = v, v, false
	case elsewhere && corrected != nil && !replacesPosition && !replacesName:
		return
	default:
		if a.givesPosition() {
			d.placed, d.Near = v, false
		}
		if a.givesName() {
			d.named = v
		}
	}
	// What a correction only leaves out stays. It deletes a contact if that is all that it changes.
	if v.Contact != "" && (d.contact == nil || a.replaces(d.contact)) {
		d.contact = v
	} else if a.supplants(d.contact) && v.Text == corrected.Text && v.Where == corrected.Where {
		d.contact = nil
	}
}

// amendment is a message that is plainly about a row, and the message of that row which it corrects, if any.
type amendment struct {
	row          *draft
	shown        *household
	v, corrected *version
}

func (a amendment) replaces(source *version) bool {
	return a.corrected != nil && (a.corrected == source || a.row.standing == 0)
}

// supplants reports whether the message is a call that corrects source.
func (a amendment) supplants(source *version) bool {
	return a.v.Says == call.Danger && a.corrected != nil && a.corrected == source
}

func (a amendment) givesPosition() bool {
	h, v := a.shown, a.v
	atOtherSite := v.AtSite && v.Home() != a.row.first.Home()
	if isFirst := v.PrecisionM > 0 && h.PrecisionM == 0; isFirst && !atOtherSite {
		return true
	}
	if positioned(&v.Call) {
		sharper := !h.Exact() && v.PrecisionM < h.PrecisionM
		return !positioned(&h.Call) || sharper || a.replaces(a.row.placed)
	}
	// A position that the sender chose goes with the words that gave it. The device's own stays,
	// but a form knows none: its version without a position has lost the photo that gave one.
	lostPhoto := fromForm(v) && a.corrected == a.row.placed && positioned(&h.Call)
	return (h.Indirect || lostPhoto) && v.Text != "" && a.replaces(a.row.placed)
}

func (a amendment) givesName() bool {
	switch h, v := a.shown, a.v; {
	case v.Place == "":
		return false
	case h.House != "" && v.House == "": // only a call that corrects an address puts a lesser place in its stead
		return a.supplants(a.row.named)
	case h.Place == "", h.House == "" && v.House != "":
		return true
	}
	return a.replaces(a.row.named)
}

// forget takes a message's place and contact off a row. That then has its other calls', and what other words had given again.
func (d *draft) forget(gone *version) {
	if !d.takesFrom(gone) {
		return
	}
	shown := d.household()
	if d.hasPossiblePlea { // A call has taken the head from that.
		d.showStanding()
	}
	if d.placed == gone {
		d.placed = d.head
	}
	if d.named == gone {
		d.named = d.head
	}
	if d.contact == gone {
		if d.contact = d.head; d.head.Contact == "" {
			d.contact = nil
		}
	}
	for _, v := range d.messages[max(len(d.messages)-mostLookedBack, 0):] {
		if ownCall := v.Says == call.Danger && v.home == d; v.stands() && (ownCall || shown.restatedBy(v)) {
			d.amend(v, nil)
		}
	}
}

// restatedBy reports whether a later word gives nothing but what a household shows.
func (h *household) restatedBy(v *version) bool {
	if v.Says != call.FollowUp || v.aside || v.early {
		return false
	}
	return !h.lacks(v) && !h.differs(v) && (v.Place == "" || v.Place == h.Place)
}

package scene

import (
	"math"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// "My father is not breathing" may be said at the address that its device gave before, or of a man across town.
// So it heads a row of its own, and the two rows are kin: each is closed by itself, and shows what
// a crew would need of the other if they were one household.

// findKin ties a row that a plea has just begun to those of its sender's households, the newest first, that may be the same.
// A phone is one person's. Any other device may pass from hand to hand, so only its last calls count.
func (d *draft) findKin(known []*household) {
	v := d.first
	if v.Fixed || v.Lone || d.Flood {
		return
	}
	for _, h := range known {
		bothFound := h.canBeFound() && canBeFound(&v.Call)
		placedApart := func(other *draft) bool { return !h.canBeFound() && other.household().elsewhere(v) }
		apart := h.draft.shared() || h.draft.Flood || bothFound || h.differs(v)
		if !apart && (isTexted(v) || !slices.ContainsFunc(h.draft.kin, placedApart)) {
			d.kin, h.draft.kin = append(d.kin, h.draft), append(h.draft.kin, d)
			d.Kin = append(d.Kin, h.draft.Row)
		}
		if !isTexted(v) && (apart || h.canBeFound()) {
			return
		}
	}
}

// meant returns the one of some households, the newest first, that a later word is about, and whether that is plain.
// Among kin, a word goes on from the last call, unless it says whom it is about.
func meant(households []*household, v *version) (h *household, plain bool) {
	h = households[0]
	if len(h.draft.kin) == 0 || v.Says != call.FollowUp {
		return h, len(households) == 1
	}
	isApart := func(other *household) bool { return !slices.Contains(h.draft.kin, other.draft) }
	if mayBeEithers := v.ofSender && v.ofOther; mayBeEithers || slices.ContainsFunc(households[1:], isApart) {
		return h, false
	}
	isSubject := func(d *draft) bool {
		return v.ofSender && d.head.AboutSenderOnly || v.ofOther && !d.head.AboutSenderOnly
	}
	subjects := slices.DeleteFunc(slices.Clone(households), func(other *household) bool { return !isSubject(other.draft) })
	switch {
	case len(subjects) == 1 || len(subjects) > 1 && v.ofSender:
		return subjects[0], !subjects[0].differs(v)
	case len(subjects) > 1 || slices.ContainsFunc(h.draft.kin, isSubject):
		return h, false
	}
	return h, len(households) == 1 || !h.canBeFound() && !h.differs(v)
}

// showToKin adds a sender's messages to the rows that need them, once each has been filed. It fills no row.
func showToKin(ordered []*version) {
	mentions := map[*version][]*draft{}
	for _, v := range ordered {
		rows := slices.Clip(mentions[v.previous]) // a row that shows a message shows its correction
		if i := slices.IndexFunc(v.roles, func(as call.Role) bool { return as == call.Filed || as == call.Apart && len(v.roles) == 1 }); i >= 0 {
			for _, d := range v.shownIn[i].kin {
				if d.needs(v, v.shownIn[i]) {
					rows = append(rows, d)
				}
			}
		}
		for _, d := range append(rows, v.alsoIn...) {
			if !slices.Contains(v.shownIn, d) && len(v.roles) < mostRoles {
				d.mention(v)
				mentions[v] = append(mentions[v], d)
			}
		}
	}
}

// needs reports whether a row shows a message that is filed in its kin: a later word, a plea
// that only this row may lead to, or the place that this row lacks. It is reopened only
// by a message that would else open no row with a place.
func (d *draft) needs(v *version, kin *draft) bool {
	h := d.household()
	if d.standing == 0 && !d.first.wasPossiblePlea || h.differs(withoutLandmark(v)) {
		return false
	}
	placedApart := h.isSurelyAwayFrom(kin.named) || h.isSurelyAwayFrom(kin.placed)
	if lostPlea := v.isPlea() && !canBeFound(&v.Call); lostPlea && h.saysWhere() && !placedApart {
		return v.moment.Compare(d.first.moment) > 0 || v.stands() && !kin.Cleared && !kin.wasClosedAt(d.first)
	}
	laterWord := v.Says == call.FollowUp && !v.wasPossiblePlea && !v.early && v.previous == nil && v.moment.Compare(d.first.moment) > 0
	if reopensLostRow := laterWord && !kin.household().canBeFound() && kin.wasClosedAt(v); reopensLostRow && h.saysWhere() && !placedApart {
		return true
	}
	givesPlace := v == kin.named && v.Place != "" || v == kin.placed && v.Exact() || v.early && v.House != ""
	lacksIt := !h.canBeFound() && (h.Place == "" || h.lacks(v))
	return (laterWord || givesPlace && lacksIt) && (!d.wasClosedAt(v) || d.isReopenedAfter(v))
}

// isSurelyAwayFrom is false for a later word that does not say whose place it gives: "next to 14 Elm Street".
func (h *household) isSurelyAwayFrom(v *version) bool {
	return h.elsewhere(withoutLandmark(v)) && (v.isPlea() || v.ofSender != v.ofOther)
}

// isReopenedAfter reports whether a decision since a message has left a row anything but closed.
func (d *draft) isReopenedAfter(v *version) bool {
	return slices.ContainsFunc(d.first.Marks, func(m Mark) bool {
		return m.As == d.first.roles[0] && m.Order >= v.moment.Milli && m.State != call.Closed
	})
}

// withoutLandmark leaves out the name in a later word, which may only show the way: "use the Garden Gate".
func withoutLandmark(v *version) *version {
	if v.Says == call.FollowUp && v.Name != "" {
		v = new(*v)
		v.Name = ""
	}
	return v
}

// saysWhere reports whether a row has anything to go by, if only the name of a street.
func (h *household) saysWhere() bool { return h.canBeFound() || h.Place != "" }

// mostRoles is how many rows can show one message.
const mostRoles = math.MaxUint8 - int(call.Mentioned)

// mention puts a message in a row's history, by its time. Its role depends on the row, and not on which
// other rows show it, so a decision keeps its meaning when a late call adds one.
func (d *draft) mention(v *version) {
	as := call.Filed
	for n := d.Row; as == call.Filed || slices.Contains(v.roles, as); n++ {
		as = call.Mentioned + call.Role(n%uint64(mostRoles))
	}
	i := len(d.Items)
	for i > 0 && d.Items[i-1].Moment.Compare(v.moment) > 0 {
		i--
	}
	says := call.FollowUp
	if v.Says == call.TakenBack {
		says = v.Says
	}
	d.fileAt(i, v, as, says)
}

// onlyPlaces reports whether a row shows another's call just for its place, so that it adds no urgency.
func (d *draft) onlyPlaces(v *version) bool {
	if slices.Contains(v.alsoIn, d) && !slices.Contains(d.kin, v.home) {
		return d.isOnlyPossible() && canBeFound(&v.Call)
	}
	return v.isPlea() && slices.Contains(d.kin, v.home) && (canBeFound(&v.Call) || !d.household().saysWhere())
}

// showsAFarFire reports whether a message that is no call tells of a fire at another house than the row's, and of nobody in the row.
// It must have a row of its own, so that its points are never lost.
func (d *draft) showsAFarFire(v *version) bool {
	if v.isCall() || v.Plight.Signs != plight.Fire || v.home == d || v.Whose == call.Senders || v.Whose == call.Eithers {
		return false
	}
	return bothDiffer(d.household().House, v.House)
}

// wasClosedAt is closedBefore for a row that has its later messages already.
func (d *draft) wasClosedAt(v *version) (closed bool) {
	for i, it := range d.Items {
		if it.Moment.Compare(v.moment) >= 0 {
			continue
		}
		if closed = d.markOn(i, v.moment.Milli).State == call.Closed; !closed {
			break
		}
	}
	return closed
}

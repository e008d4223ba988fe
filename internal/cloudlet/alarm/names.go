package alarm

import (
	"slices"
	"strings"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// A household that has called may write again under another name: the form gives a new one
// after "Finish", and a phone may be borrowed. Its contact or its address then tells who it is.

// namesOf returns the keys by which every cloudlet knows a report's sender: those of its device and of its contact.
func namesOf(content *report.Report) []uint64 {
	return slices.DeleteFunc([]uint64{call.SenderKey(content.Reporter), call.ContactKey(content.Contact)}, func(name uint64) bool { return name == 0 })
}

// addressKey is 0 for a report without an address. Only its own cloudlet goes by it, since other towns have the same.
func (r reader) addressKey(got *reading) uint64 {
	if house := r.whereOf(&got.Features).House; house != "" {
		return call.SenderKey("address " + house)
	}
	return 0
}

func fromForm(got *reading) bool { return strings.HasPrefix(got.Report.Reporter, report.FormPrefix) }

// noteCall remembers a call's device, contact and address.
func (a *Alarm) noteCall(r reader, got *reading) {
	a.callers.note(got)
	a.follow(got, call.ContactKey(got.Report.Contact), r.addressKey(got))
}

// follow has all that is written under some names go with a report, as if they were callers'.
func (a *Alarm) follow(got *reading, names ...uint64) {
	for _, name := range names {
		if name != 0 {
			a.visitors.add([]call.Caller{{Sender: name, At: got.Received}}, a.now())
		}
	}
}

// returnsUnderNewName reports whether a report that is no call may be from a household that has called. If it is from the form, its
// sender is followed from then on. An address alone counts only there, and not in a report of a hazard, which any witness may send.
func (a *Alarm) returnsUnderNewName(r reader, got *reading) bool {
	if got.Report.Origin.ID.Upgraded() { // commanders may have closed its call without it
		return false
	}
	returns := a.visitors.wrote(call.ContactKey(got.Report.Contact), got.Received)
	if !fromForm(got) {
		return returns
	}
	if returns = returns || a.visitors.wrote(r.addressKey(got), got.Received) && r.trouble(got) == 0; returns {
		a.follow(got, call.SenderKey(got.Report.Reporter))
	}
	return returns
}

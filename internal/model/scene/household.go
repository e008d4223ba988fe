package scene

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// One device may be many people, and one pin many households. A row too many costs a
// commander a moment, and a household in another's row is closed with it. So a call joins
// only a crowd at one spot, the call that it corrects, or its own sender's call about the same household.

// samePinM is how far a device's own pin may drift and still be the same.
const samePinM = 10

// roughFixSlack is how many times its stated error a fix by mast or network may be off.
const roughFixSlack = 3

// household is what a row shows: its head, with the row's place and contact.
type household struct {
	call.Call
	draft *draft
}

// shown is all that a household is made of.
type shown struct {
	head, placed, named, contact *version
	near                         bool
}

// household must not be changed. Each later message of its sender is compared with it, so it is kept until the row shows something else.
func (d *draft) household() *household {
	now := shown{d.head, d.placed, d.named, nil, d.Near}
	var contact *Message
	if d.contact != nil && !d.shared() {
		now.contact, contact = d.contact, &d.contact.Message
	}
	if d.shown != now {
		d.shown, d.showing = now, &household{compose(&d.head.Message, &d.placed.Message, &d.named.Message, contact, d.Near).Call, d}
	}
	return d.showing
}

func positioned(c *call.Call) bool { return c.PrecisionM > 0 && !c.AtSite }

func bothDiffer(a, b string) bool { return a != "" && b != "" && !strings.EqualFold(a, b) }

// sameContact goes by letters and digits alone, and takes a number with its country's or area's code for the one without.
func sameContact(a, b string) bool {
	const localDigits, longestCodes = 7, 6
	bare := func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}
	short, long := strings.TrimLeft(strings.Map(bare, a), "0"), strings.TrimLeft(strings.Map(bare, b), "0")
	if len(short) > len(long) {
		short, long = long, short
	}
	numbers := len(short) >= localDigits && len(long)-len(short) <= longestCodes && !strings.ContainsFunc(long, unicode.IsLetter)
	return a != "" && a == b || short != "" && short == long || numbers && strings.HasSuffix(long, short)
}

// elsewhere reports whether a message gives another place. An address within a named place is none.
func (h *household) elsewhere(v *version) bool {
	bothPositioned := positioned(&h.Call) && positioned(&v.Call)
	adds, errorM := v.Says == call.FollowUp && v.Corrects == 0, int64(h.PrecisionM)
	if adds && !h.Exact() && !h.Indirect {
		errorM *= roughFixSlack
	}
	switch {
	case bothPositioned && h.At.Distance(v.At) > call.SpotM+errorM+int64(v.PrecisionM), bothDiffer(h.Unit, v.Unit), h.mayBeFarFrom(v):
		return true
	case v.House != "":
		return bothDiffer(h.House, v.House) || bothDiffer(h.Area, v.Area)
	case h.House != "":
		landmark := adds && positioned(&v.Call) && !v.Indirect // "the blue house behind the church", with its own pin
		return v.Name != "" && !landmark || v.Indirect && !bothPositioned
	}
	return bothDiffer(h.Name, v.Name)
}

// mayBeFarFrom reports whether a message brings its sender's pin to a third person's address, which only a hub with a street file can compare.
func (h *household) mayBeFarFrom(v *version) bool {
	bringsOwnPin := positioned(&v.Call) && !v.Indirect && v.Corrects == 0 && v.Says != call.AllClear
	return bringsOwnPin && !v.PinPlacesAnyone && h.House != "" && !h.AboutSenderOnly && !positioned(&h.Call)
}

// differs reports whether a message gives another place or another contact.
func (h *household) differs(v *version) bool {
	byAddress := v.House != "" && (h.House != "" || v.Corrects != 0) // elsewhere compares those
	otherStreet := v.Says == call.Danger && !byAddress && bothDiffer(placeWords(&h.Call), placeWords(&v.Call))
	otherContact := h.Contact != "" && v.Contact != "" && !sameContact(h.Contact, v.Contact)
	firstFlat := v.Says == call.Danger && v.Corrects == 0 && h.Unit == "" && v.Unit != ""
	otherDetail := v.Says != call.FollowUp && v.Corrects == 0 && v.House != "" && h.House != "" && v.Detail != h.Detail
	return h.elsewhere(v) || otherStreet || otherContact || firstFlat || otherDetail
}

// placeWords is where a call says that it is, even if that is no address or name.
func placeWords(c *call.Call) string { return cmp.Or(c.Place, c.Detail) }

// placesAnother reports whether a call gives the first place, while it or the household's is about a third person, who may be anywhere.
func (h *household) placesAnother(v *version) bool {
	return placeWords(&h.Call) == "" && placeWords(&v.Call) != "" && (!h.AboutSenderOnly || !v.AboutSenderOnly)
}

// matches reports whether a message of the same sender has a sure sign of this household. A pin is none: all who use a shelter's tablet have the same.
func (h *household) matches(v *version) bool {
	sameTown := v.Home() == h.draft.first.Home() || positioned(&h.Call) && positioned(&v.Call) // elsewhere compares the positions
	return v.House != "" && v.House == h.House && sameTown || h.hasContactOf(v) && !h.textsForAnother(v)
}

// hasContactOf is false for words alone, such as "no phone" or "at the desk", which can be any household's.
func (h *household) hasContactOf(v *version) bool {
	return strings.ContainsAny(v.Contact, "0123456789@") && sameContact(h.Contact, v.Contact)
}

// textsForAnother reports whether a call's contact is only the number that it was texted from, while it or the household's is about a third person.
func (h *household) textsForAnother(v *version) bool {
	isTextedCall := v.Says == call.Danger && isTexted(v)
	return isTextedCall && (!h.AboutSenderOnly || !v.AboutSenderOnly)
}

func isTexted(v *version) bool { return strings.HasPrefix(v.Reporter, call.TextPrefix) }

func (h *household) samePin(v *version) bool {
	return h.Sharp() && v.Sharp() && !h.Indirect && !v.Indirect && h.At.Distance(v.At) <= samePinM
}

// repeats reports whether a call says what the household's did, at the same cloudlet.
func (h *household) repeats(v *version) bool {
	return v.Home() == h.draft.first.Home() && v.Text == h.Text && (v.Text != "" || v.Where == h.Where && v.Contact == h.Contact)
}

// pleadsAgain reports whether a call tells of the household's trouble from its pin, and brings no person, place or contact.
func (h *household) pleadsAgain(v *version) bool {
	sameTrouble := v.Kind == "" || v.Kind == h.Kind || h.AboutSenderOnly // or any, of those who called for themselves
	bringsNothing := v.AboutSenderOnly && v.Place == "" && v.Contact == ""
	sameHands := !fromForm(v) && !h.draft.passed
	return h.samePin(v) && sameTrouble && bringsNothing && sameHands
}

// rowOf returns the row that a message goes to, or nil. Unless it is plainly about that row, it is only shown there.
func (s *sorter) rowOf(v, corrected *version) (d *draft, plain bool) {
	switch {
	case v.Fixed:
		return s.fixedRow(v, corrected)
	case corrected != nil && v.follows(corrected):
		v.Crowd = v.Crowd && corrected.home.Crowd
		return corrected.home, true
	case v.Crowd:
		return s.crowdOf(v), true
	case v.early:
		return s.called[0], v.places && !v.aside && !s.called[0].household().differs(v)
	case v.Says != call.Danger:
		return rowOfWord(s.households(v), v, corrected)
	}
	sure := slices.DeleteFunc(s.households(v), func(h *household) bool { return !h.callsAgain(v) })
	if len(sure) == 1 || len(sure) > 1 && sure[0].repeats(v) {
		return sure[0].draft, true
	}
	return nil, false
}

// callsAgain reports whether a call of the same sender is surely this household's.
func (h *household) callsAgain(v *version) bool {
	return h.mayCallAgain(v) && (h.matches(v) || h.repeats(v) || h.pleadsAgain(v))
}

// mayCallAgain reports whether a call of the same sender gives no place or contact that sets it apart from this household.
func (h *household) mayCallAgain(v *version) bool {
	return !h.draft.shared() && !h.differs(v) && !h.placesAnother(v)
}

// fixedRow is rowOf for a message that has a fixed Pin.
func (s *sorter) fixedRow(v, corrected *version) (d *draft, plain bool) {
	switch d = s.byRow[v.Row]; {
	case v.Crowd:
		return s.crowdOf(v), true
	case d == nil && v.Says == call.Danger:
		return nil, false
	case d == nil:
		return s.begin(v, call.Filed), false
	case v.Says == call.Danger, corrected != nil && corrected.home == d:
		return d, true
	case v.Says == call.FollowUp:
		return d, !v.aside && !d.household().elsewhere(v)
	}
	return rowOfWord([]*household{d.household()}, v, nil)
}

// rowOfWord is rowOf for a later word, whose sender has called about some households.
func rowOfWord(known []*household, v, corrected *version) (d *draft, plain bool) {
	fitting := slices.DeleteFunc(slices.Clone(known), func(h *household) bool { return h.differs(v) })
	sure := slices.DeleteFunc(slices.Clone(fitting), func(h *household) bool { return !h.matches(v) })
	pinned := slices.DeleteFunc(slices.Clone(fitting), func(h *household) bool { return !h.samePin(v) })
	switch {
	case len(sure) > 0:
		h, plain := meant(sure, v)
		return h.draft, plain && !v.aside
	case len(pinned) > 0:
		return pinned[0].draft, len(pinned) == 1 && (len(known) == 1 || v.Says != call.FollowUp) && !mayBeAStrangers(pinned[0], v)
	case len(fitting) > 0:
		if h, plain := meant(known, v); plain && !mayBeAStrangers(known[0], v) {
			return h.draft, true
		}
		return fitting[0].draft, false
	case len(known) > 0:
		return known[0].draft, len(known) == 1 && hasLeft(known[0], v)
	case corrected != nil:
		return corrected.home, false
	}
	return nil, false
}

// mayBeAStrangers reports whether a later word with no sure sign of a household may come from someone else at the same device.
// An all-clear may if it brings a place or a contact that the call lacks, or comes from the form, which tablets share.
// Any other word may unless it is a bare place or contact that goes on from the household's own messages.
func mayBeAStrangers(h *household, v *version) bool {
	switch v.Says {
	case call.AllClear:
		brings := v.Contact != "" && !sameContact(h.Contact, v.Contact) || v.House != "" && v.House != h.House || v.Name != "" && v.Name != h.Name
		return brings || fromForm(v)
	case call.FollowUp:
		return !v.OnlyPlaceOrContact || v.aside || h.draft.passed
	}
	return false
}

func fromForm(v *version) bool { return strings.HasPrefix(v.Reporter, report.FormPrefix) }

// mayBeginAnother reports whether a later word that is not plainly a household's looks like the start of someone else's report.
func (h *household) mayBeginAnother(v *version) bool {
	return fromForm(v) || v.NewSubject || h.lacks(v) || h.differs(v) || v.Place != "" && v.Place != h.Place
}

// hasLeft reports whether an all-clear differs from a household only by its pin, as that of someone who was rescued does.
func hasLeft(h *household, v *version) bool {
	return v.Says == call.AllClear && !v.Indirect && v.Place == "" && !mayBeAStrangers(h, v)
}

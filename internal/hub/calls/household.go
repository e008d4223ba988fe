package calls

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

// household is what a scene shows: its first call, with the scene's place and contact.
type household struct {
	call.Call
	scene *scene
}

func (x index) household(sc *scene) *household {
	h := &household{x.message(sc, sc.First), sc}
	placed, named := x.message(sc, sc.Placed), x.message(sc, sc.Named)
	unit := cmp.Or(named.Unit, h.Unit)
	h.Where, h.Indirect = placed.Where, placed.Indirect
	h.Place, h.House, h.Name, h.Area, h.Unit, h.Contact = named.Place, named.House, named.Name, named.Area, unit, ""
	h.Detail = named.Detail
	if sc.Contact != 0 && !sc.shared() {
		h.Contact = x.message(sc, sc.Contact).Contact
	}
	return h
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
func (h *household) elsewhere(c *call.Call) bool {
	bothPositioned := positioned(&h.Call) && positioned(c)
	adds, errorM := c.Says == call.FollowUp && c.Corrects == 0, int64(h.PrecisionM)
	if adds && !h.Exact() && !h.Indirect {
		errorM *= roughFixSlack
	}
	switch {
	case bothPositioned && h.At.Distance(c.At) > call.SpotM+errorM+int64(c.PrecisionM), bothDiffer(h.Unit, c.Unit):
		return true
	case c.House != "":
		return bothDiffer(h.House, c.House) || bothDiffer(h.Area, c.Area)
	case h.House != "":
		landmark := adds && positioned(c) && !c.Indirect // "the blue house behind the church", with its own pin
		return c.Name != "" && !landmark || c.Indirect && !bothPositioned
	}
	return bothDiffer(h.Name, c.Name)
}

// differs reports whether a message gives another place or another contact.
func (h *household) differs(c *call.Call) bool {
	byAddress := c.House != "" && (h.House != "" || c.Corrects != 0) // elsewhere compares those
	otherStreet := c.Says == call.Danger && !byAddress && bothDiffer(placeWords(&h.Call), placeWords(c))
	otherContact := h.Contact != "" && c.Contact != "" && !sameContact(h.Contact, c.Contact)
	firstFlat := c.Says == call.Danger && c.Corrects == 0 && h.Unit == "" && c.Unit != ""
	otherDetail := c.Says != call.FollowUp && c.Corrects == 0 && c.House != "" && h.House != "" && c.Detail != h.Detail
	return h.elsewhere(c) || otherStreet || otherContact || firstFlat || otherDetail
}

// placeWords is where a call says that it is, even if that is no address or name.
func placeWords(c *call.Call) string { return cmp.Or(c.Place, c.Detail) }

// placesAnother reports whether a call gives the first place, while it or the household's is about a third person, who may be anywhere.
func (h *household) placesAnother(c *call.Call) bool {
	return placeWords(&h.Call) == "" && placeWords(c) != "" && (!h.Bare || !c.Bare)
}

// matches reports whether a message of the same sender has a sure sign of this household. A pin is none: all who use a shelter's tablet have the same.
func (h *household) matches(producer string, c *call.Call) bool {
	sameTown := producer == h.scene.Producer || positioned(&h.Call) && positioned(c) // elsewhere compares the positions
	// Words alone, such as "no phone" or "at the desk", can be any household's.
	ownContact := strings.ContainsAny(c.Contact, "0123456789@") && sameContact(h.Contact, c.Contact)
	return c.House != "" && c.House == h.House && sameTown || ownContact
}

func (h *household) samePin(c *call.Call) bool {
	return h.Sharp() && c.Sharp() && !h.Indirect && !c.Indirect && h.At.Distance(c.At) <= samePinM
}

// repeats reports whether a call says what the household's did, at the same cloudlet.
func (h *household) repeats(producer string, c *call.Call) bool {
	return producer == h.scene.Producer && c.Text == h.Text && (c.Text != "" || c.Where == h.Where && c.Contact == h.Contact)
}

// pleadsAgain reports whether a call tells of the household's trouble from its pin, and brings no person, place or contact.
func (h *household) pleadsAgain(c *call.Call) bool {
	sameTrouble := c.Kind == "" || c.Kind == h.Kind || h.Bare // or any, of those who called for themselves
	return h.samePin(c) && c.Bare && sameTrouble && c.Place == "" && c.Contact == "" && !fromForm(c) && !h.scene.Passed
}

// sceneOf returns the scene that a message goes to, or nil. Unless it is plainly about that scene, it is only shown there.
func (s sorter) sceneOf(producer string, c *call.Call, corrected *filed) (sc *scene, plain bool) {
	if corrected != nil && s.follows(c, corrected) {
		return corrected.scene, true
	}
	if c.Crowd {
		return cmp.Or(s.named(eventName(c.Event)), s.echoed(c)), true
	}
	known := s.households(c)
	if c.Says == call.Danger {
		sure := slices.DeleteFunc(known, func(h *household) bool {
			return h.differs(c) || h.scene.shared() || h.placesAnother(c) || !h.matches(producer, c) && !h.repeats(producer, c) && !h.pleadsAgain(c)
		})
		if len(sure) == 1 || len(sure) > 1 && sure[0].repeats(producer, c) {
			return sure[0].scene, true
		}
		return s.echoed(c), false
	}
	earlier := slices.DeleteFunc(slices.Clone(known), func(h *household) bool { return s.beganAfter(h.scene, producer, c) })
	if len(earlier) == 0 {
		earlier = known
	}
	sc, plain = sceneOfWord(earlier, producer, c, corrected)
	if plain && c.Says == call.AllClear { // a call that overtook it would have taken its mark off
		plain = !slices.ContainsFunc(known, func(h *household) bool { return !slices.Contains(earlier, h) && !s.household(sc).differs(&h.Call) })
	}
	return sc, plain
}

// sceneOfWord is sceneOf for a later word, whose sender has called about some households.
func sceneOfWord(known []*household, producer string, c *call.Call, corrected *filed) (sc *scene, plain bool) {
	fitting := slices.DeleteFunc(slices.Clone(known), func(h *household) bool { return h.differs(c) })
	sure := slices.DeleteFunc(slices.Clone(fitting), func(h *household) bool { return !h.matches(producer, c) })
	pinned := slices.DeleteFunc(slices.Clone(fitting), func(h *household) bool { return !h.samePin(c) })
	switch {
	case len(sure) > 0:
		return sure[0].scene, len(sure) == 1 && !c.Aside
	case len(pinned) > 0:
		return pinned[0].scene, len(pinned) == 1 && (len(known) == 1 || c.Says != call.FollowUp) && !mayBeAStrangers(pinned[0], c)
	case len(fitting) > 0:
		return fitting[0].scene, len(known) == 1 && !mayBeAStrangers(fitting[0], c)
	case len(known) > 0:
		return known[0].scene, len(known) == 1 && hasLeft(known[0], c)
	case corrected != nil:
		return corrected.scene, false
	}
	return nil, false
}

// echoName is 0 unless a call may be one of a crowd that has no event yet: it names a site, has its own good pin, and has nothing of a household's.
func echoName(c *call.Call) uint64 {
	if c.Text == "" || c.Name == "" || !c.Sharp() || c.Indirect || c.Ticked || c.Flood || c.Contact != "" || c.House != "" || c.Unit != "" {
		return 0
	}
	return hashOf("echo", c.Text)
}

// echoed returns the scene whose call a stranger repeats word for word on the same spot, unless that is closed or has become a household's.
func (x index) echoed(c *call.Call) *scene {
	sc := x.named(echoName(c))
	if sc == nil || sc.State == call.Closed || sc.Crowd && sc.Event != c.Event {
		return nil
	}
	h := x.household(sc)
	saidMore := !sc.shared() && (sc.Latest == 0 || x.message(sc, sc.Latest).Text != c.Text || h.Contact != "")
	if saidMore || h.Text != c.Text || !c.OnSpot(h.At) {
		return nil
	}
	return sc
}

// mayBeAStrangers reports whether a later word with no sure sign of a household may come from someone else at the same device.
// An all-clear may if it brings a place or a contact that the call lacks, or comes from the form, which tablets share.
// Any other word may unless it is a bare place or contact that goes on from the household's own messages.
func mayBeAStrangers(h *household, c *call.Call) bool {
	switch c.Says {
	case call.AllClear:
		brings := c.Contact != "" && !sameContact(h.Contact, c.Contact) || c.House != "" && c.House != h.House || c.Name != "" && c.Name != h.Name
		return brings || fromForm(c)
	case call.FollowUp:
		return !c.Bare || c.Aside || h.scene.Passed
	}
	return false
}

func fromForm(c *call.Call) bool { return strings.HasPrefix(c.Reporter, report.FormPrefix) }

// mayBeginAnother reports whether a later word that is not plainly a household's looks like the start of someone else's report.
func (h *household) mayBeginAnother(c *call.Call) bool {
	return fromForm(c) || c.Reports || h.lacks(c) || h.differs(c) || c.Place != "" && c.Place != h.Place
}

// hasLeft reports whether an all-clear differs from a household only by its pin, as that of someone who was rescued does.
func hasLeft(h *household, c *call.Call) bool {
	return c.Says == call.AllClear && !c.Indirect && c.Place == "" && !mayBeAStrangers(h, c)
}

// follows reports whether a correction belongs in the scene of the message that it corrects.
func (s sorter) follows(c *call.Call, corrected *filed) bool {
	sc := corrected.scene
	shapesScene := s.standsForCall(corrected) || slices.Contains([]int{sc.Placed, sc.Named, sc.Contact}, corrected.n)
	switch {
	case c.Says != call.Danger:
		return shapesScene || sc.Standing == 0
	case sc.shared() || c.Crowd:
		return sc.Crowd && c.Crowd && sc.Event == c.Event || !sc.shared() && sc.Standing == 0 && s.named(eventName(c.Event)) == nil && sc.Contact == 0
	}
	return sc.Standing == 0 || shapesScene && !s.household(sc).differs(c)
}

// forget takes a message's place and contact off a scene. That then has its other calls', and what other words had given again.
func (s sorter) forget(sc *scene, n int) {
	if sc.Placed != n && sc.Named != n && sc.Contact != n {
		return
	}
	var standing []int
	shown := s.household(sc)
	for other, c := range s.messagesBack(sc) {
		restates := c.Says == call.FollowUp && !c.Aside && !shown.lacks(c) && !shown.differs(c) && (c.Place == "" || c.Place == shown.Place)
		if (c.Says == call.Danger || restates) && s.stands(c) {
			standing = append(standing, other)
		}
	}
	s.fallBack(sc, n)
	for _, other := range slices.Backward(standing) {
		s.amend(sc, other, s.producerOf(sc, other), new(s.message(sc, other)), nil)
	}
}

// fallBack gives a scene its first call's place and contact, where it shows those of its nth message.
func (s sorter) fallBack(sc *scene, n int) {
	first := s.message(sc, sc.First)
	if sc.Placed == n {
		sc.Placed, sc.Shown, sc.Unplaced, sc.Listed = sc.First, first.At, first.PrecisionM == 0, first.Listed
	}
	if sc.Named == n {
		sc.Named = sc.First
	}
	if sc.Contact == n {
		sc.Contact = sc.First
	}
	if sc.Contact == sc.First && first.Contact == "" {
		sc.Contact = 0
	}
}

// amend takes from a scene's nth message what the scene lacks, and what the message corrects.
func (s sorter) amend(sc *scene, n int, producer string, c *call.Call, corrected *filed) {
	if c.Says == call.TakenBack && corrected != nil && (corrected.Says == call.FollowUp || corrected.Says == call.Danger && sc.Standing > 0) {
		s.forget(sc, corrected.n)
	}
	if c.Says != call.Danger && c.Says != call.FollowUp {
		return
	}
	h := s.household(sc)
	replaces := func(source int) bool { return corrected != nil && (corrected.n == source || sc.Standing == 0) }
	moved := h.elsewhere(c) && (replaces(sc.Placed) && replaces(sc.Named))
	if h.elsewhere(c) && corrected != nil && !replaces(sc.Placed) && !replaces(sc.Named) {
		return
	}
	atOtherSite := c.AtSite && producer != sc.Producer
	sharper := !h.Exact() && c.PrecisionM < h.PrecisionM
	better := c.PrecisionM > 0 && h.PrecisionM == 0 && !atOtherSite || positioned(c) && (!positioned(&h.Call) || sharper)
	// A position that the sender chose goes with the words that gave it. The device's own stays,
	// but a form knows none: its version without a position has lost the photo that gave one.
	lostPhoto := fromForm(c) && corrected != nil && corrected.n == sc.Placed && positioned(&h.Call)
	takenBack := (h.Indirect || lostPhoto) && c.Text != ""
	if moved || better || (positioned(c) || takenBack) && replaces(sc.Placed) {
		sc.Placed, sc.Shown, sc.Unplaced, sc.Listed = n, c.At, c.PrecisionM == 0, c.Listed
	}
	// A call that corrects another puts any place in that of its address, and deletes a contact if that is all it changes. What it only leaves out stays.
	supplants := func(source int) bool { return c.Says == call.Danger && corrected != nil && corrected.n == source }
	keepsAddress := h.House != "" && c.House == "" && !supplants(sc.Named)
	if moved || c.Place != "" && !keepsAddress && (h.Place == "" || h.House == "" && c.House != "" || replaces(sc.Named)) {
		sc.Named = n
	}
	if c.Contact != "" && (sc.Contact == 0 || replaces(sc.Contact)) {
		sc.Contact = n
	} else if supplants(sc.Contact) && c.Text == corrected.Text && c.Where == corrected.Where {
		sc.Contact = 0
	}
}

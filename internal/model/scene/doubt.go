package scene

import (
	"slices"

	"crest/internal/model/call"
)

// A word may give a place or a contact that no row can take, since it may be another household's. It stays
// in the history of its sender's row, and also heads a row without a call, so that lists, maps and feeds show it.

const (
	// A flood may have thousands of rows that follow one, and a decision closes them all.
	mostFollowers = 100
	mostMentions  = 8
)

// lacks reports whether a message has an address, a position or a contact that the household does not show.
func (h *household) lacks(v *version) bool {
	contact := v.Contact != "" && !sameContact(h.Contact, v.Contact)
	address := v.House != "" && v.House != h.House
	unplaced := h.House == "" && !positioned(&h.Call)
	building := v.Name != "" && v.Name != h.Name && unplaced
	return contact || address || building || h.lacksPosition(v)
}

// canBeFound reports whether a crew could go to a household by what its row shows.
func (h *household) canBeFound() bool { return canBeFound(&h.Call) }

func canBeFound(c *call.Call) bool { return c.House != "" || c.Exact() }

func (h *household) lacksPosition(v *version) bool {
	if !positioned(&v.Call) {
		return false
	}
	sharper := v.Exact() && !h.Exact()
	return !positioned(&h.Call) || sharper || h.At.Distance(v.At) > call.SpotM+int64(h.PrecisionM)+int64(v.PrecisionM)
}

// showInDoubt gives a word that has just been filed a row of its own, if its row does not show all that it gives.
func (s *sorter) showInDoubt(v *version, plain bool) {
	filedIn := v.home
	if h := filedIn.household(); v.Fixed || v.replaced || !h.lacks(v) || v.unrelated && h.canBeFound() {
		return
	}
	d := s.doubt
	switch {
	case !s.restates(v):
		d = s.begin(v, call.Apart)
		if known := s.households(v); !positioned(&v.Call) && !v.aside && onOneSpot(known, v) {
			d.placed, d.Near = known[0].draft.placed, true
		}
		d.Follows, d.followed, s.doubt = filedIn.Row, filedIn, d
	case d == filedIn:
		return
	case !d.Cleared:
		d.restated = true
		filedIn.noteFollower(d)
		return
	}
	filedIn.noteFollower(d)
	d.file(v, call.Apart, v.Says)
	d.Cleared = false
	if correctsCall := plain && !filedIn.shared(); !correctsCall {
		v.home, v.upholds = d, false // it never stood for a call there
	}
}

// alertOtherRows counts a message in each other row of its sender's that it may be about, so that none is decided on without it.
func (s *sorter) alertOtherRows(v *version) {
	tellsMore, namesItsPlace := v.Says == call.Danger || v.Says == call.FollowUp, v.House != "" || v.Name != ""
	if !tellsMore || namesItsPlace || v.previous != nil || v.Lone || v.Flood || v.early {
		return
	}
	for _, h := range s.households(v) {
		if d := h.draft; !d.shared() && !slices.Contains(v.shownIn, d) && !h.differs(v) {
			d.Elsewhere++
		}
	}
}

// restates reports whether the sender's newest row without a call shows all that a word gives, and was not closed.
func (s *sorter) restates(v *version) bool {
	if s.sender == 0 || s.doubt == nil || call.IsDoubt(s.doubt.head.Kind) && (v.Unfollowed || s.doubt.Follows == 0) {
		return false
	}
	return !s.doubt.household().lacks(v) && !s.doubt.closedBefore(v)
}

// rowWithoutCall returns the row for a word whose sender has no household.
func (s *sorter) rowWithoutCall(v *version) *draft {
	fits := func(h *household) bool {
		sameKind := !call.IsDoubt(h.Kind) || v.Kind == h.Kind || call.IsDoubt(v.Kind) && (isDoubtfulPlace(&v.Call) || isDoubtfulPlace(&h.Call) || v.Kind == call.DoubtfulKind && v.PleaChance == 0)
		return (!h.lacks(v) || h.isPlacedBy(v)) && !h.differs(v) && !h.isOtherThan(v) && sameKind
	}
	v.wasPossiblePlea = v.Unfollowed && v.PleaChance > 0 && !v.OnlyPlaceOrContact && v.Kind != call.UnreadKind
	if s.sender == 0 || s.doubt == nil || !fits(s.doubt.household()) {
		s.doubt = s.begin(v, call.Apart)
	}
	s.noteUnfollowed(v)
	return s.doubt
}

func isDoubtfulPlace(c *call.Call) bool { return c.Kind == call.DoubtfulKind && c.OnlyPlaceOrContact }

// isPlacedBy reports whether a bare word says where the sender of a row without a call is.
func (h *household) isPlacedBy(v *version) bool {
	sameHands := !fromForm(v) && (call.IsDoubt(h.Kind) || sameContact(h.Contact, v.Contact))
	changedSubject := slices.ContainsFunc(h.draft.messages, func(earlier *version) bool {
		return earlier.NewSubject && earlier.Language != call.Foreign && earlier.PleaChance == 0
	})
	return v.OnlyPlaceOrContact && sameHands && !changedSubject && h.House == "" && h.draft.Follows == 0
}

func (d *draft) noteFollower(follower *draft) {
	if !slices.Contains(d.Followers, follower.Row) {
		d.Followers = append(d.Followers[max(len(d.Followers)+1-mostFollowers, 0):], follower.Row)
	}
}

// onOneSpot reports whether a message has the same position whichever of its sender's households it is about.
func onOneSpot(known []*household, v *version) bool {
	return len(known) > 0 && !slices.ContainsFunc(known, func(h *household) bool {
		ownGoodPin := h.Sharp() && !h.Indirect && !h.draft.shared()
		return !ownGoodPin || h.elsewhere(v) || h.At.Distance(known[0].At) > call.SpotM
	})
}

// showReplacement adds a message to each row that has the word which it replaces, but for the one that it is to be filed in.
// It fills none of them, and leaves none marked.
func showReplacement(word, v *version, filedIn *draft) {
	as, says := call.Mentioned, call.FollowUp
	if v.Says == call.TakenBack {
		says = v.Says
	}
	for _, d := range word.shownIn[:min(len(word.shownIn), mostMentions)] {
		if d != filedIn {
			d.file(v, as, says)
			d.Cleared = false
			as++
		}
	}
}

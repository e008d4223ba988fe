package scene

import (
	"slices"

	"crest/internal/model/call"
)

// Up to format 8, a possible plea stood for no household, and its sender's first call took it in. The messages of those formats
// are Unfollowed, and keep the rows on which commanders have decided. With their sender's next message, those rows become households.

// isOtherThan reports whether an Unfollowed possible plea lacks a sure sign of a row without a call: the row's
// address or words, or a number from which neither has texted about a third person.
func (h *household) isOtherThan(v *version) bool {
	sameAddress := v.House != "" && v.House == h.House
	hasPlea := slices.ContainsFunc(h.draft.messages, (*version).mayHavePleaded)
	if !v.wasPossiblePlea || v.isCorrection() || sameAddress || v.Text == h.Text || !hasPlea && !fromForm(v) {
		return false
	}
	isOfAnother := func(m *version) bool { return m.Persons.Male || m.Persons.Female || len(m.Persons.Nouns) > 0 }
	return !isTexted(v) || isOfAnother(v) || slices.ContainsFunc(h.draft.messages, isOfAnother)
}

func (v *version) mayHavePleaded() bool { return v.wasPossiblePlea || v.Language == call.Foreign }

// noteUnfollowed follows rowWithoutCall, for a word that is to be filed in the newest row without a call.
func (s *sorter) noteUnfollowed(v *version) {
	d := s.doubt
	if !v.Unfollowed || !v.mayHavePleaded() {
		return
	}
	if isDoubtfulPlace(&d.head.Call) {
		d.head = v
	}
	if s.unfollowed = append(s.unfollowed, v); d.first != v || !v.wasPossiblePlea || s.sender == 0 {
		return
	}
	var recent []*household
	for _, earlier := range s.doubted {
		if isRecent(earlier.first.Received, v) {
			recent = append(recent, earlier.household())
		}
	}
	d.findKin(recent)
	s.doubted = slices.Insert(s.doubted[:min(len(s.doubted), Recent-1)], 0, d)
}

// followUnfollowed makes a household of each row that has Unfollowed possible pleas, and no call.
func (s *sorter) followUnfollowed() {
	if len(s.uncalled) > 0 && s.uncalled[0].Unfollowed {
		s.takeUncalled(len(s.uncalled))
	}
	for _, v := range s.unfollowed {
		d := v.home
		if d.Calls > 0 || d.Follows != 0 {
			continue
		}
		last := v
		for ; last.next != nil && last.next.home == d; last = last.next {
			last.ofCall, last.inDoubt = true, true
		}
		last.ofCall, last.inDoubt, v.possiblePlea = true, true, true
		d.addPossiblePlea(v)
		if last.upholds = v.weighs(); last.upholds {
			d.standing++
		}
		if s.doubt == d {
			s.doubt = nil
		}
		if s.lastCall == nil {
			s.noteCalled(d, v)
		} else if !slices.Contains(s.called, d) { // It is from long before the calls.
			s.called = append(s.called, d)
		}
	}
	s.unfollowed = nil
}

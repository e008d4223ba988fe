package scene

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

const (
	// Recent is how many of a sender's rows a message is compared with, beside that of its address.
	Recent = 8
	// clockSlack is how far the clocks of two cloudlets may differ.
	clockSlack = 5 * time.Second
)

// draft is a Part while its sender's messages are being sorted.
type draft struct {
	Part
	// messages has one for each of its Items.
	messages []*version
	// These become its Face. Only contact may be nil.
	first, head, placed, named, contact *version
	shown                               shown
	showing                             *household
	// kin are the other rows of its sender's that may be the same household's.
	kin []*draft
	// followed is the row that it Follows, or nil.
	followed *draft
	// standing counts its calls and possible pleas that have not been ended by a correction.
	standing        int
	hasPossiblePlea bool
	// takenUp is the earliest of its possible pleas'.
	takenUp uint64
	// wasOver means that it has got a word only as a last resort. That reopens it, but no new plea joins it.
	wasOver bool
	// passed means that its device may have passed to someone else since the last message that was surely this household's.
	passed bool
	// roamed means that its device has written at several cloudlets.
	roamed bool
	// restated means that a row without a call also stands for a word that it does not have, so it outlasts the withdrawal of its own.
	restated bool
}

// shared reports whether a row is more than one device's, and so has no one household's place and contact.
func (d *draft) shared() bool { return d.Crowd || d.first.Shared }

// sorter goes through one sender's messages in the order in which they were written.
type sorter struct {
	sender uint64
	past
	drafts []*draft
	// called has the rows that the sender has last called about, the newest first.
	called  []*draft
	byHouse map[string]*draft
	byRow   map[uint64]*draft
	// doubt is the newest row without a call, or nil.
	doubt *draft
	// doubted has the last of those that an Unfollowed possible plea has begun, the newest first. unfollowed are such pleas that stand for no household yet.
	doubted    []*draft
	unfollowed []*version
	// uncalled are the last words, while the sender has no household. They may lead up to a call.
	uncalled []*version
	// beforeCall are the messages since the last call that are in the rows of possible pleas.
	beforeCall []*version
	// dying counts the rows that began with someone who may be dying. The first few are no flood's, however much else their sender writes.
	dying int
}

// Sort returns the parts that one sender's messages make, in the order in which they began. The messages may be in any order,
// and have different keys. sender is one of each message's Callers, or 0 for messages that name no device.
func Sort(sender uint64, messages []*Message) (parts []Part) {
	if sender != 0 {
		return partsOf(sender, messages)
	}
	for _, reporter := range []string{"", report.Crowd} { // Nobody corrects a message under another name.
		theirs := slices.DeleteFunc(slices.Clone(messages), func(m *Message) bool { return m.Reporter != reporter })
		for _, versions := range families(theirs) { // each is its own sender
			parts = append(parts, partsOf(0, versions)...)
		}
	}
	return parts
}

func partsOf(sender uint64, messages []*Message) []Part {
	s := &sorter{sender: sender, byHouse: map[string]*draft{}, byRow: map[uint64]*draft{}}
	ordered := inOrder(withoutIdleCounts(sender, messages))
	for i, v := range ordered {
		if !v.Unfollowed {
			s.followUnfollowed()
		}
		s.hear(v)
		v.Crowd = v.Crowd && v.Says == call.Danger
		if s.isPossiblePlea(v) {
			v.becomePossiblePlea()
		}
		switch {
		case v.Says == call.Danger:
			s.takeCall(v)
		case s.mayLeadIn(v, ordered[i+1:]):
			s.uncalled = append(s.uncalled, v)
		case !s.isIdle(v, ordered[i+1:]):
			s.take(v)
		}
	}
	s.takeUncalled(len(s.uncalled))
	showToKin(ordered)
	parts, hasRealSender := make([]Part, len(s.drafts)), slices.ContainsFunc(ordered, func(v *version) bool { return v.isReal })
	for i, d := range s.drafts {
		parts[i] = d.finish()
		if hasRealSender {
			parts[i].RealOnlooker = d.onlyLooksOn()
			parts[i].Real = !parts[i].RealOnlooker
		}
	}
	if len(parts) > 1 {
		s.keepApart(parts)
	}
	return parts
}

// withoutIdleCounts leaves out each of another's messages that only counts a call of the sender's which has come by itself too.
func withoutIdleCounts(sender uint64, messages []*Message) []*Message {
	isOwn := func(m *Message) bool { return call.SenderKey(m.Reporter) == sender }
	isIdle := func(count *Message) bool {
		isCounted := func(m *Message) bool {
			return m.Says == call.Danger && slices.Contains(count.Named, m.Origin) && isOwn(m)
		}
		return len(count.Named) > 0 && !isOwn(count) && slices.ContainsFunc(messages, isCounted)
	}
	if !slices.ContainsFunc(messages, isIdle) {
		return messages
	}
	return slices.DeleteFunc(slices.Clone(messages), isIdle)
}

// takeUncalled takes so many of the oldest words that have led up to no call.
func (s *sorter) takeUncalled(count int) {
	for _, v := range s.uncalled[:count] {
		s.take(v)
	}
	s.uncalled = s.uncalled[count:]
}

// takeCall takes a call or a possible plea, and the words that lead up to it. Those of long before are no part of it.
func (s *sorter) takeCall(v *version) {
	for len(s.uncalled) > 0 && v.Received.Sub(s.uncalled[0].Received) > call.FollowFor+call.RetellAfter {
		s.takeUncalled(1)
	}
	if counted := len(v.Senders) > 0 && call.SenderKey(v.Reporter) != s.sender; counted {
		d := s.crowdOf(v)
		d.Cleared = false
		s.noteCalled(d, v)
		s.showBeforeCall(v, d)
	} else {
		s.take(v)
	}
	asked := v.firstDoubtful()
	for i, word := range s.uncalled {
		isJustBefore := i == len(s.uncalled)-1 && v.Received.Sub(word.Received) < call.LeadIn
		word.places = v.possiblePlea && isJustBefore && word.OnlyPlaceOrContact && word.Says == call.FollowUp && !fromForm(word)
		followsAsked := asked != nil && word.final != v.final && word.moment.Compare(asked.moment) > 0
		mayBeLater := word.Home() != v.Home() && (v.MayBeStale || v.Received.Sub(word.Received) < clockSlack)
		word.early = !mayBeLater && !followsAsked
		s.take(word)
	}
	s.uncalled = nil
}

// firstDoubtful returns the oldest possible plea that a call replaces, or nil. The call began there, so what its sender wrote since adds to it.
func (v *version) firstDoubtful() (first *version) {
	for old := v.previous; old != nil; old = old.previous {
		if old.PleaChance > 0 {
			first = old
		}
	}
	return first
}

// take files a message in one row, and shows it in any others that need it.
func (s *sorter) take(v *version) {
	corrected, replacesCall := v.replace()
	if v.Says != call.Danger {
		s.relate(v)
	}
	d, plain := s.rowOf(v, corrected)
	as, says := call.Filed, v.Says
	if v.possiblePlea {
		as = call.Apart
	}
	if says == call.FollowUp && v.Text != "" && (!plain || len(d.kin) > 0) {
		s.unmark(v, d)
	}
	needsCall := says == call.AllClear || says == call.TakenBack || v.Stray
	switch {
	case d == nil && says == call.Danger:
		s.unmark(v, nil)
		d, plain = s.begin(v, as), true
		d.findKin(s.households(v))
	case d == nil && needsCall && len(v.Marks) == 0: // one that a commander has seen stays, with the decision
		return
	case d == nil:
		as = call.Apart
		d, plain = s.rowWithoutCall(v), true
	case says == call.AllClear && (!plain || d.judgedInPart(v) || d.outlasts(v)):
		v.Says, plain = call.FollowUp, false
	}
	if corrected != nil && corrected.Says != call.Danger && !v.Fixed {
		showReplacement(corrected, v, d)
	}
	if corrected != nil {
		defer corrected.home.showStanding()
		if corrected.home != d {
			corrected, replacesCall = nil, false
		}
	}
	if isLastResort := corrected == nil && says != call.Danger && !v.Unfollowed && !v.early && d.longOver(v); isLastResort {
		d.wasOver = true
	}
	d.file(v, as, v.Says)
	v.home = d
	if d.isOnlyPossible() && !v.isCall() || v.possiblePlea && v == d.first {
		v.showToEarlier(s.currentHouseholds(v))
	}
	d.hear(v, corrected, plain)
	isDenied := v.DeniesDanger && v.inDoubt
	if v.upholds = says == call.Danger || replacesCall && says == call.FollowUp && !isDenied; v.upholds {
		d.standing++
	}
	if says == call.Danger {
		d.addCall(v, corrected)
		s.noteCalled(d, v)
	} else if says == call.FollowUp && as == call.Filed {
		s.showInDoubt(v, plain)
	}
	s.alertOtherRows(v)
	if d.isOnlyPossible() {
		s.beforeCall = append(s.beforeCall, v)
	} else if v.isCall() {
		s.showBeforeCall(v, d)
	}
}

// replace ends the version before v. It returns that if any row has it, and reports whether it stood for a call.
func (v *version) replace() (corrected *version, wasCall bool) {
	old := v.previous
	if v.ofCall, v.inDoubt = v.Says == call.Danger, v.possiblePlea; old == nil {
		return nil, false
	}
	v.ofCall, v.inDoubt = v.ofCall || old.ofCall, v.inDoubt || old.inDoubt && !v.isCall()
	if old.replaced, old.next = true, v; old.home == nil {
		return nil, false
	}
	old.home.standing -= oneIf(old.upholds)
	return old, old.upholds
}

// begin makes the part that a message heads.
func (s *sorter) begin(v *version, as call.Role) *draft {
	d := &draft{first: v, head: v, placed: v, named: v, takenUp: never}
	d.Row, d.Flood = cmp.Or(v.Row, RowOf(call.Ref{Key: v.Key, As: as})), v.Flood
	if v.Plight.Signs&plight.Dying != 0 {
		s.dying++
		d.Flood = d.Flood && s.dying > Recent
	}
	if v.Crowd {
		d.Row, d.Crowd, d.Event = v.crowdRow(), true, v.Event
	}
	if v.Contact != "" {
		d.contact = v
	}
	s.drafts, s.byRow[d.Row] = append(s.drafts, d), d
	return d
}

func (v *version) crowdRow() uint64 { return cmp.Or(v.Row, RowOfEvent(v.Event)) }

// crowdOf returns the sender's part of the crowd that a call is one of.
func (s *sorter) crowdOf(v *version) *draft {
	d := s.byRow[v.crowdRow()]
	if d == nil {
		return s.begin(v, call.Filed)
	}
	d.Crowd, d.Event = true, v.Event
	return d
}

// file adds a message to a row's history.
func (d *draft) file(v *version, as call.Role, says call.Word) {
	d.fileAt(len(d.Items), v, as, says)
}

func (d *draft) fileAt(i int, v *version, as call.Role, says call.Word) {
	it := Item{Ref: call.Ref{Key: v.Key, As: as}, Moment: v.moment, Says: says, AtSite: v.AtSite}
	if v.possiblePlea {
		it.Says = call.FollowUp
	}
	if v.standsForCrowd() {
		it.Words = nameOf(0, "said", v.Text)
	}
	d.Items, d.messages = slices.Insert(d.Items, i, it), slices.Insert(d.messages, i, v)
	v.shownIn, v.roles = append(v.shownIn, d), append(v.roles, as)
}

// hear takes in what a message says of the row that it is filed in. corrected is nil unless that is its row too.
func (d *draft) hear(v, corrected *version, plain bool) {
	if v.early && !plain {
		return
	}
	d.roamed = d.roamed || v.Home() != d.first.Home() && !d.shared()
	if surelyItsOwn := v.Says == call.Danger || plain && v.Says != call.TakenBack; surelyItsOwn {
		d.passed = false
	} else if !plain && d.household().mayBeginAnother(v) {
		d.passed = true
	}
	if plain && !d.shared() && v != d.first {
		d.amend(v, v.placeCorrected(corrected))
	}
	over := plain && d.saysOver(v, corrected)
	positionAlone := v.Says == call.FollowUp && v.Text == ""
	// No time tells whether such good news came before or after the words at another cloudlet. Then the danger stands.
	unordered := over && v.MayBeStale && d.roamed
	if !positionAlone && !unordered {
		d.Cleared = over
	}
}

// placeCorrected returns nil for an answer that only repeats the place of its possible plea, so that the row keeps what later words gave it.
func (v *version) placeCorrected(corrected *version) *version {
	if corrected != nil && corrected.inDoubt && v.Says != call.TakenBack && v.Where == corrected.Where && v.Contact == corrected.Contact {
		return nil
	}
	return corrected
}

// judgedInPart reports whether the cloudlet that took a message for an all-clear lacks some of what its device has said in a row.
func (d *draft) judgedInPart(v *version) bool {
	return v.Corrects == 0 && !d.shared() && (d.roamed || v.Home() != d.first.Home())
}

// outlasts reports whether a row has a standing call that an all-clear does not end. Its cloudlet
// may have lacked that call, or have taken it for another household's.
func (d *draft) outlasts(allClear *version) bool {
	return len(allClear.Ends) > 0 && slices.ContainsFunc(d.messages, func(v *version) bool {
		if v.home != d || !v.upholds || v.replaced || v.inDoubt {
			return false
		}
		for ; v.Says != call.Danger; v = v.previous {
			if v.NewSubject { // The call has been corrected to another trouble.
				return true
			}
		}
		return !slices.Contains(allClear.Ends, v.Key)
	})
}

// saysOver reports whether a message that is plainly about a row says that its sender's danger there is over.
func (d *draft) saysOver(v, corrected *version) bool {
	if ofACall := corrected != nil && (corrected.ofCall || d.Calls == 0 && !d.hasPossiblePlea); !ofACall {
		return v.Says == call.AllClear
	}
	if v.Says == call.Danger || v.Says == call.FollowUp || d.Calls == 0 && d.restated {
		return false
	}
	return d.shared() || d.standing == 0
}

func (d *draft) addCall(v, corrected *version) {
	if corrected == d.head || d.standing == 1 && !d.shared() || d.isOnlyPossible() && v.isCall() {
		d.head = v
	}
	d.Flood = d.Flood && v.Flood
	if v.possiblePlea {
		d.addPossiblePlea(v)
		return
	}
	d.Calls = max(d.Calls+v.newCalls(), 1)
	d.Others += v.Others
	d.Witnesses = append(d.Witnesses, witnessesOf(v)...)
	if v.standsForCrowd() {
		d.Others -= min(len(v.Senders), v.Others) // each of those has a part of their own
	}
	if !d.Crowd {
		d.Event = cmp.Or(v.Event, d.Event)
	}
}

// noteCalled makes a row the newest that its sender has called about.
func (s *sorter) noteCalled(d *draft, v *version) {
	s.noteCall(v)
	d.wasOver = false
	if v.House != "" {
		s.byHouse[v.House] = d
	}
	others := slices.DeleteFunc(s.called, func(other *draft) bool { return other == d })
	s.called = slices.Insert(others[:min(len(others), Recent-1)], 0, d)
}

// unmark takes the all-clear off each row that a message may be about, beside the one that it is filed in.
func (s *sorter) unmark(v *version, filedIn *draft) {
	for _, h := range s.households(v) {
		if d := h.draft; d.Cleared && d != filedIn && !d.shared() {
			d.Cleared = d.standing == 0 || h.differs(v)
		}
	}
}

// showStanding heads a row with its oldest call that still stands, if its head no longer does.
func (d *draft) showStanding() {
	if d.standing == 0 || d.head.stands() {
		return
	}
	if i := slices.IndexFunc(d.messages, func(v *version) bool { return v.Says == call.Danger && v.home == d && v.stands() }); i >= 0 {
		d.head = d.messages[i]
	}
}

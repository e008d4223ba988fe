package scene

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"crest/internal/model/call"
	"crest/internal/model/family"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// Moment is a message's place in time. N orders a sender's messages of one Unix millisecond.
type Moment struct{ Milli, N uint64 }

// Compare puts the earlier moment first.
func (m Moment) Compare(other Moment) int {
	return cmp.Or(cmp.Compare(m.Milli, other.Milli), cmp.Compare(m.N, other.N))
}

// version is a message while its sender's are being sorted.
type version struct {
	Message
	relation
	moment Moment
	// final is the version that stands for its family in the end, and previous the one that it replaces, or nil.
	final, previous *version
	// replaced is set once the sorting has passed a later version, which is next.
	replaced bool
	next     *version
	// ofCall means that it is sorted as a call, or has replaced such a message in any number of steps. inDoubt means that those are only possible pleas.
	ofCall, inDoubt bool
	// upholds means that it is sorted as a call, or has replaced such a message without ending it.
	upholds bool
	// possiblePlea means that it is no call, and stands for a household. wasPossiblePlea is for an Unfollowed one in a row without a call.
	possiblePlea, wasPossiblePlea bool
	// places means that it is a bare place or contact, just before a possible plea.
	places bool
	// isReal is its sign NoDrill, which is taken off its Plight, so that a drill's rows are those of the next operation.
	isReal bool
	// early means that it was written before its sender's call.
	early bool
	// countedBy are its sender's later repeats of it that travelled with it as a count.
	countedBy []*version
	// countedThrough, unless 0, is the counter up to which its own cloudlet has counted such repeats.
	countedThrough uint64
	// home is where its correction belongs. shownIn has every row that has it, and roles its role in each.
	home    *draft
	shownIn []*draft
	roles   []call.Role
	// alsoIn are rows that are to show it, kin or not.
	alsoIn []*draft
}

func (v *version) isPlea() bool { return v.Says == call.Danger || v.wasPossiblePlea }

func (v *version) isCall() bool { return v.Says == call.Danger && !v.possiblePlea }

func (v *version) stands() bool { return !v.replaced && v.Says != call.TakenBack }

// weighs reports whether a message stands, or has only been corrected by words that leave its danger.
// The form sends the whole report again, so what a plea from there leaves out has been deleted. A no ends a possible plea, and never a call.
func (v *version) weighs() bool {
	for later := v.next; later != nil; later = later.next {
		rewritten := later.namedDangers() != 0 && fromForm(later)
		answered := later.DeniesDanger && (!v.ofCall || v.inDoubt)
		if ended := later.Says != call.FollowUp && later.Says != call.Danger; ended || rewritten || answered {
			return false
		}
	}
	return true
}

// corrected reports whether any later version of a message names another danger, counts the people, and gives a depth of water.
// What a correction only leaves out, or what is only guessed from it, replaces nothing.
func (v *version) corrected() (signs, people, water bool) {
	for later := v.next; later != nil; later = later.next {
		named := later.namedDangers()
		signs = signs || named != 0 && named&v.Plight.Signs == 0
		people = people || later.Plight.People > 0 && !later.Uncounted
		water = water || later.Plight.WaterCm > 0
	}
	return signs, people, water
}

// namedDangers are the signs of a call that its own words give, and that say what threatens, not whom.
func (v *version) namedDangers() plight.Signs {
	if v.Says != call.Danger || v.Vague {
		return 0
	}
	return v.Plight.Signs &^ plight.Frail
}

// inOrder returns one sender's messages in the order in which they were written, as far as that can be told.
func inOrder(messages []*Message) []*version {
	versions := make([]*version, len(messages))
	for i, m := range messages {
		versions[i] = &version{Message: *m, moment: Moment{Milli: max(milliOf(m.Received), m.NotBefore)}, isReal: m.Plight.Signs&plight.NoDrill != 0}
		versions[i].Plight.Signs &^= plight.NoDrill
	}
	findTargets(versions)
	findCounts(versions)
	findCarriedRepeats(versions)
	byTime(versions)
	ordered := targetsFirst(versions)
	newest := map[*version]*version{}
	for i, v := range ordered {
		if i > 0 && ordered[i-1].moment.Milli == v.moment.Milli {
			v.moment.N = ordered[i-1].moment.N + 1
		}
		v.previous, newest[v.final] = newest[v.final], v
	}
	return ordered
}

// findCounts notes the repeats that have come both as a count and by themselves, as after a carry or a restart.
func findCounts(versions []*version) {
	counts := map[report.OriginID][]*version{}
	for _, v := range versions {
		for _, origin := range v.Named {
			if !v.Crowd {
				counts[origin] = append(counts[origin], v)
			}
		}
	}
	for _, v := range versions {
		v.countedBy = counts[v.Origin]
	}
}

// findTargets completes each correction whose cloudlet lacked the report that it names. Two desks
// may use one reporter and count from 1, so an ID that several messages bear names none of them.
func findTargets(versions []*version) {
	var bearers map[call.ShortID][]uint64
	for _, v := range versions {
		if v.Corrects != 0 || v.CorrectsID == 0 || v.Sender() == "" {
			continue
		}
		if bearers == nil {
			bearers = bearersOf(v.Reporter, versions)
		}
		if keys := bearers[v.CorrectsID]; len(keys) == 1 {
			v.Corrects = keys[0]
		}
	}
}

func bearersOf(reporter string, versions []*version) map[call.ShortID][]uint64 {
	bearers := map[call.ShortID][]uint64{}
	for _, v := range versions {
		if v.Reporter == reporter {
			bearers[v.ID] = append(bearers[v.ID], v.Key)
		}
	}
	return bearers
}

// byTime sorts messages by when they came. A time is only an upper bound, so it also bounds those that one boot saved before.
func byTime(versions []*version) {
	slices.SortFunc(versions, func(a, b *version) int {
		return cmp.Or(a.Origin.Compare(b.Origin), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Key, b.Key))
	})
	bounds := map[report.OriginID]uint64{}
	for _, v := range slices.Backward(versions) {
		boot := report.OriginID{Producer: v.Origin.Producer, Boot: v.Origin.Boot}
		if bound, known := bounds[boot]; known && !v.Origin.IsZero() {
			v.moment.Milli = min(v.moment.Milli, bound)
		}
		bounds[boot] = v.moment.Milli
	}
	byMoment := func(a, b *version) int { return a.moment.Compare(b.moment) }
	if slices.SortStableFunc(versions, byMoment); backdateNotes(versions) {
		slices.SortStableFunc(versions, byMoment)
	}
}

// backdateNotes gives the moment of its target to each import that only adds the staff's remarks to that, and reports whether there is any.
// Its sender has said nothing new, so what they have written since stays their last word.
func backdateNotes(versions []*version) (found bool) {
	typed := func(v *version) string {
		words, _, _ := strings.Cut(v.Text, report.RemarksFollow)
		return words
	}
	for i, v := range versions {
		if !v.HarmlessRemarks {
			continue
		}
		isRestated := func(old *version) bool {
			return old.Key == v.Corrects && typed(old) == typed(v) && old.Where == v.Where && old.Contact == v.Contact && old.Plight == v.Plight && old.Ticked == v.Ticked
		}
		if j := slices.IndexFunc(versions[:i], isRestated); j >= 0 {
			v.moment, found = versions[j].moment, true
		}
	}
	return found
}

// targetsFirst moves a message that its correction overtook to just before that, and finds the version that stands for each family.
func targetsFirst(versions []*version) (ordered []*version) {
	if !slices.ContainsFunc(versions, func(v *version) bool { return v.Corrects != 0 }) {
		for _, v := range versions {
			v.final = v
		}
		return versions
	}
	byKey, members := map[uint64]*version{}, map[*version][]*version{}
	for i, standing := range standingOf(len(versions), func(i int) *Message { return &versions[i].Message }) {
		v := versions[i]
		v.final = versions[standing]
		byKey[v.Key], members[v.final] = v, append(members[v.final], v)
	}
	placed := map[*version]bool{}
	var place func(v *version, at Moment)
	place = func(v *version, at Moment) {
		if v == nil || placed[v] {
			return
		}
		placed[v] = true
		if v.Corrects != 0 {
			place(byKey[v.Corrects], at)
		}
		for _, member := range members[v] {
			place(member, at)
		}
		v.moment, ordered = at, append(ordered, v)
	}
	for _, v := range versions {
		place(v, v.moment)
	}
	return ordered
}

// families parts some messages into those that are versions of one report.
func families(messages []*Message) [][]*Message {
	members := make([][]*Message, len(messages))
	for i, standing := range standingOf(len(messages), func(i int) *Message { return messages[i] }) {
		members[standing] = append(members[standing], messages[i])
	}
	return slices.DeleteFunc(members, func(family []*Message) bool { return family == nil })
}

// standingOf is family.Standing for messages that are sorted by time. Their places give the order, and their keys serve as IDs.
func standingOf(count int, message func(int) *Message) []int {
	idOf := func(key uint64) string {
		if key == 0 {
			return ""
		}
		return strconv.FormatUint(key, 36)
	}
	all := make([]family.Version, count)
	for i := range all {
		v := message(i)
		all[i] = family.Version{Origin: report.Origin{ID: report.OriginID{Counter: uint64(i + 1)}}, ID: idOf(v.Key), CorrectsID: idOf(v.Corrects)}
	}
	return family.Standing(all)
}

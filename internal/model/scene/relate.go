package scene

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"crest/internal/model/call"
)

// A message brings only facts about its own report. This file works out how it bears on its sender's earlier ones,
// from all that the node has, at whichever cloudlets they were written.

// mostPleas is how many of a sender's last calls a later message is compared with.
const mostPleas = 64

// relation is how a message bears on its sender's calls.
type relation struct {
	// aside means that its place and contact may be someone else's: "a tree is down at 14 Elm Street".
	aside bool
	// unrelated means that it tells of other trouble than the calls, and has no address, no contact and no word of its sender.
	unrelated bool
	// ofSender means that its place may be its sender's, and ofOther that it may be a third person's.
	ofSender, ofOther bool
	// overtaken means that it is good news that was sent before a call which came sooner.
	overtaken bool
}

// past sums up what a sender has written so far.
type past struct {
	// pleas are the last calls and possible pleas, the oldest first. lastCall is nil while there are only the latter.
	pleas    []*version
	lastCall *version
	// hazards are those of all the calls, and hasKind means that any is of a known kind.
	hazards uint64
	hasKind bool
	// homes are the cloudlets at which they were written.
	homes []string
	// firstCall is when the first came. firstWritten and lastWritten go by the times that the calls give.
	firstCall, firstWritten, lastWritten time.Time
	// foreign is when the last message came that the reader could not read, and texted the latest time that a text message gives.
	foreign, texted time.Time
	// wroteSince means that the last message was no call, leaving out good news about the calls.
	wroteSince bool
}

// written is the time that a message gives, or else that of its arrival.
func (v *version) written() time.Time { return cmp.Or(v.Written, v.Received) }

func (v *version) isCorrection() bool { return v.Corrects != 0 || v.CorrectsID != 0 }

// correctedCall returns the newest call that a message replaces, in any number of steps, or nil.
func (v *version) correctedCall() *version {
	for old := v.previous; old != nil; old = old.previous {
		if old.Says == call.Danger {
			return old
		}
	}
	return nil
}

// hear settles what a message says, and adds it to the past. Each goes through it in the order in which they were written.
func (p *past) hear(v *version) {
	readAsCall := v.Says == call.Danger
	switch {
	case readAsCall && p.onlyAddsTo(v):
		v.Says, v.Kind = call.FollowUp, ""
	case v.Says == call.AllClear && len(v.Ends) > 0 && !p.isEndedBy(v):
		v.Says = call.FollowUp
	}
	if v.isCorrection() && !v.retells() {
		v.Vague, v.Uncounted = true, !v.PeopleInField
	}
	if v.Relief == call.NoRelief || v.isCorrection() && v.correctedCall() == nil {
		p.wroteSince = !readAsCall
	}
	if v.Language == call.Foreign {
		p.foreign = v.Received
	}
	if isTexted(v) && v.Written.After(p.texted) {
		p.texted = v.Written
	}
}

// noteCall follows hear, for a call or a possible plea.
func (p *past) noteCall(v *version) {
	if len(p.pleas) == 0 {
		p.firstWritten = v.written()
	}
	if p.lastCall == nil {
		p.firstCall = v.Received
	}
	if v.isCall() {
		p.lastCall, p.hasKind = v, p.hasKind || v.Kind != ""
	}
	p.pleas = append(p.pleas[max(len(p.pleas)+1-mostPleas, 0):], v)
	p.hazards |= v.Hazards
	p.firstWritten = slices.MinFunc([]time.Time{p.firstWritten, v.written(), cmp.Or(v.firstDoubtful(), v).written()}, time.Time.Compare)
	p.lastWritten = slices.MaxFunc([]time.Time{p.lastWritten, v.written()}, time.Time.Compare)
	if !slices.Contains(p.homes, v.Home()) {
		p.homes = append(p.homes, v.Home())
	}
}

func isRecent(earlier time.Time, v *version) bool { return v.Received.Sub(earlier) < call.FollowFor }

func (p *past) hasCalledLately(v *version) bool {
	return p.lastCall != nil && isRecent(p.lastCall.Received, v)
}

// onlyAddsTo reports whether a plea such as "please call us" goes on from a call. On a form, which tablets share, it may be the next household's.
func (p *past) onlyAddsTo(v *version) bool {
	return v.OnlyPlaceOrContact && !v.Ticked && !v.isCorrection() && !fromForm(v) && p.hasCalledLately(v)
}

// isLate reports whether a message comes long after its sender's last call, and surely is no plea.
func (p *past) isLate(v *version) bool {
	return v.Language == call.Familiar && v.PleaChance == 0 && !p.hasCalledLately(v) && !isRecent(p.foreign, v)
}

// isEndedBy reports whether an all-clear surely comes after all that its sender has said, and ends every recent call that it may be about.
func (p *past) isEndedBy(v *version) bool {
	mayBeEarlier := v.Relayed && v.written().Before(p.lastWritten) || !v.Written.IsZero() && v.Written.Unix() <= p.texted.Unix()
	if isTexted(v) && !v.Written.IsZero() {
		mayBeEarlier = mayBeEarlier || !v.Written.After(p.lastWritten)
	}
	if mayHavePleaded := !p.foreign.IsZero() && !p.foreign.Before(p.firstCall.Add(-call.LeadIn)); mayBeEarlier || mayHavePleaded {
		return false
	}
	if v.Relief == call.Retraction && (p.wroteSince || p.hasSeveralPleas(v)) {
		return false // "Sorry, my mistake" may be of the last message alone.
	}
	return !slices.ContainsFunc(p.pleas, func(plea *version) bool {
		elsewhere := bothDiffer(plea.Place, v.Place) && (plea.House == "" || plea.House != v.House)
		return plea.isCall() && plea.Reporter == v.Reporter && isRecent(plea.Received, v) && plea.weighs() && !elsewhere && !slices.Contains(v.Ends, plea.Key)
	})
}

// hasSeveralPleas reports whether a retraction could be of calls with different words: the recent ones, or else any.
func (p *past) hasSeveralPleas(v *version) bool {
	lately := p.hasCalledLately(v)
	return slices.ContainsFunc(p.pleas, func(plea *version) bool {
		return plea.isCall() && (!lately || isRecent(plea.Received, v)) && plea.Text != p.lastCall.Text
	})
}

// relate notes how a message that is no call bears on the calls so far.
func (p *past) relate(v *version) {
	isVisiting := len(p.pleas) > 0 && !slices.Contains(p.homes, v.Home())
	v.AtSite = v.AtSite || isVisiting && v.Here // "here" is only where its sender is now
	mayPredate := v.Relayed && isVisiting
	if corrected := v.correctedCall(); corrected != nil {
		v.OnlyPlaceOrContact, v.NewSubject = false, v.Hazards&^corrected.Hazards != 0
	} else {
		v.aside = v.Says == call.FollowUp && v.Hazards&^p.hazards != 0 && v.Place != ""
		v.unrelated = v.Hazards != 0 && p.hasKind && v.Hazards&p.hazards == 0 && !v.MentionsSender && v.House == ""
		if v.Relayed && !v.early {
			mayPredate = mayPredate || v.written().Before(p.firstWritten)
			v.overtaken = v.Relief != call.NoRelief && v.written().Before(p.lastWritten.Truncate(time.Second))
		}
	}
	if v.Says == call.FollowUp {
		p.findWhosePlace(v)
	}
	if mayPredate { // It has the time of its import.
		v.MayBeStale, v.aside = true, true
	}
}

// findWhosePlace notes whom a later message may put at its place. Only a third person for whom its sender has called is surely there.
func (p *past) findWhosePlace(v *version) {
	var isMentioned, isCalledFor bool
	for _, plea := range p.pleas {
		if v.Persons.AreAmong(&plea.Persons) {
			isMentioned, isCalledFor = isMentioned || plea.Persons.Any || !plea.AboutSenderOnly, isCalledFor || !plea.AboutSenderOnly
		}
	}
	v.ofOther = v.Whose == call.Anothers || v.Whose == call.Eithers
	v.ofSender = v.Whose == call.Senders || v.Whose == call.Eithers || v.Whose == call.Anothers && !isCalledFor
	v.aside = v.aside || v.PlacesNobody || v.LeadsFromOther && !isMentioned
}

// takingBack are the words by which a sender says that they had told of too much.
var takingBack = strings.Fields("actually correction instead meant mistake sorry wrong corrección corrijo equivoqué error perdón perdon")

// retells reports whether a correction tells its call anew, as "Sorry, 4 are trapped" does and "One of us is diabetic" does not.
func (v *version) retells() bool {
	var earlier []string
	if corrected := v.correctedCall(); corrected != nil {
		earlier = call.WordsOf(strings.ToLower(corrected.Text))
	}
	words, kept := call.WordsOf(strings.ToLower(v.Text)), 0
	for _, word := range words {
		if slices.Contains(takingBack, word) {
			return true
		}
		kept += oneIf(slices.Contains(earlier, word))
	}
	return fromForm(v) || 2*kept > len(words)
}

package tally

import (
	"cmp"
	"iter"
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
)

// ballot is what a count needs of a vote of the window, under a scheme.
type ballot struct {
	seq, reporter uint64
	saved         firstSave
	// corrects is as in Vote.
	corrects uint64
	// leansOn is the message that a dispute corrects, if it takes its meaning from that. It ends nothing that
	// is newer than that, or it would end it only until that message left the window.
	leansOn *ballot
	// trouble is what it is about, and over what a dispute says is over.
	trouble feature.Trouble
	over    *feature.Ending
	// lasting, unless it is nil, is the vote. Its trouble then has only its Kind, until a dispute needs more.
	lasting *Vote
	// keys are its guards, if it is unmatched and they were asked for.
	keys []guard.Key
	// forward is zero unless the vote passes on a report of trouble.
	forward forward
	// value is the vote's own. worth is what it adds to a score, which a later forward of its text may raise.
	value, worth uint32
	// event is the one that the vote speaks of, or -1.
	event  int32
	stance feature.Stance
	// named is true if it has a phrase, and unmatched if it counts under guards.
	named, unmatched bool
	// corrected is true if a correction took its place, and repeated if another forward counts for it.
	corrected, repeated bool
	// outside is true of a report of trouble that the scheme's filter leaves out.
	outside bool
	// closed and closing are as in catalog.Placing.
	closed  bool
	closing uint64
	// earlier is true if its sender had reported its event before that was closed. spent is true of
	// a report that adds nothing because the window still has its sender's closed one.
	earlier, spent bool
	// tellsOfClosed is true of one ballot for each person whom Sum.Closed counts.
	tellsOfClosed bool
	role          role

	roaming Roaming
	// keptOut is true if a closing keeps its event out.
	keptOut bool
	// repeater is true of a scoring ballot whose sender counts in Sum.Repeaters, and moved of one ballot for each person in Sum.Moved.
	repeater, moved bool
}

// counts reports whether b is a report of trouble that belongs in the totals.
func (b *ballot) counts() bool {
	return b.stance == feature.Happening && !b.corrected && !b.repeated && !b.outside
}

// role is what a ballot does for its event. One that was withdrawn or replaced, or says nothing, has none.
type role uint8

const (
	// scoring is the one that is worth most of a reporter's reports of trouble on the event that they have not ended.
	scoring role = iota + 1
	// backing is any other of those.
	backing
	// disputing is the newest statement that denies the event or ends it, of a reporter who has no vote there.
	disputing
)

// judge gives ballots their roles, one reporter after another.
type judge struct {
	window *Window
	scheme *Scheme
	*docket
	// disputes are those of the current reporter that are newer than the ballot in hand.
	disputes []dispute
	// spent holds the closings that closed a report of this turn's reporter, who has no further say under them.
	spent []uint64
	// successors gives, by the first seq of each family, its oldest correction of those that were in hand.
	successors map[uint64]successor
}

// docket has a verdict for each event. A verdict holds for one turn, so a docket serves the next judge as it is,
// and a poll of one vote costs nothing for a region's thousands of other events.
type docket struct {
	// verdicts is indexed like the events. turn counts the reporters.
	verdicts []verdict
	turn     uint64
}

func (d *docket) makeRoom(events int) {
	if len(d.verdicts) < events {
		d.verdicts = make([]verdict, events+events/8)
	}
}

// successor is the correction that took a vote's place. isElsewhere means that it is only the note of one at another cloudlet.
type successor struct {
	seq         uint64
	isElsewhere bool
}

// verdict holds the last turn in which each thing was true of an event.
type verdict struct {
	// scored: the reporter has a scoring ballot. stands: they have any report of trouble that they have not ended.
	// ruled: they count in Sum.Closed. disputed: they have a disputing one.
	// roams: they have a report of it that corrects one elsewhere, or was corrected elsewhere. moved: they count in Sum.Moved.
	scored, stands, ruled, disputed, roams, moved uint64
	// best is the index of the scoring ballot.
	best int
}

type dispute struct {
	*ballot
	// heard is true if it ends the event's own trouble, or one of its sender's there.
	heard bool
}

// decide takes one reporter's ballots, newest first.
func (j *judge) decide(ballots []ballot) {
	j.turn++
	defer j.chooseScoring(ballots)
	if slices.ContainsFunc(ballots, func(b ballot) bool { return b.stance == feature.Disputing }) {
		for i := range ballots {
			if b := &ballots[i]; b.lasting != nil {
				b.trouble = b.lasting.Trouble()
			}
		}
		if !slices.IsSortedFunc(ballots, lastSaidFirst) {
			slices.SortFunc(ballots, lastSaidFirst)
			defer slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Compare(b.seq, a.seq) })
		}
	}
	j.follow(ballots)
	j.disputes = j.disputes[:0]
	for i := range ballots {
		b := &ballots[i]
		replacedBy := j.successorOf(b)
		if b.event < 0 {
			continue
		}
		v := &j.verdicts[b.event]
		if repeats := b.earlier && !b.closed && b.stance == feature.Happening; repeats && v.ruled != j.turn {
			b.tellsOfClosed, v.ruled = true, j.turn
		}
		if b.keptOut && b.stance == feature.Happening {
			j.noteRoaming(b, replacedBy)
		}
		switch {
		case b.corrected:
			stoodAtTheRuling := b.closed && b.stance == feature.Happening && replacedBy.seq > j.window.Cuts.Closed[b.closing]
			if stoodAtTheRuling && v.ruled != j.turn && !b.repeated && !j.ended(b) {
				b.tellsOfClosed, v.ruled = true, j.turn
			}
		case b.stance == feature.Disputing:
			j.disputes = append(j.disputes, dispute{b, j.deniesEvent(b)})
		case b.closed:
			if v.ruled != j.turn && !b.repeated && !j.ended(b) {
				b.tellsOfClosed, v.ruled = true, j.turn
			}
		case j.isSpent(b):
			b.spent = true
		case j.ended(b):
		case b.outside || b.repeated:
			v.stands = j.turn
		default:
			b.role, v.stands = backing, j.turn
		}
	}
	for _, d := range j.disputes {
		v, hasSay := &j.verdicts[d.event], !d.closed && !j.isSpent(d.ballot)
		if d.heard && hasSay && v.stands != j.turn && v.disputed != j.turn {
			d.role, v.disputed = disputing, j.turn
		}
	}
}

// chooseScoring picks one of a reporter's standing ballots for each event. That is the newest,
// unless someone else's later copy has made an older forward worth more.
func (j *judge) chooseScoring(ballots []ballot) {
	for i := range ballots {
		b := &ballots[i]
		if b.role != backing {
			continue
		}
		v := &j.verdicts[b.event]
		if v.scored == j.turn {
			if b.worth <= ballots[v.best].worth {
				continue
			}
			ballots[v.best].role = backing
		}
		b.role, b.repeater, v.scored, v.best = scoring, b.earlier || v.roams == j.turn, j.turn, i
	}
}

func (j *judge) isSpent(b *ballot) bool { return slices.Contains(j.spent, b.closing) }

// successorOf returns that of a ballot, which is zero if it has none. It is given each ballot in turn, newest first.
func (j *judge) successorOf(b *ballot) (next successor) {
	if b.corrected {
		next = j.successors[cmp.Or(b.corrects, b.seq)]
	}
	if b.corrects != 0 {
		j.successors[b.corrects] = successor{b.seq, b.roaming&ReplacedElsewhere != 0 && !b.corrected}
	}
	return next
}

// maxDisputes is how many of a reporter's later disputes are tried on each of their reports, the nearest first.
// It keeps the count of one device's flood of both from taking quadratic time.
const maxDisputes = 256

// ended reports whether one of the reporter's later disputes ends a report of trouble.
// Only one from before the ruling ends a closed report.
func (j *judge) ended(b *ballot) (ended bool) {
	for i := max(len(j.disputes)-maxDisputes, 0); i < len(j.disputes); i++ {
		d := &j.disputes[i]
		isLater := !d.overtaken(b) && (d.leansOn == nil || b.saidBefore(d.leansOn))
		if d.event == b.event && (d.closed || !b.closed) && isLater && d.over.Ends(b.trouble) {
			d.heard, ended = true, true
		}
	}
	return ended
}

// deniesEvent reports whether a dispute would end a report of the main kind of its event, or of one that was merged into that.
func (j *judge) deniesEvent(b *ballot) bool {
	if b.over == nil {
		return false
	}
	event, over := &j.scheme.Events[b.event], b.over.Kinds
	return over.Has(event.Kind) || slices.ContainsFunc(event.Parts, func(part catalog.ViewEvent) bool { return over.Has(part.Kind) })
}

// past is what a sender had said before some message.
type past struct {
	// said is their last message but for disputes, last their last report of trouble, and standing the last of those that was not corrected.
	said, last, standing *ballot
	// isTarget is true if said is the very report that the message corrects.
	isTarget bool
}

// follow gives each dispute that names nothing and matches no event, such as "false alarm", the event of its
// sender's last report of trouble. It narrows a retraction to what its sender said last, and finds the reporter's
// spent closings. A dispute that corrects a report follows that one, whatever was said since. One that corrects
// another sort of message follows what that followed.
func (j *judge) follow(ballots []ballot) {
	var now past
	// families holds the past of the next correction of each.
	var families map[uint64]past
	var bySeq map[uint64]*ballot
	if slices.ContainsFunc(ballots, func(b ballot) bool { return b.corrects != 0 && b.over != nil }) {
		families, bySeq = map[uint64]past{}, map[uint64]*ballot{}
		for i := range ballots {
			bySeq[ballots[i].seq] = &ballots[i]
		}
	}
	j.spent = j.spent[:0]
	for i := range slices.Backward(ballots) {
		b := &ballots[i]
		if spends := b.closed && b.closing != 0 && b.stance == feature.Happening; spends && !j.isSpent(b) {
			j.spent = append(j.spent, b.closing)
		}
		switch {
		case families == nil:
		case b.stance == feature.Happening:
			families[cmp.Or(b.corrects, b.seq)] = past{b, b, b, true}
		case b.corrects == 0 && b.stance == feature.Aside: // A retraction in its place may be of the remark itself.
			families[b.seq] = past{b, now.last, now.standing, false}
		case b.corrects == 0:
			families[b.seq] = now
		}
		switch before, known := families[b.corrects]; {
		case b.stance == feature.Aside:
			now.said = b
		case b.stance == feature.Happening:
			if now.said, now.last = b, b; !b.corrected {
				now.standing = b
			}
		case b.corrected:
		case b.corrects == 0:
			j.followPast(b, now)
		case known:
			if b.event < 0 || b.over.Sweeps() {
				b.leansOn = cmp.Or(bySeq[b.corrects], faded(b.corrects))
			}
			j.followPast(b, before)
		case b.over.Sweeps():
			b.over = nil // What it was about has left the window.
		}
	}
}

func (j *judge) followPast(b *ballot, before past) {
	subject := before.standing
	if b.over.Sweeps() {
		subject = before.last
	}
	switch {
	case before.isTarget && b.over.Sweeps():
		b.over = b.over.OnlyOf(subject.trouble)
	case before.said != nil:
		b.over = b.over.After(before.said.stance, before.said.trouble)
	}
	j.followReport(b, subject)
}

// followReport gives a dispute that names nothing and matches no event the event of a report that it ends.
func (j *judge) followReport(b, report *ballot) {
	if b.event >= 0 || report == nil {
		return
	}
	if ofAnotherPlace := b.named && !b.over.TellsWhereTheyWent(report.trouble); !ofAnotherPlace && b.over.Ends(report.trouble) {
		b.event, b.closing, b.closed = report.event, report.closing, b.seq <= j.window.Cuts.Closed[report.closing]
	}
}

// Member is a vote that counts for an event.
type Member struct {
	Seq uint64
	// Event is an index of the scheme's events.
	Event int
}

// Members returns the votes that count for the scheme's events, newest first. A
// vote that matches an event is left out if it is no report of trouble, or was
// corrected, withdrawn, forwarded again, or closed by a ruling.
func (w *Window) Members(s *Scheme) []Member {
	return slices.SortedFunc(w.EachMember(s), func(a, b Member) int { return cmp.Compare(b.Seq, a.Seq) })
}

// EachMember is Members in no order, which takes less memory.
func (w *Window) EachMember(s *Scheme) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for ballots := range (poll{window: w, scheme: s}).byReporter() {
			for _, b := range ballots {
				if (b.role == scoring || b.role == backing) && !yield(Member{b.seq, int(b.event)}) {
					return
				}
			}
		}
	}
}

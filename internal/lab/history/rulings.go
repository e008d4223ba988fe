package history

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"time"
)

// checkRulings checks that each confirmed ruling is announced, is in the rules of
// every later epoch exactly once, and never lapses. A ruling's Note is unique.
func (j *judge) checkRulings() {
	for _, ruling := range j.Rulings {
		announced := false
		notes, back := 0, comeback{Ruling: ruling}
		for _, e := range j.ledger {
			for _, c := range e.Changes {
				announced = announced || c.Ruling == ruling.Seq
				if c.Ruling == ruling.Seq && c.Note != "" {
					j.checkNote(e, c, &back, notes)
					notes++
				}
			}
			if back.follow(e) && j.isNewest(e) {
				j.fail(Ruled, "%v lacks the event of ruling %d, which is on trial, and does not say that it holds again", e.Edition, ruling.Seq)
			}
			held := slices.DeleteFunc(slices.Clone(e.step.Rulings), func(r Ruling) bool { return r.Note != ruling.Note })
			if e.Epoch >= ruling.FromEpoch && (!announced || !reflect.DeepEqual(held, []Ruling{ruling})) {
				j.fail(Ruled, "ruling %d holds from epoch %d; %v has it %d times, announced: %t", ruling.Seq, ruling.FromEpoch, e.Edition, len(held), announced)
				break
			}
		}
	}
}

// checkNote checks an announcement with a note about a ruling, given the number of earlier ones. Rulings name only events that were
// just ranked, so the good reasons are that a split waits, that a closed event is back, and that one is gone which was on trial.
func (j *judge) checkNote(e entry, c Change, back *comeback, earlier int) {
	switch ruling := back.Ruling; {
	case ruling.Action == Split && strings.HasPrefix(c.Note, "not carried out yet") && earlier == 0 && j.mayWait(ruling, e):
	case ruling.closes() && back.since == 0 && !holdsAgain(c) && back.rankedBy(e):
		j.verdict.Returns++
		back.since = e.Epoch
	case holdsAgain(c) && back.onTrial() && back.holdsIn(e) && !e.past && !back.rankedBy(e):
		back.since = 0
	default:
		j.fail(Ruled, "%v says of ruling %d (%s %v): %s", e.Edition, ruling.Seq, ruling.Action, ruling.Events, c.Note)
	}
}

func holdsAgain(c Change) bool { return strings.HasPrefix(c.Note, "holds again") }

func (r Ruling) closes() bool { return r.Action == Resolve || r.Action == MarkFalse }

// effects is what the rulings of one epoch do to the scenes.
type effects struct {
	muted map[string]bool
	// merged gives, for each scene that a merge names, all the scenes of its event.
	merged map[int][]int
	// halved gives each scene that is split its eastern half.
	halved map[int]int
	// closed is by the first scene of the event.
	closed  map[int]closing
	carried []Carried
}

type closing struct {
	Ruling
	// returned means that the event's return has been announced.
	returned bool
}

// group returns the scenes that count as one with this one. The first stands for all.
func (f effects) group(scene int) []int {
	if scenes, ok := f.merged[scene]; ok {
		return scenes
	}
	return []int{scene}
}

// rulesOf applies the rulings that hold in a ranking's epoch, whichever its step lists.
func (j *judge) rulesOf(e entry) effects {
	f, undone := effects{map[string]bool{}, map[int][]int{}, map[int]int{}, map[int]closing{}, e.step.Carried}, map[uint64]bool{}
	for _, r := range slices.SortedFunc(slices.Values(e.step.Rulings), func(a, b Ruling) int { return cmp.Compare(b.Seq, a.Seq) }) {
		if undone[r.Seq] || r.FromEpoch > e.Epoch && !e.provisional {
			continue
		}
		var scenes []int
		for _, id := range r.Events {
			if scene, ok := j.named[id]; ok {
				scenes = append(scenes, f.group(scene)...)
			}
		}
		switch undone[r.Undoes] = true; {
		case r.Action == Mute:
			f.muted[r.Reporter] = true
		case r.Action == Merge:
			scenes = slices.Compact(slices.Sorted(slices.Values(scenes)))
			for _, scene := range scenes {
				f.merged[scene] = scenes
			}
		case r.Action == Split && j.carriedOut(r, e):
			scene := sceneAt(j.Scenes, &Location{r.Lat, r.Lon})
			f.halved[scene] = j.Halves[scene]
		case r.closes() && len(scenes) > 0:
			f.closed[scenes[0]] = closing{r, j.returnedBy(r, e.step.Index)}
		}
	}
	return f
}

// returnedBy reports whether the last word of the steps up to the given one is that a closed event is back.
func (j *judge) returnedBy(r Ruling, index int) (returned bool) {
	for _, earlier := range j.ledger {
		for _, c := range earlier.Changes {
			if earlier.step.Index <= index && c.Ruling == r.Seq && c.Note != "" {
				returned = !holdsAgain(c)
			}
		}
	}
	return returned
}

// scenesOf returns the scenes that a ranked event stands for: those of a merge
// that holds its ID, or else the one that it describes.
func (j *judge) scenesOf(event Event, rules effects) []int {
	if scene, ok := j.named[event.ID]; ok && rules.merged[scene] != nil {
		return rules.merged[scene]
	}
	scene := j.SceneOf(event)
	if scene < 0 {
		return nil
	}
	east := event.Location != nil && event.Location.Lon > j.Scenes[scene].Lon
	return rules.group(rules.partOf(&Report{Scene: scene, East: east}))
}

// closingCuts returns, by closed scene, the last report that a cloudlet saved before
// the ruling. It takes the step's word where that is right to within ε.
func (j *judge) closingCuts(c *comparison, e entry, p Producer, l *log, rules effects) map[int]uint64 {
	cuts := map[int]uint64{}
	for scene, ruling := range rules.closed {
		cut, named := p.Closed[ruling.Seq]
		if !named {
			cut = l.cutAt(ruling.At)
		} else if seq, by := l.misplaced(cut, ruling.At); by > j.epsilon() {
			c.fail(Moment, "%v cuts %s at %d for ruling %d, which puts seq %d on the wrong side by %v", e.Edition, p.ID, cut, ruling.Seq, seq, by.Round(time.Millisecond))
		}
		cuts[scene] = cut
	}
	return cuts
}

func (l *log) cutAt(t time.Time) (cut uint64) {
	for seq, s := range l.saved {
		if s.confirmed.Before(t) {
			cut = max(cut, seq)
		}
	}
	return cut
}

// everBefore counts the reports of the scenes that a ruling may have taken for the
// earlier ones. New reporters who outnumber these outnumber them by any count.
func (j *judge) everBefore(ruling closing, scenes []int) (n int) {
	for _, r := range j.Reports {
		if slices.Contains(scenes, r.Scene) && j.mayHaveClosed(ruling, r) {
			n++
		}
	}
	return n
}

// mayHaveClosed reports whether a report may have been in the window at a ruling.
func (j *judge) mayHaveClosed(ruling closing, r *Report) bool {
	window := time.Duration(j.Settings.Window+1) * j.Settings.Epoch()
	return len(r.Attempts) > 0 && r.Attempts[0].Sent.Before(ruling.At.Add(j.epsilon())) &&
		(j.Settings.Window == 0 || r.Attempts[0].Done.After(ruling.At.Add(-window)) || r.Attempts[0].Open())
}

// fadedAt returns the last of a cloudlet's reports that had surely left the window at a ruling, or zero.
func (j *judge) fadedAt(ruling closing, cloudlet string) (seq uint64) {
	if len(j.logs[cloudlet]) > 1 || !j.everyStepHeardAll(ruling.FromEpoch) {
		return 0 // The hubs may then go by an earlier ranking.
	}
	made := min(ruling.At.UnixMilli()/j.Settings.EpochMs, ruling.FromEpoch)
	for _, e := range j.ledger {
		for _, p := range e.step.Producers {
			if e.Epoch == made && p.ID == cloudlet && len(p.Earlier) > 0 {
				seq = slices.Min(p.Earlier)
			}
		}
	}
	return seq
}

func (j *judge) everyStepHeardAll(epoch int64) bool {
	i := slices.IndexFunc(j.ledger, func(e entry) bool { return e.Epoch == epoch })
	return i >= 0 && j.ledger[i].Complete && !slices.ContainsFunc(j.Steps, func(s Reading[Step]) bool {
		return s.Value.Epoch == epoch && len(s.Value.Producers) < len(j.ledger[i].Producers)
	})
}

// backForGood reports whether an earlier step's complete ranking, of e's epoch or one before, has had an event under its closing.
func (j *judge) backForGood(ruling closing, e entry) bool {
	return ruling.returned && slices.ContainsFunc(j.ledger, func(other entry) bool {
		return other.Complete && other.step.Index < e.step.Index && ruling.FromEpoch <= other.Epoch && other.Epoch <= e.Epoch &&
			slices.ContainsFunc(other.Shown(), func(event Event) bool { return slices.Contains(ruling.Events, event.ID) })
	})
}

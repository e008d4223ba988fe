package history

import (
	"fmt"
	"slices"
	"time"
)

// The promises about operations.
const (
	Real   Promise = "real"   // a real plea is open in the running operation, until a commander closes it
	Clean  Promise = "clean"  // an operation has nothing of a drill before it, and no call that was closed before it
	Marked Promise = "marked" // a drill says that it is one, and a real operation does not
	Purged Promise = "purged" // no node has a text or a photo of a purged drill
)

// switchDoubt is more than any clock of a simulation is off.
const switchDoubt = 2 * time.Second

// Season is the record of a cluster that has gone through several operations, of which the last is real.
type Season struct {
	Words []Word
	// Operations are in order. Each was read at the end, and some also while they ran.
	Operations []Played
	// Restored means that the hubs were restored, so that closed calls may have come back.
	Restored bool
	// Remains has the files that still held something of a purged drill, after Searched texts and photos were looked for.
	Remains  map[string]string
	Searched int
	// Troubles are steps that could not be carried out.
	Troubles []string
}

// Word is a report that got a receipt.
type Word struct {
	// Mark is in its text alone. Scene is the number of the operation that its sender believed to be running.
	Mark, Cloudlet string
	Scene          int
	IsPlea         bool
	Sent, Saved    time.Time
	// SaidReal means that its receipt did not say "exercise".
	SaidReal bool
	// Untimed means that its cloudlet may not know when it came. Copied means that it was also carried to another.
	Untimed, Copied bool
	// Retried means that an earlier try had saved it, so that its receipt does not show what the form said then.
	Retried bool
	// ClosedIn is the operation in which a commander closed its call, or "".
	ClosedIn string
	Photo    []byte `json:"-"`
}

// Played is what the hubs showed of one operation.
type Played struct {
	Name          string
	Drill, Purged bool
	// Started is by the hubs, and Asked is when the technician first tried.
	Asked, Started time.Time
	// Shown has the Mark of each plea that it listed, and Open of those that it listed last, as not closed.
	Shown, Open map[string]bool
	// Reporters gives the most that any ranking had at each Scene.
	Reporters map[int]uint64
	// SaysExercise has what each of its alerts and forms said.
	SaysExercise map[string]bool
}

// During returns the operations that may have been running when a report was saved.
func (s *Season) During(w Word) (first, last int) {
	for i, o := range s.Operations {
		if o.Started.Before(w.Sent.Add(-switchDoubt)) {
			first = i
		}
		if o.Started.Before(w.Saved.Add(switchDoubt)) {
			last = i
		}
	}
	return first, last
}

// IsPlayed reports whether a report was surely saved in a drill.
func (s *Season) IsPlayed(w Word) bool {
	first, last := s.During(w)
	return first == last && s.Operations[first].Drill && !s.mayBeReal(w)
}

// mayBeReal reports whether a cloudlet may take a report for real, whenever it came.
// A retried one is excused only until another receipt there has said that this drill is one.
func (s *Season) mayBeReal(w Word) bool {
	drill, _ := s.During(w)
	warnedEarlier := func(v Word) bool {
		first, last := s.During(v)
		return v.Cloudlet == w.Cloudlet && !v.SaidReal && first == drill && last == drill && !v.Saved.After(w.Sent)
	}
	return w.Untimed || w.SaidReal || w.Retried && !slices.ContainsFunc(s.Words, warnedEarlier)
}

// Judge returns the broken promises, and how many cases could have broken each.
func (s *Season) Judge() (broken []Violation, judged map[Promise]int) {
	judged = map[Promise]int{Purged: s.Searched}
	check := func(p Promise, holds bool, format string, args ...any) {
		if judged[p]++; !holds {
			broken = append(broken, Violation{p, fmt.Sprintf(format, args...)})
		}
	}
	running, mayCount := s.Operations[len(s.Operations)-1], map[int]uint64{}
	hasWarned := map[int]bool{} // A receipt that says "real" excuses its report, so not all of a drill's may say so.
	for _, w := range s.Words {
		first, last := s.During(w)
		if first == last && s.Operations[first].Drill {
			hasWarned[first] = hasWarned[first] || !w.SaidReal
		}
		isReal := w.SaidReal || !slices.ContainsFunc(s.Operations[first:last+1], func(o Played) bool { return o.Drill })
		if !w.IsPlea && (last > w.Scene || s.mayBeReal(w)) {
			mayCount[w.Scene]++
		}
		if w.IsPlea && isReal && w.ClosedIn == "" {
			check(Real, running.Open[w.Mark], "the plea %s, saved at %v, is not open in %q", w.Mark, w.Saved, running.Name)
		}
		isOver := false
		for i, o := range s.Operations {
			if w.IsPlea && (i > last && s.IsPlayed(w) || isOver && !s.Restored && !w.Copied) {
				check(Clean, !o.Shown[w.Mark], "%q shows the plea %s, which was saved at %v and closed in %q", o.Name, w.Mark, w.Saved, w.ClosedIn)
			}
			isOver = isOver || o.Name == w.ClosedIn
		}
	}
	for i, o := range s.Operations {
		for scene, earlier := range s.Operations[:i] {
			if earlier.Drill {
				check(Clean, o.Reporters[scene] <= mayCount[scene], "%q ranks %d reporters of the drill %q, of which %d were in doubt", o.Name, o.Reporters[scene], earlier.Name, mayCount[scene])
			}
		}
		check(Clean, !o.Started.Before(o.Asked.Add(-switchDoubt)), "%q is dated %v, and was first asked for at %v", o.Name, o.Started, o.Asked)
		if warned, hasReceipts := hasWarned[i]; hasReceipts {
			check(Marked, warned, "no receipt in the drill %q said that it is an exercise", o.Name)
		}
		for what, says := range o.SaysExercise {
			check(Marked, says == o.Drill, "in %q, %s says that it is an exercise: %v", o.Name, what, says)
		}
	}
	for file, held := range s.Remains {
		check(Purged, false, "%s still holds %.20q", file, held)
	}
	for _, trouble := range s.Troubles {
		check(Recovers, false, "%s", trouble)
	}
	return broken, judged
}

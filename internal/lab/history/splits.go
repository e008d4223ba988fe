package history

import (
	"cmp"
	"math"
	"slices"
)

// partOf returns the scene for which a report counts.
func (f effects) partOf(r *Report) int {
	if half, split := f.halved[r.Scene]; split && r.East {
		return half
	}
	return r.Scene
}

// isHalf reports whether an event's scenes are a part of one that is split.
func (f effects) isHalf(scenes []int) bool {
	for west, east := range f.halved {
		if slices.Contains(scenes, west) || slices.Contains(scenes, east) {
			return true
		}
	}
	return false
}

// withHalves returns the scenes, and the eastern halves of those that have one.
func (j *judge) withHalves(scenes ...int) []int {
	all := slices.Clone(scenes)
	for _, scene := range scenes {
		if half, ok := j.Halves[scene]; ok {
			all = append(all, half)
		}
	}
	return all
}

// parts returns the IDs into which a ranking announces that the ruling has split its event.
func (r *Ranking) parts(ruling Ruling) []string {
	for _, c := range r.Changes {
		if c.Type == Split && c.Ruling == ruling.Seq {
			return c.To
		}
	}
	return nil
}

// carriedOut reports whether a split had stopped waiting by e's epoch: the first
// live ranking of that epoch or a later one announces it, or one before does.
func (j *judge) carriedOut(ruling Ruling, e entry) bool {
	for _, live := range j.ledger {
		if live.parts(ruling) != nil {
			return true
		}
		if live.regular && live.Epoch >= e.Epoch {
			break
		}
	}
	return false
}

// checkSplits checks that a split is carried out once, and waits only while it may.
func (j *judge) checkSplits() {
	for _, ruling := range j.Rulings {
		if ruling.Action != Split {
			continue
		}
		times := 0
		for _, e := range j.ledger {
			if ids := e.parts(ruling); ids != nil {
				times++
				j.checkHalves(ruling, ids)
			}
			if times == 0 && e.regular && j.inForce(ruling, e.Epoch) && !j.mayWait(ruling, e) {
				j.fail(Ruled, "%v lacks no cloudlet, and has not carried out ruling %d, which splits %v", e.Edition, ruling.Seq, ruling.Events)
				break
			}
		}
		if times > 1 {
			j.fail(Ruled, "ruling %d splits %v %d times", ruling.Seq, ruling.Events, times)
		}
		j.verdict.Splits += times
	}
}

// inForce is for a ruling whose undoing is never undone.
func (j *judge) inForce(ruling Ruling, epoch int64) bool {
	undone := slices.ContainsFunc(j.Rulings, func(u Ruling) bool { return u.Undoes == ruling.Seq && u.FromEpoch <= epoch })
	return ruling.FromEpoch <= epoch && !undone
}

// checkHalves checks that each half has one of the announced IDs, the same in every ranking, live or past.
func (j *judge) checkHalves(ruling Ruling, ids []string) {
	idOf, halfOf := map[int]string{}, map[string]int{}
	for _, e := range j.ledger {
		if !j.inForce(ruling, e.Epoch) {
			continue
		}
		rules := j.rulesOf(e)
		for _, event := range e.Shown() {
			scenes := j.scenesOf(event, rules)
			if !rules.isHalf(scenes) {
				continue
			}
			id, halfSeen := idOf[scenes[0]]
			_, idSeen := halfOf[event.ID]
			if !slices.Contains(ids, event.ID) || halfSeen != idSeen || halfSeen && id != event.ID {
				j.fail(IDs, "%v gives a half of ruling %d the ID %s; it made %v, and rankings have shown %v", e.Edition, ruling.Seq, event.ID, ids, halfOf)
				return
			}
			idOf[scenes[0]], halfOf[event.ID] = event.ID, scenes[0]
		}
	}
}

// fewForALateSplit is the number of reporters below which a split may wait, once half of the window has passed.
const fewForALateSplit = 12

// mayWait reports whether a split has cause to wait in a ranking: a cloudlet is missing,
// or the reports that the commander saw have given way to a few new ones.
func (j *judge) mayWait(ruling Ruling, e entry) bool {
	if !j.heardAll(e) {
		return true
	}
	outwaited := j.Settings.Window > 0 && 2*(e.Epoch-ruling.FromEpoch) >= int64(j.Settings.Window)
	return outwaited && slices.ContainsFunc(j.Steps, func(s Reading[Step]) bool {
		return s.Value.teaches(e) && j.taughtOf(sceneAt(j.Scenes, &Location{ruling.Lat, ruling.Lon}), s.Value) < fewForALateSplit
	})
}

// teaches reports whether a ranking was learnt in this step. One that came after it excuses nothing.
func (s Step) teaches(e entry) bool {
	return s.Epoch == e.Epoch && !s.Ranks() && s.Index <= e.step.Index
}

// taughtOf counts the reporters of a scene that a step could surely learn from.
func (j *judge) taughtOf(scene int, step Step) (reporters int) {
	for _, p := range step.Producers {
		fewest := math.MaxInt
		for _, l := range j.logs[p.ID] {
			heard := map[string]bool{}
			for seq, s := range l.saved {
				if seq <= p.Cut && p.value(seq) > 0 && s.Scene == scene && !s.Denies {
					heard[cmp.Or(s.Reporter, s.ID)] = true
				}
			}
			fewest = min(fewest, len(heard))
		}
		if fewest != math.MaxInt {
			reporters += fewest
		}
	}
	return reporters
}

// heardAll reports whether a ranking is complete, and was learnt from all its cloudlets.
func (j *judge) heardAll(e entry) bool {
	return e.Complete && !slices.ContainsFunc(j.Steps, func(s Reading[Step]) bool {
		return s.Value.teaches(e) && len(s.Value.Producers) < len(e.Producers)
	})
}

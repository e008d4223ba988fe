package history

import (
	"fmt"
	"slices"
	"time"
)

// Void says why the record allows no verdict, or is empty.
func (r *Record) Void() string {
	switch {
	case r.Interrupted:
		return "the run was stopped before it had read everything"
	case r.Jump > (&judge{Record: r}).epsilon():
		return fmt.Sprintf("this machine was suspended, or its clock was set, by %v", r.Jump.Round(time.Millisecond))
	}
	return ""
}

// Judged returns how many cases could have broken each promise.
func (v Verdict) Judged() map[Promise]int {
	return map[Promise]int{
		Saved: v.Acknowledged, Replaced: v.Corrections, Exact: v.Recomputed, Moment: v.Cuts, Partial: v.Partial, Counted: v.Owed,
		Lost: v.Forks, IDs: v.Named, Fixed: v.Rankings, Ruled: v.Rulings, ShutOut: v.Probes, Pictured: v.Photos + v.Texts,
		Called: v.Calls, OnDemand: v.Answers, Budget: v.Links, Alive: v.Nodes,
		OnTime: v.Timed, Rejoins: v.Present, Revised: v.Stragglers, Recovers: v.Epochs,
	}
}

// Unjudged returns the promises that the run was to test, and that nothing in it could have broken.
func (v Verdict) Unjudged(r *Record) (idle []Promise) {
	var outOfReach []Promise
	if r.Attached {
		outOfReach = append(outOfReach, Budget, Alive, Partial)
	}
	if r.Attached || r.Slack > 0 {
		outOfReach = append(outOfReach, OnTime, Rejoins, Revised)
	}
	if !slices.ContainsFunc(r.Forks, func(f Fork) bool { return !f.Clone }) {
		outOfReach = append(outOfReach, Lost)
	}
	if !slices.ContainsFunc(r.Reports, func(report *Report) bool { return report.Corrects != "" }) {
		outOfReach = append(outOfReach, Replaced)
	}
	for promise, cases := range v.Judged() {
		if cases == 0 && !slices.Contains(outOfReach, promise) {
			idle = append(idle, promise)
		}
	}
	slices.Sort(idle)
	return idle
}

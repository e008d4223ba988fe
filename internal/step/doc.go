// Package step is the centralized computation that defines the right ranking.
// It is what one server holding every report would run each epoch: pure,
// deterministic, and ignorant of links and rounds.
//
// Learn decides what the events are, from a sample of the reports up to the
// epoch's learning cut. Rank scores them exactly, and checks that no guard over
// the remaining reports is heavy enough to hide another. Each has producers of
// its own. The sample shapes events. It never sets a score.
//
// # When Learn runs
//
// [Learn] runs 10 s before the end, or up to 40% of the epoch earlier for large fleets, districts, long rankings and long
// windows. With over 100 districts it runs 35 s before the end. After an earlier start, a second `Learn`, marked `"second":
// true`, adds any event that has surged since (second.go).
//
// A sample that follows Learn's plan is thinned to a cap, so no surge makes a step longer (planned.go).
//
// # Guards and what is unresolved
//
// A square full of unrelated troubles is always heavy, so `Learn` divides it into smaller squares, from 110 km down to 210 m. A
// divided guard proves nothing. Under a divided guard, `Rank` weighs the sample's leftovers (leftovers.go): reports of one kind
// that share a name or a scene, or that stand out in a wider square.
//
// A ranking's `unresolved` says what could not be ruled out:
//
//   - Nothing: every guard and leftover is too light to rank. The known issue `thin-event-among-households` can still hide a
//     flood or outage.
//   - A guard: the guard is still heavy, or holds a leftover that would rank. A sampled leftover's score is an estimate.
//   - `more`: over 64 groups are heavy, over eight are tiny, or a flood or outage may be one event or many households. No such
//     group is above the score given.
//   - `unexamined`: the last ranked score is under a 500th of the unmatched weight, or late events are too many to send. No
//     hidden group reaches the score given.
//
// With k = 1,000 and epochs under 38 s, `Learn` finds fewer of the lightest events, and the catalog can take more bytes than the
// reports' text.
//
// With districts, the catalog grows in one epoch by no more than the hub's line carries, nor than a quarter of the smallest
// budget of a cloudlet that is not light (districts_pace.go). Budgets under 36,000 bytes thin the sample. Under heavy load, a new
// leader's first ranking has no sample, so each district is marked unexamined.
//
// # When a step fails
//
//   - If Learn fails, the epoch uses the last catalog. Merges, splits and new rulings wait.
//   - If Rank fails, the known events are counted exactly, and other reports are `unexamined`. If that count fails too, the hub
//     retries every epoch or 30 s.
//   - If reading a report fails, the report becomes a call, so that a person reads it.
//   - If matching a vote fails, the report counts for no event, at every node, and the log says so. A heavy group of such reports
//     is listed as unresolved.
package step

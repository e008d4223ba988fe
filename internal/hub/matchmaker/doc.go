// Package matchmaker is the leading hub's side of package roaming. It brings a
// correction together with a report that was sent to another cloudlet.
//
// Each leading hub searches for a correction's report for a week, for up to 1,024 corrections from each cloudlet, and then tells
// all cloudlets to drop the report. The next leader searches again.
//
// A copy that was resent or carried to another cloudlet is replaced too, once its correction's cloudlet answers. If the report,
// or its last correction, was withdrawn at a cloudlet that had it, a copy that comes later never counts.
//
// For cloudlets that are away, a leader keeps every correction of the last two windows, and at least the latest 65,536. A
// cloudlet keeps at least 16,384 for copies that come later.
package matchmaker

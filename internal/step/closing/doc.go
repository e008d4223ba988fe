// Package closing is the state machine of a resolve or mark-false. Each part of the closed event is in one of three states:
//
//	       a partial ranking has it              a complete ranking has it, or every
//	Out ------------------------------> On trial ---------------------------------> Back
//	 |  <------------------------------            ranking for ProvingEpochs          ^
//	 |     the newest ranking lacks it                                                |
//	 +--------------------------- a complete ranking has it --------------------------+
//
// A partial ranking may have the event only because its earlier reporters, or the heavier events, are at missing cloudlets.
//
// Package step decides whether a ranking has the event, and commits the states and the announcements that
// Course.Next gives. Incidents and the list of rulings only follow those.
//
// # Which reports are closed
//
// The reports stay closed through any merge, split or change of rules. A cloudlet that was away closes its share when it returns.
// Reports that were saved before the ruling and are carried in by hand are closed as they would be at their own cloudlet, and
// their senders are no new reporters at the carrier.
//
// While a sender's closed report is in the window, that sender's later reports add nothing to the event. With `--window all`,
// that lasts until the ruling is undone.
//
// A correction by itself makes no new reporter, even at another cloudlet. Say that Ana reports at p0 and corrects that at p1.
// Only p0 knows whether she wrote before the ruling or after it, so she is new only if p0 is in the ranking and says so.
//
// A crowd is the exception, in case p0 is dead. If a closed event had 8 reporters, and over twice as many now tell of it in such
// corrections, all but 8 of them are new. That holds for a window, and afterwards until 100 more rulings have been made.
//
// After mark-false, the earlier reporters are those whom the event had at the ruling, even if they have since withdrawn, been
// muted or been lost with a cloudlet. They must be outnumbered for as long as an earlier report is in the window. After a split,
// each part comes back by itself. A false part is out again if its merge is undone.
package closing

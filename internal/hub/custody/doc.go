// Package custody lets the leading hub choose which cloudlet counts reports that were carried by hand.
//
// A copy counts only while the rules give its run to its carrier, and the first cloudlet then leaves the run
// out. So no choice made here can count a report twice. The choices only see to it that each counts at all:
//
//  1. Every link gets one question, which its cloudlet answers when it holds copies.
//  2. The first cloudlet is asked whether it has those reports. It counts them if it has, and is in the rankings.
//  3. Otherwise a carrier is told to have them in its window, and the ledger gives them to it.
//  4. They go back as soon as the first cloudlet shows that it has them. Rankings leave that cloudlet out until then.
//  5. A sender's messages count as one only within one log. So the hub passes copies on to the first cloudlet if
//     that has lost them, and else to the carrier that has the most. Whoever counts them goes on until they have
//     arrived, and no ranking is complete meanwhile.
//  6. Reports that have counted keep their age when they come back to a cloudlet that had lost them.
//
// While a first cloudlet is away, one rule may span its carried runs and the reports between them. No ranking by such a rule lists that cloudlet.
//
// decide.go makes the choices, and does no I/O. gather.go passes copies on.
//
// # What is carried
//
// When a hub loads a bundle, it sends the reports to a carrier. Callers' messages go first, however old. Plain reports of trouble
// that have counted and faded are left out, unless their sender has said more, or has given an address or a contact. Calls get that cloudlet's IDs, and `carried_from`.
//
// The hub passes copies on an eighth of each link's budget, at about 70 bytes a report. Until they have arrived, rankings are
// partial, and give their number as `in_transit`.
//
//   - A copy keeps its place and time. Correcting a copy also corrects the original, and a copy hears of a later withdrawal
//     through the hub.
//   - A ruling closes the copies that were saved before it, as it would at their own cloudlet. Their senders are not new
//     reporters at the carrier.
//   - An export marks a report as `lapsed` if it has counted and left the window, and it then counts no more. Neither does one
//     that leaves the window on the way, or at a carrier that is not counting it. To have such reports count, give `--column
//     lapsed=` at their first import. Reports that waited out a long cut, or came from a mirror, may lack the mark.
//   - A report that has counted keeps its age when it comes back to a new disk, by the hub or by an import there. The step's
//     rules give the epochs to take off its value as `aged`, in `carried`.
//
// Later releases only add fields to an export. `former_site` and `here_at` keep where a report was saved, and `photos_only` marks
// a version that only changes photos.
package custody

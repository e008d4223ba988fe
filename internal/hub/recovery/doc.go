// Package recovery brings a hub back after a loss, without giving out an ID twice or undoing a decision.
// Restore and Recover work on stopped hubs. Service works in a hub that runs: it withholds a ledger that may be behind,
// prepares it for a leader, and submits again the decisions that the cluster went on without.
//
// # Removing a hub
//
// Package membership refuses to remove a hub if the hubs that would be left:
//
//   - Lack a running majority, or have yet to fetch some history or to sort the calls. --force does not help.
//   - Lack a file of history that is damaged at the leaving hub. Put the file back from a backup, or back up the leaving hub.
//     With --force, what is left of the file goes.
//   - Lack a file of history, and the leaving hub does not answer. Start that hub. With --force, the file goes.
//   - May all be unknown to some cloudlet, or absent from its --hubs. Wait until it has linked, or correct the flag. After
//     --force, it needs its file installed again.
//
// A cloudlet that was away needs to know only one running hub, which introduces it to the leader. A cloudlet started with
// `--hubs` keeps to those addresses. A lone hub restarts when a second hub is added, and may answer no cloudlet for an epoch.
// That epoch is still published.
//
// # After a recovery
//
// [Recover] refuses while another hub runs, even one that has shut this hub out, or if the wall clock has jumped. When the
// recovered hubs reach the lost ones, one side stops (former_hubs.go):
//
//   - The recovery is final once a ranking has counted most of the fleet. The lost hubs stop serving, and their decisions are
//     submitted again. A token that only they have must be made again.
//   - Until then, the side whose rankings have counted more cloudlets goes on. The recovered hub gives way only on the word of
//     most of the old hubs, and never of one. It rejoins them, and submits its decisions again. Any hubs that were added since
//     stop serving.
//   - If they have removed it, it stops serving too. Its decisions on calls show in their rows but close none, and the status
//     lists its other decisions, which must be made again.
//
// # Full disks and lost files
//
// Unless `disk_gb` is the limit, the newest 8 MB of previews stay, or a hundredth of a small disk. A reserve of 32 MB takes calls
// on a full disk, and the index of calls grows in memory until there is room. The file `ballast`, of 4 MB, lets the hub restart
// there. Three of a hub's folders can be made again:
//
//   - `sealed` holds the ledger's past, in a file about every hour. The hub fetches a lost or damaged file from another hub. If
//     no hub has it, `crest status` gives the command that takes it from a backup.
//   - `summary` lets the hub start quickly. Without it, and after an upgrade, the next start reads the whole history.
//   - `calls-index` holds the sorted calls, at 600 bytes a message and 90 MB of memory. Without it, the hub sorts the calls
//     again. Meanwhile it shows only recent calls, marked `partial`, and decisions on calls get 503.
//
// The list of hubs, `hubs.json`, lies both in `dir` and with the witness. A hub that has lost both needs its current settings
// file. With an older file it serves nothing, and its log asks for the current file. If that file is from when it was alone, the
// other hubs call it back through its API's address. A backup holds the list too.
//
// No file shows that a hub was put back from an image of its disk's blocks, so its witness must be deleted before it starts. If
// it is not, and the only other hub with some decision is down:
//
//   - If the third hub has heard of the decision, the cluster waits for the hub that is down.
//   - Otherwise the cluster goes on without the decision. If a cloudlet remembers anything that the hubs lack, a new incarnation
//     begins. A lone hub does the same.
//
// When the hub with the decision returns, it sets its `dir` aside and submits its decisions again (resubmit_decisions.go). A
// decision is dropped if a later decision on the same thing stands, or if its event cannot be told for sure. The status lists
// dropped decisions for a day.
//
// # A new incarnation
//
// After a restore, or after a lone hub loses data, the ledger begins a new incarnation. It goes on above the epochs and IDs that
// the witness remembers, and announces a `restore`. `crest restore` moves the old data to `dir/replaced-TIME`.
//
//   - The witness (trace.go) brings back enrolments, retirements, revocations, hidden photos, ranked events' IDs, and how far
//     each cloudlet's log had reached.
//   - A cloudlet that was retired after the backup may link for a week, so that its calls come back. A revoked one may not, so
//     each hub keeps that cloudlet's calls with its witness, and they come back from there (revoked_calls.go).
//   - Lost revisions stay 404, and earlier partial rankings are not revised. `alerts.atom` may be empty until the next ranking.
//   - If a witness is lost, the hubs may answer no cloudlet for an epoch.
//
// A restore is refused while another hub leads, and for a hub that the backup shows as removed. Restored hubs wait for every hub
// that voted. If the others elect a leader without a restore, a restored hub sets its backup aside and catches up.
//
// Another cluster's backup is refused. Where a hub's file is damaged, a backup keeps the sound one that it had before. Otherwise a damaged lone hub's
// backup leaves out damaged past epochs, but never a call: other damage
// gives no backup. A lone hub stores a ranking of over 32 KB as its changes, so damage to one can take up to 12 epochs after it.
// Several hubs mend each other's. A backup from e62e221 restores past rankings without photos.
//
// After a restore, each node sends again every decision that it knows and every provisional ID that it has shown, by link or with
// the bundle after its next return bundle. A node hears only some decisions, so a lost one may have taken any of them back.
//
// A decision that the backup lacked therefore shows in its row, with its owner and ticket, and can open the call. It neither
// acknowledges nor closes it, at the hubs or at the site. The row has `conflict` set until someone decides again.
//
// The same holds for the decisions of a hub that was removed while it was cut off. It must run until it has reached the others,
// and its log says when that is.
//
// # If the witness is gone too
//
// Each cloudlet keeps a signed memo of how far the hubs had come, who was enrolled or revoked, and the last 24 hidden photos. So
// hubs that start with nothing wait for one cloudlet, and give the rest up to a minute.
//
// If any cloudlet remembers more, the hubs wait for an operator to run [Restore], with a backup or without. IDs then go on from
// the Unix time in milliseconds. Events that the backup lacks get new IDs, and what no cloudlet had heard of is lost. A revoked
// cloudlet's later calls are then only in its export.
package recovery

// Package history holds a record of what clients sent to a cluster and got
// back, and judges it against crest's promises.
//
// It imports nothing else of crest. It has its own types for the public API,
// and computes each top k itself from the receipts, which it can because the
// recorded workload's events are far apart and have one name each.
//
// # What the judge excuses
//
// Beyond the limits in docs/promises.md, the checks allow these:
//
//   - `exact`: an event of under five reporters may be absent. So may an event that fits under an `unresolved` score. A ranking
//     that counts a report whose sender got no receipt is not recomputed.
//   - `counted`: an event need not be announced as `late` if a restore lost a ranking whose districts nobody had read.
//   - `moment`: an earlier cut may be that of the epoch before, if its cloudlet took reports between two power cuts around it,
//     and no ranking counts the cloudlet meanwhile.
//   - `alive`: while its own disk is full, a hub may stop once with an error that says so, or more often just after another fault.
//   - `partial`: a ranking that lacks no cloudlet may be partial while carried reports are `in_transit`.
//   - `lost`: a clone may count for 10 s. It is not judged if it, or the hubs' leader, has another fault around then.
//   - `ids`: a cloudlet may lack its moves around its own or a hub's fault. It may forget earlier rankings once for each lost
//     disk, retirement or restore. A cut-off node may keep a merge that a restore took back. An attached run knows no faults,
//     so there a cloudlet may lack its moves if it had just left three tries in a row unanswered.
//   - `called`: a call that is filed once may also show, marked `filed_elsewhere`, in a row that is its kin. A later message need
//     not be in a row if its cloudlet has lost a log, if the message that reopens its long-closed row may still be on its way, or if
//     it is a flood's and the count of a later repeat covers it.
//   - `shut-out`: a hub may refuse to fetch a photo in full size while its sender is muted.
//   - `on-time`: there is no deadline around a moment at which half of the hubs were out. A tick has none around a fault of its
//     cloudlet or of a hub, or on a budget of 12,000 bytes.
//   - `rejoins`, `revised`: nothing is owed around a fault of the leader. No revision is owed while any cloudlet has a fault, or
//     once a loss has been accepted.
//   - `recovers`: an epoch that was not published when a backup was made may stay so after its restore.
//   - `clean`, of operations: a retried receipt need not say "exercise" until its cloudlet has said so.
package history

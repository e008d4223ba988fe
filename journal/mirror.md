# A mirror that follows, and reports held without a seq

## Problem

A cloudlet's disk held the only copy of its reports. The hubs could tell that a log had shrunk below
the last cut, but could not undo it, nor see a loss since that cut. A site has room for one more small
machine, not two, and must go on taking reports when either is down.

## Who commits first

| Option | Verdict |
|---|---|
| Raft | Two nodes have no majority when one is down. Not built |
| Commit on both at once | Saves one commit of latency, but a plain crash can leave the mirror ahead or parted, so every restart needs the merge. Not built |
| The cloudlet, then the mirror, then the receipt | Chosen. A mirror that is ahead is then proof of a loss |

The store's writer never waits for the mirror. Callers do, so one push carries all that was committed
during the last, and a hung mirror holds no lock. There is one message for catching up, following and
restoring: a run of records with the source's state. The mirror is an ordinary store.

`go test -bench . -cpu 4 ./internal/cloudlet/mirror` runs both sides in one process, over loopback TLS, on one
ext4 disk of a shared virtual machine, without HTTP. The ranges are of three alternating runs, and the rest are single runs.

| | Alone | Mirrored |
|---|---|---|
| 1 caller, median | 0.9 to 1.0 ms | 2.5 to 2.9 ms |
| 1 caller, p99 | 2.0 to 2.3 ms | 4.7 to 4.9 ms |
| 64 callers, reports/s | 17,688 to 19,807 | 8,027 to 9,885 |
| 50 reports/s with a 1 MB photo each, median and p99 | 5.7 and 12.9 ms | 14.9 and 24.2 ms |
| Restoring 120,000 text reports, a day at the mean rate | | 0.84 s |
| Restoring 1,000,000 | | 8.5 s |

Callers that each wait for a receipt go half as fast, since they wait for two commits in a row. While other work
saturated the disk, a lone save took 20 to 120 ms, and the mirror still stayed in step. Two machines, SD cards and
a restore with photos were not measured. A restore syncs each photo in turn.

## An empty cloudlet whose mirror is down

| Option | Verdict |
|---|---|
| Refuse until the mirror is back | Citizens are refused for as long as the second fault lasts |
| Start a new log, and merge later | Receipts 1, 2, 3 would name two reports each, and the merge would change them |
| Start at a seq far above any old one | Scans, cuts and evidence all rest on dense seqs |
| Keep reports durably, answer 202 without a seq, and stay away from the hubs | Chosen |

The same table of held reports then did three more jobs: the losing side of parted logs, an
interrupted restore, and clones.

A first start looks the same as a replaced disk, so `crest mirror add` creates the log.

## Reports that the mirror never saw

At first every restore passed as complete, since a power cut that kills a card is the likeliest restore of all, and
should need no operator. A review reversed that. With the mirror down, a report acknowledged and then lost with the disk
left no trace unless a hub had counted it, which it cannot while the uplink is cut.

| Option | Verdict |
|---|---|
| Trust every restore | Passes as complete after a loss that the mirror had reason to suspect |
| Doubt every restore | A planned swap of a card would need an operator at the hub too |
| Doubt only if the mirror restarted | Misses a cut cable, which is as likely. Not built |
| Trust only a mirror that saw the process end in step, and has listened since | Chosen |

The price is that a machine which dies without closing its connection always needs `crest accept-loss`.

The mirror and the cloudlet share no clock, so they compare durations: how long the mirror has been blind, and how long the new process has
run. A difference under the 3 s for which a starting cloudlet waits leaves no room for a receipt. Doubt is recorded by raising the log's
reach by one. That needs no new state, survives a crash during the restore, and ends as a void and a new identity, like any other loss.

The torture found a false alarm in this. A cloudlet was paused for 5.8 s, said `in-step` on waking, and was at once killed and emptied. The mirror
cannot tell a ping after such a silence from one that a cut cable delayed, so it would not vouch. The mirror was right, and the status wrong: it now says
`in-step` only while the mirror would vouch.

## Parted logs

Letting the mirror always win is simpler. But a cloudlet that was rolled back by a minute, and then ranked for days
without its mirror, would renumber days of counted reports. So the log records the highest cut that a hub
was given, and wins if that lies past the fork.

## Clones

Two real processes from one folder, without a mirror, each took one report an epoch for 14 epochs of 2 s.
They took the link from each other 55 times, and 10 of the 14 latest rankings were complete while lacking
half of the reports. The process that the hub's mark follows sees nothing wrong, so only the hub can fix that.
With a mirror, which serves one process at a time, none of the 14 was complete.

## What the tests caught, and missed

Eight faults were planted, one at a time: no wait for the mirror at a receipt, or at a cut; seqs given by an unconfirmed log;
the loser's reports dropped in a merge; and each of the store's four new guards removed. Seven failed a test. The
one that passed is described in [store-repair.md](store-repair.md).

Two faults were found by reading, and no test had shown either. The keeper stopped at the signal, ahead of the
HTTP server, so a planned stop under load sent its last receipts unmirrored, just before a disk might be
swapped. And a repair made the new file readable before it ended the link, so one answer could have come from
a log with lost reports under the old identity.

A test that swaps disks under load once met a receipt with `"mirrored": false`, with the mirror in step. A
receipt was marked mirrored only if the store's mode had not changed during the save, which was meant to catch a rewind, and
also caught the end of a restore. It now counts rewinds, and 24 further runs met none.

The review found five more, all on the way from a held report to the log. Each but the last has a test that was seen to fail on the code before it.

| Fault | Remedy |
|---|---|
| A held report with another's `id` took over its retry key. The first sender then got 409, and a second merge saved both again | It is saved under an alias, which a retry also looks up |
| A repeated merge doubled reports without an `id` | They get one from their record's hash |
| If numbering held reports failed, cuts went on without them until the next start | A cut numbers them first, or fails |
| A report given up during a merge was hidden by taking the mirror's identity | The side with more voids keeps its identity |
| A merge that failed, as for want of space, let the cloudlet be ranked while it knew that it lacked reports | It holds reports until the merge works |

Fuzzing ran 704,617 inputs through the cloudlet's decoders and 43,630 request series through a real copy, and found nothing.

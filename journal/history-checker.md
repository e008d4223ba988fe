# Judging a cluster from outside

## The problem

`crest verify` and the simulator compare the cluster with `step.Run`. They share its matching and
scoring, and they read the cloudlets' logs, so they cannot see a report that was acknowledged and then
lost, or a mistake that both sides make. The check had to start from what clients were told.

## Choices

**An unambiguous workload, not a second clusterer.** 256 scenes lie 5 km apart, each with one name, and
a ranked event is known by its location. The judge then needs only the definition of a score, about 40
lines. It says nothing of how well real reports are grouped, and merges and splits come only from
rulings. Scenes with under 5 reporters may be absent. The leading scenes come in twins that are always
reported together, so 836 of 2,545 rankings had a tie across the last place.

**Retry until there is a receipt, not a search over outcomes.** A timed-out report may or may not be
saved, and 336,480 of 2,967,686 attempts were left open. Since `seq` has no gaps and a retry gets the
first receipt, retrying gives each log exactly. A ranking that counts a report without a receipt is
passed over, and counted as such. That never happened: all 2,545 were recomputed.

**Cuts are checked, then used.** Ages come from the cuts in `/v1/steps`. Taken on trust they would hide
a report in the wrong epoch, so each is held against the times at which its reports were sent and
confirmed, and against every other step that names it.

**A lost folder forks the log.** Senders are drained before a folder is copied or replaced, so the
shared part is known. A ranking does not say which log it counted. It passes if it is right for any log
that was alive and held everything counted before. A mirrored cloudlet gets no fork and no draining.

**Budgets are checked over every stretch of one epoch,** in fiftieths, from the link emulator's count.

## Planted bugs

Each is a substitution applied with `go build -overlay`. All seven in `planted_test.go` were caught in
both of the last two runs, in 62 to 94 s each. Two earlier plants taught more:

| Plant | Outcome |
|---|---|
| `complete` is true with one cloudlet missing | Never reached a client: the ledger refused the step and the hub exited, which showed as `alive`. The plant now drops the cloudlet from `missing`. |
| A cloudlet's bound on what it left out is one too low | **Not caught,** in 39 rankings. Likely contenders are sent exactly and the floors have slack, so no answer changed. Four tests in `bounds` catch it, as they look at the bounds themselves. The plant is now `<=` for `<` in the hub's pruning. |

A skipped fsync cannot be seen by killing a process, since the kernel keeps the writes. The plant
acknowledges 30 ms before it commits. The real thing needs `--attach` and a machine that loses power:
see [separate machines](separate-machines.md).

## What it found

42 runs, 21 of them with three hubs: 1,469 faults (one for each node struck), 649 rulings, 1,294,713
acknowledged reports and 2,545 rankings, of which 1,177 were partial, 453 revisions and 410 late. No
report was lost or counted twice, no score or ID was wrong, and the fullest link carried 96% of its
budget. The machine was shared and at times badly overloaded, so the seconds below are rough.

26 runs missed a deadline for some epoch. Most had epochs of 5 s or less.

| Finding | Evidence |
|---|---|
| Late epochs held up the regular ranking | Each took 8 to 28 rounds, and regular rankings up to 27 s with every link well. After cfddd25, 0.3 to 2.8 s beside a backlog. |
| A straggler's revision was lost | A late epoch held the only slot for side jobs until the 30 s had passed. Several now run at once. |
| A restarted hub published a ranking that counted nobody | Its 6 s wait ended before cloudlets were back from its crash loop. cfddd25 waits longer. |
| With 1 to 3 s epochs, a dead cloudlet makes the hub skip epochs | The wait for it outlasts the epoch. The oldest came out up to 2 min 49 s late. |
| A running clone can pass as complete | In 9 of 28 episodes without a mirror. Once the hub followed the clone's log, and the original was `data-lost`. See [clones](#clones). |
| A leader cut off from the other hubs at the cut costs more than a dead one | 10.5 to 15.5 s in 6 of 6, against 5.7 to 9.5 s in 18 kills and pauses. |

## Clones

Since 749d598 a hub marks a cloudlet `data-lost` once two processes with its key have each taken the
link from the other. The judge cannot see that moment, since a clone that merely lacks counted reports
is listed with the same reason. So it goes by time: after a clone has run for 10 s, with no other fault
at that cloudlet or any hub, no ranking may count the cloudlet until its loss is accepted.

Of 41 clones without other faults, none was counted in an epoch that ended a second or more after it
started. An eighth planted bug, which never sets the mark, gave 307 violations.

At first the mark was only in the leader's memory. When a noticed clone was stopped and the hub restarted, the next
ranking was `complete` without the clone's report. The judge flags that, but two runs that mixed clones
with hub kills passed: every clone that was then forgotten had met a hub's fault too early to be held to
the rule. Reading the records showed it. The mark is now in the ledger, and outlasts the same restart.

## Late epochs, measured again

At 749d598, which makes up a lag under 5 s in order. The seeds are the same, on a less loaded machine.

| | Before | After |
|---|---|---|
| Longest wait for an epoch, with 1 s epochs (3 runs) | 101 to 169 s | 43 to 75 s |
| Backlog after the last fault, with 3 s epochs (1 run) | Still there at 120 s | Gone at 89 s. Regular rankings took 2 to 9 s meanwhile, so five more epochs were skipped. |
| A straggler's revision lost (seed 3) | 2 epochs | 1, behind six older side jobs |
| A ranking that counts nobody | After a hub's restart, in 3 of 3 runs | Under load, only when the whole fleet restarted at the cut: 3 rankings in 5 runs |

## Bans and photos

Retiring, revoking, tokens, hidden photos and the form came after the judge, and no fault had met them.

**One shape for every decision.** A ban has two requests, each of which took effect at some time between
its sending and its confirmation. The judge objects only to what is wrong at every such time, so it needs
none of the epochs that the hubs report. A probe is dated by `Crest-Behind-Ms`, since a hub that is cut off may
rightly serve what it knew. A ban is lifted only once every hub has been ready, or a request that a
frozen hub left unanswered could undo the lifting.

**A photo carries its report's number,** as 32 black and white tiles that outlast the preview's scaling. The judge
then needs no image of its own, and traces every photo in every ranking of every hub.

The bans held. The photos did not: six of the first seven runs showed an event with another's photo, always around a
merge or a split, and no test had seen it.

| Cause | Seed | Fix |
|---|---|---|
| A merge gave the other part's photos to the survivor's earlier rankings, for good | 47104, 47105, 47108, 47109 | aef9dd7 closes an era at a merge |
| A new leader closed a split's era at epoch 0, so earlier rankings lost their photos | 47107 | aef9dd7 takes the epoch from the announcement |
| A follower's gallery lagged its ledger, and showed the whole's photos for the part | 47107 | 901a90b asks the ledger for the newest split |
| A revision published after a split ranks the part, but got the photos of its own epoch | 47110 | 2df1fd3 goes by the epoch of its catalog |

The second was found by reading a record, so the judge now also requires that a photo stays. Two more planted bugs,
a hidden photo in a ranking and a neighbour's photos, gave 40 and 722 violations.

## What a second reader added

The promises in the docs were listed afresh, and held against what the judge read. These had met no fault:

| Promise | Check | Planted bug, and its violations |
|---|---|---|
| The event stream gives the published rankings, in order, and keeps up | Each hub's stream is held open, and compared with the ledger and with polling | It sends only its first ranking: 82 |
| A viewer reads no phone number | Every other report has one | It is not redacted: 43 |
| A full-size photo is its preview's, and a request is not forgotten | Asked for during the faults, and read from every hub at the end | It has a preview's size: 2 |
| `crest verify` passes after faults | It may skip steps only if a folder was replaced or cloned | |
| A cloudlet can be enrolled for the first time | One joins every run. It is outside the deck, so a seed's faults are as they were | |

The judge at first allowed a full-size photo to fail only with its cloudlet's folder. In seed 49035 a leader that was
cut off showed a preview, and another hub had the preview but not the note of its cloudlet. The request failed and said so. The judge
excused that for a while, which made it weaker, and so it objects again: the fault is rare, and still there. Seed 49514 then failed in the same way with no hub at
fault: a follower was asked 0.1 s after the leader first showed the photo. That was the product's fault, and a hub now waits for the note.

**A restore does not fit the judge,** which requires a ledger without gaps. A separate client ran 36,433 reports through two clusters, of one hub and three, and took the
ledgers back six times under load: by `crest restore`, by an older folder and by an empty one. All 128 rankings equalled its own count. No epoch,
ID or announcement was given twice, revoked tokens and hidden photos stayed so, and a cloudlet enrolled since the backup was listed as missing.

**One in four links on the least budget hides what happens when all are.** Reading the schedule suggested that a late epoch could be put off
for ever if most cloudlets were too slow for it. With two cloudlets of 12,000 bytes and a hub down for 50 s, it was, in 2 of 2 runs: each
try began from nothing and spent the next ranking's budget. Keeping the answers between tries did not cure it. With three, four or eight such
cloudlets it did not show. A late epoch is now put off only once, and two more such runs published them all.

## The checker's own mistakes

- It reported a reused ID that was not. A ruled merge of two far scenes is shown at their midpoint, which on a
  grid can be a third scene, and the commander then ruled on it. It now goes by ID.
- It took a `resolve` that had lapsed to be void from its start, and so missed the event in the rankings before. That takes a ruling that is
  never undone and half a minute more of load, which only a slow run on 2 cores gave. It now goes by the step that announces the lapse.
- It read IDs at the end while a ruling was taking effect. Rulings now stop with the faults.
- Faults of the hubs overlapped so often that the majority was gone and no failover was timed. A fault
  of the leader now waits until the hubs are well.
- It wanted a revision from a straggler whose loss had since been accepted, and which could not give one.
- A fixed 2 minutes for recovery measured the size of the backlog. It now waits while that shrinks.
- One `--slack` loosened both the deadlines and the check on cuts, and also kept the operator from
  accepting a loss. They are now separate.
- A ranking that came out after polling had stopped was timed by the last reading of the whole history, at 5.4 s for 0.1 s (seed 49517).
  It now goes by the end of polling or by its `published_at`, whichever is later.
- With 1 s epochs on 600 ms links the short test took 154 s and never caught up. With 20 ms links it
  takes 28 s on 2 cores.
- It read the calls a fixed time after the load, although a link of 12,000 bytes could still be sending them as fast as its budget allowed. `awaitCallLines` now waits while the line
  shrinks and each such link carries over a sixteenth of its budget. A lost call or a stall still fails. A model that reviewed this noted that the wait had no fixed end.
  It has its 2 minutes again, for the lines and the quiet together. Only a line that needs longer, at 80 bytes a call on a twelfth of its budget, gets that time, fixed beforehand.
  Counting only the ticked calls as owed was tried first, and was wrong: half of the scenes' texts are pleas, and share their line.
- It took people for a closed event's earlier reporters up to an epoch after their reports had left the window. It now goes by the cuts, unless a step of the ruling's first epoch lacked a cloudlet, or the log has forked.

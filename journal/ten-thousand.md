# Ten thousand real cloudlets

## The question

Only the simulation had run 10,000 cloudlets. Carrying the line on from 1,000 real ones gave 2.4 GB at the hub, mostly a QUIC transport for each link, and each renewal of the
budgets' lease rewrote every account. Both went with the [new link](link-handshake.md). The goal is a worst delay of 2.5 s and 1 GB, with 1% of the fleet failing in every epoch.

## The run

At "Let many cloudlets of a benchmark share a machine", before calls. 40 machines of 8 cores with 250 cloudlets each, and three hubs of 8 cores, across a 600 ms round trip with 2% loss
each way and an MTU of 1,500. Links were not shaped. 2 warm-up and 10 timed epochs of 30 s, each with five minutes of 2 million reports an hour. Around each cut, 100 cloudlets were killed or paused for 10 s.
The leader was killed at the eighth timed cut. It was run once.

| | |
|---|---|
| Reports, rankings checked, violations | 2,000,000, 37, 0 |
| With no fault (the second warm-up epoch) | 1.7 s |
| First ranking of the nine other epochs, by the hub's log | 1.6 to 3.1 s |
| Until a client had every healthy cloudlet: median | 3.0 s |
| The same: worst | 16.6 s, and 16.7 s at the failover |
| First ranking after the failover | 4.7 s, lacking 104 |
| The leader's peak memory, and CPU an epoch | 1,131 MB, 33 s |

Both goals are missed.

## Where the time goes

- The last push is taken in at 1.1 s, where the first arrives at 0.3 s. One goroutine decodes them all, and looks over the whole fleet after each batch.
- Going on without the dead, and the commit, take 0.3 to 0.45 s each. A step lists 10,000 producers and marks, as JSON.
- A third of the leader's CPU is the collector. A third of that scans stacks, since the hub still has four goroutines for each link.
- The two 16 s epochs are revisions. A healthy cloudlet that missed the first ranking came in only with those that restarted 10 s later. Why was not traced.

None of this calls for a second tier. Decoding on all cores, marks as differences and no goroutine for an idle link come first.

## The hub's side on one machine

`go test ./internal/lab/swarm -bench Swarm -benchtime 1x -v -epochs 5 -kill-at 5` runs three real hubs of 8 threads. The 10,000 cloudlets share one process, with the real link and rounds,
600 ms and 2% loss. It gave the same 1.2 GB and 33 s of CPU as the real fleet, so it can stand in for that. On a busy machine it collapses, and shows only memory.

| Cause, from its profiles | Change | By itself |
|---|---|---|
| Six goroutines a link, not four: the ranking's reader, the dispatches', the memo's, the calls' and two of the gallery's. Scanning their stacks was 17 s of the collector's 45. | A link starts a goroutine only while a message waits. Open questions and silent streams hold a callback. | With the next row, the collector fell from 23 to 27 s in 40 to 4 to 5 s |
| Above 256 MB the heap was collected at a fifth's growth, which suits a gazetteer and not a heap of pointers. | A budget that grows with the fleet | |
| Each hub took 57 ms to decode a step's command. The first reader of a ranking then read the step back from the disk. | A faster decoder, and the last steps kept in memory. A Learn no longer rewrites the marks. | Decoding 57 to 11 ms. A Rank's commit 120 to 250 ms before, 70 to 120 after. |
| Some lease was always low, so the budgets were renewed without pause, each time copying all accounts twice. | No copy, and a rest of 200 ms | 1.2 GB less garbage in 2 minutes, shared with the next row |
| Each change of the ledger copied all marks, and enrolled the fleet again. | Neither, unless it has changed | |
| Answers were decoded on one goroutine, a bit at a time, each with a new inflater. | All cores, a byte at a time, and pooled | Not timed alone |

99e6ec7 and f941f6e ran alternately on an idle machine of 32 cores, three times each. The gallery's goroutines, and a cheaper look over the fleet, came after.

| | Before | After |
|---|---|---|
| The leader's CPU an epoch | 32 to 38 s | 17 to 20 s |
| Its peak memory | 1,205 to 1,220 MB | 983 to 1,024 MB, on a budget that is now 100 MB lower |
| First ranking, with 1% failing | 2.2 to 4.2 s | 1.7 to 2.5 s |
| Until it had every healthy cloudlet | 2.5 to 10.5 s | 1.9 to 8.2 s |
| With the leader killed | 4.8 to 10.9 s | 4.5 to 6.3 s |

Marks as differences were not built: every mark changes in every epoch, and encoding them takes 13 ms beside the other parts.

What is left is in the rounds. In most epochs a few healthy cloudlets miss the first ranking. Their revision waits for a push that seems to be asked for only after the cut,
and then for 0.4 s of Rank. The cloudlets' one process is also short of CPU when the catalog arrives, so this may overstate it.

## The second real run

At "Journal the trail, and the splits that the next sample takes back", as the first, but with calls. The hubs' records were lost when they were collected, so no ranking was checked,
and these are from the hubs' logs alone.

| | |
|---|---|
| First ranking of the nine epochs with 100 dead and no failover | 1.7 to 2.4 s, lacking only those |
| The first two loaded epochs, with no fault | 3.1 and 3.4 s. The push was in at 0.6 to 0.8 s, and a recount then took 2.2 to 2.5 s |
| The failover | A leader at 1.0 s. A ranking at 4.7 s that lacked 18 healthy cloudlets, and all at 8.6 s |

## Two squares

With 9,000 cloudlets the swarm's rankings had come to take up to 9.7 s. A profile of a leader of 10,000 on an overloaded machine, 260 CPU seconds in all, showed:

| Cause | Its share | Change |
|---|---|---|
| A reader for each cloudlet and epoch, each hashing every site, on the one goroutine of the rounds | 14 s | One reader for all |
| The check of who hears whom searched a list for each cloudlet | 8 s | A sorted list |
| Each packet read the clock many times for its budget | 11 s | No clock while the budget is far from spent |
| Each copy of a hello had its signature checked | 13 s | The last good one is remembered |

They were not timed one by one. One run of 17ca3f32 on an idle machine, with 10,000 cloudlets, epochs of 30 s and the hubs being profiled:

| Until a client had every healthy cloudlet | |
|---|---|
| The first catalog | **16.1 s** |
| No fault | 0.94 s |
| A hundredth failing at the cut | 1.55 and 1.63 s |
| The leader killed | **10.8 s lacking 746, and not all by 22 s** |
| The leader's peak memory, and CPU an epoch | 1,392 MB, 26 s |

The run was stopped before its rankings had been checked. Runs of 200 and 2,500 cloudlets were, and were right.

At the failover half of the pushes were in at 2.8 s, and the hub then waited for moves. The swarm's cloudlets kept no books, which is the likely cause. They do now.
On a busy machine the same swarm showed a hub's rate falling to 200 KB/s on loopback, and taking 10 s to come back. [One cause](shared-lines.md#falls-in-error) was fixed after this run. Neither miss was measured again at 10,000.

## Six more runs

Each had 10,000 cloudlets and epochs of 30 s, on a virtual machine of 32 cores that ran nothing else. But its host had other tenants, and only one run got its cores. Cells are seconds until a client had every healthy cloudlet.

| Commit | Cores waited for the host, s | From cold | No fault | A hundredth failing | The leader killed | CPU-s an epoch | MB | Checked |
|---|---|---|---|---|---|---|---|---|
| 90ad52e3 | 0 | 4.6 | 1.0 | 1.8 | 4.4 | 18 | 1,364 | yes |
| 90ad52e3 | 219 | over 22 | 13.4 | 5.6 | 7.4 | 54 | 1,433 | yes |
| 90ad52e3 | 393 | 4.4 | 0.8 | 1.4 | over 22 | 23 | 1,376 | no |
| de762938 | 340 | over 22 | over 22 | 20.2 | over 22 | 34 | 1,433 | yes |
| de762938 | 528 | over 22 | 7.6 | 2.7 | over 22 | 41 | 1,365 | no |
| de762938 | 787 | over 22 | 20.3 | 19.2 | over 22 | 41 | 1,464 | no |

So with its cores, the cold start and the failover fell from 16 and over 22 s to under 5, which still misses the goal of 2.5. **The later commit has no such run, so these cannot rule out that it is slower.**
Side by side on one busy machine, 3,000 cloudlets took 2.7, 0.7 and 7.9 s (cold, no fault, leader killed) with the earlier code, and 1.1, 0.7 and 6.6 with the later. One after the other, under unequal load, 5,000 took 6.3, 1.0 and 4.3 s, and 20.4, 3.1 and 5.6.

A starved machine does far worse than its lack of CPU explains. A profile of 5,000 suggests why: cloudlets whose answers are overdue search, the followers forward their hellos, and the leader makes new handshakes while it is already behind.
The leader also checks each hello's signature twice, at its port and for its link. Neither was changed.

## Three more runs, at 83565645

The host was busy again: the machine's cores waited for 300 to 860 s a run. Warm epochs took 19.0 and 5.5 s, 19.1 and 2.6 s, and over 22 s twice. Failovers took 5.5, 10.4 and 10.3 s. All 59 rankings that were checked were right.
No run since 90ad52e3 has had its cores, so a regression is not ruled out.

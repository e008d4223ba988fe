# What grows in a hub's heap over two weeks

A simulated fleet of one hub and three cloudlets grew from 179 to 207 MB between its second and last quarter. We ran it again (seed 2), with a heap profile every six hours, for 11 days.

| MB, by the package that allocated it | Day 1 | Day 11 | Bound |
|---|---|---|---|
| `hub/calls`: Pebble's cache and memtables, two filters | 25 | 87 | About 110 |
| `hub/ledger`: mostly sample texts, and zstd's encoders | 17 | 52 | 80,000 texts and 30,000 photos' reports |
| `step/feature`: words and readings at hand | 8 | 19 | Fixed room |

From day 4 to day 11 the total stayed between 150 and 210 MB, but for one reading of 279. So the slow growth is caches filling towards their bounds, which a small fleet takes weeks to do.
The ledger's note of each step does grow for ever, by about 120 bytes. A sample text takes about three times the bytes that its limit counts, so 80,000 take about 70 MB.

One thing had no bound. On day 11, 100 minutes after a restore had made the hub sort all calls again, Pebble held 1.6 GB of memtables. The index lifts Pebble's limit on them so as to outlast a full disk, and nothing else held the sorting back.
The writer now waits for the disk beyond four memtables (`calls.TestAWriterThatOutrunsItsDiskDoesNotFillTheMemory`). Why they had not been flushed by then is not traced, and the long run was not repeated.

## Caches that follow their use

Once an hour the index of calls now flushes its memtable and empties its block cache, and the hub forgets its reader's words. The index's bitmaps grow with its messages, and the gallery forgets a text's vote once that has left the window.

We ran the same fortnight again, with seed 1, and stopped it after 11.75 days. The nodes held 60 to 80 MB on the second and third days, a median of 148 in the second quarter, and 167 to 195 on the eleventh day, with more just after a restore. **So the check of level memory would still fail.** The step to 148 came with a third cloudlet and a restore. What still grows is no cache:

| MB on day 10.5 | |
|---|---|
| 30 | Sample texts, at about 900 bytes each. This fleet adds ten an epoch, so it reaches their limit after four weeks. A fleet with 25 busy events does so in two days. |
| 32 | Two memtables of full size, once a restore has had all calls sorted again. Pebble never shrinks them before a restart. |
| 6 | The cloudlets' indexes of their reports. |

A lower limit on texts, or one by age, would pass the check. It would also take the texts from old events' pages, so it was not built. Reading old texts from the disk would keep both, and is what is left to do.

## A region's hub

A hub of 1,000 cloudlets took 1.0 to 1.2 GB after three epochs. A profile of 100 cloudlets in 30 districts, after 28 true epochs, showed that it would have gone on growing for hours:

| What held it | MB before | After |
|---|---|---|
| Each cached step was a pointer into the whole of its command, with every text and the state | 25, and the states | Under 2 |
| Compiled schemes: one for each of the leader's last 32 rankings, and one for each ranking in which the gallery still sought a photo | 53 | about 19 |
| **The hub's whole heap** | **252** | **173** |

Those two grow with the catalog, so they are about ten times as large in a region, which was not run for that long. Snapshots and schemes now leave the ledger's caches after six minutes without a reader, and the leader keeps the schemes of two epochs.

# What a lone report writes to the card

The log has since become [a file that only grows](report-tape.md).

## The problem

At the daily load each report has a commit of its own, and the goal is 12 KB for it. We counted the sectors written to a loop device with ext4, for 1,024 lone reports after 120,000: 32.5 KB each.
That is bbolt's pages and the two witnesses. They came back to back, so the file system's journal is shared by more reports than it would be at 1.4 a second. `write_bytes` in `/proc` gave 261 KB with the tail, since it counts whole folios: do not use it.

## A tail file, which did not ship

691320d8 writes a commit that only adds a few reports into one page of `reports.tail`, and the next commit of any other sort takes them into bbolt. Reads and repairs see the tail. 6a20a8f3 takes it back.

| | KB a report |
|---|---|
| bbolt alone | 32.5 |
| With the tail | 12.8: its page, two witnesses, and a 64th of a full commit |

It misses the goal, and five fault tests of the store fail, because they take `reports.db` for the whole log or expect a lone report to touch it. The others pass. Those five need replacing and an independent check,
and the tail needs tests of its own for torn and damaged pages, and a torture. A receipt rests on it, so it waits for those.

To get under 12 KB, a tail commit must skip the inner witness. The outer one then has to notice a lost last page alone, which is weaker if both are lost.

We did not build the other design, unsynced bbolt commits behind a write-ahead log: after a power cut, a read-only export could not open the file without mending it.

## The other goals

On a machine at a load of 40 to 60, so only CPU and memory mean much. Every report of these benchmarks is a call from a new reporter.

| | Before this work | After | Goal |
|---|---|---|---|
| CPU for a report, `BenchmarkText`, 256 senders | 405, 360, 373 µs | 343, 280, 343 µs | 133 µs, for 15,000 a second on 2 cores |
| Peak memory, `BenchmarkPhotos` | 288 MB | 285 MB | 150 MB |
| Its p99 | 232 ms | 189 ms | 50 ms |
| Ready after a restart, with a day's log | | 0.7 s | 2 s, with 30 days' |

The second opinion first made it worse, at 464 to 519 µs against 399 to 432: each report there has a word never seen before, and was [read three times](second-opinion.md#reading-once).
Of 127 MB of live heap in `BenchmarkPhotos`, 28 MB were the table of callers and the queue of calls, 21 MB votes, 16 MB the reader's caches, 13 MB the linear model and 12 MB readings that a burst had left behind. Those are now dropped.

## Later: the tape in a whole fleet

The tape's 16.2 KB was measured in a fleet of one, where the cloudlet keeps every edition of the hubs' memo. Among 400 it keeps few.
These are 280 generated reports at 1.4 a second, after 120,000, on ext4 with the witness, in one run each.

| KB a report | As ext4 comes | Mounted with `commit=60` |
|---|---|---|
| In a fleet of one | 18.0 | |
| In a fleet of 400, of which it alone runs | 14.6 | 12.2 |
| The same, with the file grown 64 KB ahead (07f4ab94) | 13.7 | 11.1 |

Growing the file ahead was taken back (14cd9fc3). On a full disk its zeros took the room that is kept for pleas, as `TestPleasAreSavedWhileAnotherProgramTakesEveryFreeByte` showed.
`TestNoDamageStopsAStartThatLacksRoomForARepair` failed too, since it noticed no damage.

**The goal is missed.** A receipt needs two synced pages, which are 8.2 KB, and ext4's commit every 5 s adds about 3.5 at this load.
A direct write of one sector for the witness would take 3.5 KB off the count, and nothing off the wear, since a card writes whole pages. We did not build it.

# Counting every report, with one queue

## The problem

A partial ranking was revised only for 30 s. Reports from early in a cut that outlasted the window were in no ranking, ever: 659 to 1,518 of
about 24,000 in three torture runs of e62e221. Revisions, late epochs and fallbacks each had rules of their own, with 23 durations among them,
and a 12 KB link could be starved by them after a fault.

## Which epochs to revise

1. **Every partial epoch.** A day's cut is 288 revisions, each asking the whole fleet, since the hub does not keep answers that long.
2. **One for each window's length.** Every report is then counted, but some only in the last epoch of their window, at a sixth of their value. A school with 200 reporters
   could still miss the top 25.
3. **One for each half window, and only where there are reports.** Chosen. A report counts at half value or more.

To find those epochs without asking about each, every answer carries one more number: the newest epoch, at least half a window back, in which the cloudlet saved
anything. The ledger keeps each cloudlet's uncounted stretches of its log, as sequence numbers with that epoch. A ranking takes out what it counts, and what is left names
the next epoch to revise. A quiet night costs nothing, and a new leader goes on from the ledger.

Keeping the list by epoch, and not by position in the log, was the first plan. It cannot tell an empty stretch from a full one.

## A revision that loses a producer

A revision used to need all former producers. If A was cut off on Monday and B is gone for good on Tuesday, A's reports would wait for ever. So a past revision may do without
a producer that has been gone for 30 s, but only to count reports that no ranking has. B's are in the revision before.

## The queue

One list of jobs, newest epoch first. It rests while the next ranking needs the links, and starts a job only if each link has room for two more of 3 KB.
On a 12 KB link that may never be so; one job then starts every third epoch. This replaced `fallback.go` and `side.go`.

## Restores

The first version gave up on epochs that a lost ledger might have published, since a published revision must never change. The torture then showed 117 to 370 uncounted reports
at each of five cloudlets that were cut off across a restore.

| Option | Verdict |
|---|---|
| Count them in the first new epoch | It moves cuts, and shows old reports as fresh. |
| Number revisions from the count of lost ledger entries | Not known when the witness is lost too. |
| Number them from the milliseconds between the epoch's start and the restore | Chosen. No ledger commits a revision each millisecond. The numbers are ugly, and rare. |

The hubs cannot know what the lost rankings counted, so some events are announced as `late` that were shown before the restore.

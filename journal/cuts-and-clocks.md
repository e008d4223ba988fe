# Cuts that never change, without a sync at the cut

## Problem

A cut must be durable before it is sent, and the ranking waits for it. A cloudlet must also give the
same cut for a past epoch after being cut off, restarted or rebooted, whatever its wall clock says.

## Stamps instead of stored cuts

Storing a cut for each epoch needs a running process at every epoch's end, and a store that knows the
epoch length. Instead each report is stamped in commit order with the hub's time, never below a
*floor*. The cut for t is the last report stamped before t, found by binary search, and is final once
the floor reaches t. Any moment can be asked for, the learning cut included.

## Keeping the floor durable

| Option | Verdict |
|---|---|
| Commit the floor at t | Two syncs on the ranking's path, by every cloudlet at once. A lone commit took 0.7 ms on our idle disk; a field SD card, or a thousand processes on one disk, was not measured. It remains the fallback |
| Commit nothing, and trust the monotonic clock | Right until a reboot, after which a slightly earlier anchor could stamp a report before a cut already sent. Not built |
| Commit a *promise* of t, 0.25 to 1 s ahead, and raise the floor in memory at t | Chosen |

After a restart in the same boot, the floor rises to the promise or the present, whichever is earlier.
After a reboot it rises to the promise, which is past, since the store does not open until the boot is
1 s old. `BenchmarkCutDelay` returned the cut 0.96 ms after its moment at the median and 1.14 ms at
worst, of 20. A cut also waits for a commit that is already under way.

Clock samples that move the anchor by 25 ms or less are not synced, so "the present" above has those
25 ms added.

## Which sample to believe

A sample is wrong by at most half its round trip, and an anchor's error grows by 100 parts in a million.
A sample replaces the anchor if it is now the more precise, or if the two cannot both be true. We
considered replacing the anchor whenever it falls outside a sample's bounds. On a fast link, 5 ms of
drift would then let a sample that sat 2 s in a queue move the clock by 1 s.

## Cuts that cannot be vouched for

Reports of a boot that never heard the hub, and reports stamped over 1 s late because the hub's time
was set back, leave a *gap*. A cut in a gap is `ErrNoClock`. Its position is still fixed and returned,
so later epochs can age their reports. At first a hub that once gave a time years ahead left the cloudlet
missing until its log was replaced. Stamps over an hour ahead are now [taken back](store-repair.md).

## What the tests missed

The random history test (40 seeds of saves, samples, failed commits, restarts and reboots, in virtual
time) caught a floor that ignored the promise, and one that took it whole. It did not catch dropping
the 25 ms, or never saving a corrected anchor: both need a correction between promise and cut, then a
restart and a save at once. `TestACutMadeByACorrectedClockSurvivesARestart` does that, and catches both.

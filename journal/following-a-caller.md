# Following a caller for as long as the call is open

## The problem

A cloudlet names its writers, and the hub says which have called. The hub looked back only three hours. In a simulated fortnight, 226 words of callers were in no row, and a region's pleas stay open for days.
The three hours were in four places: the look-up, the filter before it, the span that a cloudlet derives from a caller, and a limit of 24 hours on what a restarted cloudlet names.

A second fault lay beside it. A call that was over ten minutes late was told to every cloudlet, since the hub had forgotten the names. Were 800 cloudlets dark for 36 hours with four calls an hour each, that would be 115,000 callers, or 1 MB on each of 2,000 links. The goal for a link is 4 KB an epoch.

## Whom to follow

| Option | Verdict |
|---|---|
| Everyone who has ever called, as the call's own cloudlet does | Rejected. A contact would be followed for ever too, and a former caller's report of a fallen tree would get an open row |
| **Whoever has a row that is not closed, or was closed within three hours of the word** | Chosen. The hub reads the sender's rows only when a name matches, and the messages on the link are the old ones, so an earlier release's cloudlet gains too |

The filter now has every caller since the start, in one bitmap where it had two generations. The length of a name follows the open rows.

## Late calls

| Option | Cost | Verdict |
|---|---|---|
| Tell every cloudlet | 9 bytes on every link for each late caller | Kept only for calls from before a restore or an upgrade, whose names the journal lacks |
| Have cloudlets name their writers again | About 5 KB a link for 72 hours, each time that one of 120 districts returns | Not built |
| Keep the names in the leader's memory | None on the links | Not built. The region loses its leader at landfall, just before the late calls come |
| A key in the index for each name | A write for each report, at every hub | Not built |
| **Commit the names every five minutes, and read through them for late callers** | About 3 bytes a report in the journal and in the index | Chosen |

An earlier entry rejected keeping names as 5 GB a week. That is the daily case's figure, where the calls themselves take several times as much. In the region's peak it is 50 KB an epoch.
A search reads all names since the oldest late call, so the pause after it grows with what it has read.

## What the test of a long cut found

After a cut of days, the cursor of the calls passes the backlog before its writers are named. A restart then named only the last three hours. A cloudlet now keeps one time in a file, up to which the hubs are done with its names, and renews that hourly.

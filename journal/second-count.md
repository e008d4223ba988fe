# A second count behind a shared terminal

## The problem

Twenty of 40 cloudlets stood behind one undeclared terminal of 128 kbps, and a third of 250 events gave way to new ones in each epoch of 30 s.
On real processes one ranking in four took 9.5 s. The same scene in virtual time (`churningMesh` in `lab/sim`) took up to 38 s.

Printing what `Rank` learnt after the cut showed the cause. Some 80 new events together made the divided guard of the whole earth surge. `Rank` founded them all,
and sent 2 KB to each cloudlet for a second count. The heaviest of them had a quarter of the threshold, so that count could not change the ranking.
The 40 KB overflowed the terminal's queue, a cloudlet lagged, and going on without it changed the catalog for all again.

## What each change gained

Sixty epochs in virtual time: new events 1, 3, 6, 9 and 15 s before the end, two seeds each. The times are until the ranking is complete. The changes add up.

| Change | Median, s | 90th percentile | Worst | First rankings with `unresolved` |
|---|---|---|---|---|
| None | 2.96 | 12.8 | 37.8 | |
| After the cut, a change to an event of under half the threshold waits for the next `Learn` | 1.66 | 2.98 | 5.9 | 11 |
| It stays if the count needs it to prove an undivided guard light, and a crowded line gets no copies of a draft | 1.66 | 2.59 | 6.8 | 16 |
| A push is coded although its draft is unacknowledged, and its first probe waits for at most 1 s of queue | 1.66 | 2.64 | 5.3 | 15 |
| That probe also on a swamped line (120 epochs) | 1.59 | 2.62 | 5.0, then 3.9 | 29 of 120 |
| By itself: no copies of a draft | 2.89 | 13.1 | 21.3 | 19 |

The reports of an event that waits are left out of the surges of divided guards, or each such ranking would list a group that is none. They still count under their guards.

## Wrong guesses

- The second count seemed bound by its bytes, so a denser coding seemed the cure. Half the bytes would still have left 5 s.
- Keeping only the events under guards that had *surged* seemed enough. A guard can be heavy with two light events and no surge, and was then listed as `unresolved`.
- A trace of one link showed what no figure had. When the push followed its draft, the lane sent that draft twice more, into the queue in which it stood. And it sent the push itself
  without spare packets, since the two together were over the limit for a crowded line.

## Later

A link without a declared terminal was made slower to believe in a crowd, for the daily case's sake. Three of 120 epochs then took 4.2 to 6.8 s. Traces showed a draft that was lost twice, and then waited 3 s for a probe,
since only the push itself counted as awaited. With that mended, and two copies of such a resend, the median was 1.62 s and the worst 4.7 s.

On real processes the worst of four epochs was 3.3 s in each of two runs.

## What is left

Two epochs of the 120 take over 4 s. Both are the second from cold, when each push has 1.6 KB.

## Among 1,000 cloudlets

On 13 machines, two first rankings of the state case (seed 93101) took 16.6 and 11.9 s. Each seemed to wait for one straggler. The simulator showed that both were second counts, which a lead of 120 s makes likely while a storm is young.
Their roofline is about 4.5 s: 1.7 s to hear the fleet, 1.5 s for 1,000 questions of 360 bytes to leave the hub, and the answers.

| Change, in virtual time | A surge among 200 cloudlets, s | Seed 93101, s |
|---|---|---|
| None | 5.5 | 8.7, 8.0 |
| No spare copies of the questions. Not kept. | 4.7 | |
| **A spare piece no longer gets the place of one that was acknowledged unsent,** which was minutes old, and so before every first copy | 4.6 | |
| With that, the slowest links are asked first, and after 4 s the last fiftieth is left to a revision | | 8.4, 6.8 |
| And the hub no longer halves its line's rate. These first rankings lack four and two healthy cloudlets, mostly on slow links. | | 5.9, 5.1 |

The last two were not run apart. Calling a link silent as soon as it had sent nothing since the cut gained nothing, and was taken out. The first two rows among 200 were run with it.
A trace showed two more costs. The hub had halved its line's rate, for losses that were not the line's. And one late answer renews the second for which the hub waits on shared lines, so the count began at 2.6 s.

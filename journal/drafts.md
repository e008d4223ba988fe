# Drafts: the push goes ahead of the cut

## The problem

The daily delay had grown by 0.1 s since e62e221. A build with timestamps at each stage, on 80 real cloudlets, showed where. The cut's fsync was
already ahead of the cut, and building a push took 3 ms at the median. Calls were not in the way: the last push arrived when its own bytes said it would.
But the busiest cloudlet on 64 kbps pushed 1,500 to 2,000 bytes, and its push arrived at 0.59 to 0.65 s. Seven tenths of that was the sample of unmatched votes since
the learning cut, at 19 bytes a vote. Nearly all of it, like nearly all of the sums, is known seconds before the cut.

The floor is 300 ms one way, 19 ms for one small packet at 64 kbps, and 30 ms for the spare that some link of 400 always needs.

## The design

Before the cut a cloudlet sends its reply as it stands. The next reply to that question gives only the rows that have gone or changed.
The hub rebuilds the whole reply, so the proof never sees a draft, and one that is wrong or outdated costs only bytes. The cloudlet looks 3 s before the cut, and then
each time that half is left. Streaming only the sample would have needed a message of its own, and left 400 to 800 bytes of sums and ceilings at the cut.

## Measured

`crest-bench compare`'s replay of crest alone: 400 cloudlets, seed 9102, four measured epochs, 200 replays, one run each. Computing is free. A push has a
draft if it takes at least so long to cross its link.

| Drafts | From | Median / p99, ms | IP bytes | Median with 5% lost in fades of 30 ms |
|---|---|---|---|---|
| None | | 431 / 458 | 3,863 | 1,209 |
| Coded, at the last moment (51fe0fe) | 30 ms | 360 / 381 | 3,996 | 1,118 |
| The same | 15 ms | 346 / 376 | 4,097 | 1,210 |
| Plain, about 1.5 s ahead | 30 ms | 361 / 393 | 3,785 | 1,093 |
| **The same** | **10 ms** | **347 / 378** | **3,761** | 1,066 |

The first guess was that a draft must buy time with bytes. But one that leaves early has time for a retry, so it needs no spare packets, and those more than double a push.
It takes fewer bytes than none. If it is still unacknowledged at the cut, the lane backs it with copies. A cloudlet that gains 30 ms of new bytes
after its plain draft, as in a surge or a shortened epoch, sends a coded one too. The table's last row had 10 ms for that as well.

Spreading spare packets over 20 ms in place of 60 gained 14 ms in the last row, and nothing in the first, second and fourth. It was left, since
fades of under 30 ms were not measured. Nothing changed with fades of 300 ms, where the median stays at 1.55 to 1.6 s.

A summary now names the buckets that have gone and the levels that have changed, where it gave two bits for each. That is what keeps a quiet cloudlet's 400 ceilings out of its last packet.

## With 400 real processes

The daily command, alternately with e62e221 on an idle machine of 32 cores, three seeds, four timed epochs each. The median was 0.73, 0.60 and 0.59 s, against 0.64, 0.62 and 0.58.
**That is level, not faster, and misses 0.5 s.** The run itself keeps 24 cores and one disk busy, and every stage but the link waits for them. Milliseconds, over the twelve epochs:

| Stage | Now | Its floor | e62e221 |
|---|---|---|---|
| The latest cloudlet's cut, which queues behind its reports' commit | 72 to 113 (the median cloudlet's, 7 to 26) | 0 | |
| Building the push, at worst | 17 to 38 | 1 | |
| The last push has arrived | 420 to 480 | 350 | 470 to 520 |
| Proof and Rank | 50 to 120 | 22 on an earlier commit, in the simulation | about 35 |
| Packing; the ledger's two syncs; the witness's two | 6 to 17; 42 to 113; 19 to 48 | 3; 2; 2 | 60 to 110 with the reading |

The drafts won 50 ms over e62e221, and Rank gave them back. Its time after the last push is spread evenly: weighing the latest sample, the guards' proof, and the trail of counted reports.
The first could use the drafts, and the last needs only the scheme, so both could be done before the cut. Neither has been. Two epochs took 1.8 and 2.1 s, probably for a second push.

With 80 cloudlets at the same load each, on 8 cores that they do not fill, the machine is out of the way. Three seeds of two timed epochs each gave 0.40 to 0.42 s, against 0.41 to 0.43 s
for e62e221, and 0.50 to 0.58 s before drafts. The last push arrives at 0.37 s, against 0.39 to 0.42.

## Less after the last push

Timers in the simulation, at 400 cloudlets, split the hub's 40 ms after the last push: 11 to 13 for weighing the early sample under the guards that had gained since, 9 for the proofs,
15 to 17 for the result (of which the trail is 8 to 11), and 3 to 4 for listing each event's holders. The first now lists its guards before the cut, and weighs only those that have gained enough to be a surge:
under 1 ms. Holders are listed after the commit. A simulation with surges gave the same rounds and bytes. This has not been timed on real processes.

## Long drafts leave earlier, and not together

Nearly every draft left 1.5 s before the cut. Twenty of 1 KB take that long to cross a terminal, so one loss put a draft in front of its push. A draft of 600 bytes or more now leaves 3 to 8 s before a five-minute epoch's end, by a hash of the cloudlet's ID.
With a fifth of the state case in virtual time (seeds 21 to 24, 16 epochs, no faults), the mean delay went from 1.44 to 1.26 s and the worst from 2.58 to 1.92 s, for 70 more bytes a cloudlet and epoch.
Spreading them over the last two seconds was the first idea. It would have made half of them later.

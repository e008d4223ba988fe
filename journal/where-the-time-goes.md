# Where the time goes

## The questions

1. **Where does the whole region's time go, on real processes and in true epochs?** Only virtual time had had 2,000 cloudlets, and computing is free there. The live runs had 1,000, in epochs of 60 s.
   2,000 cloudlets need 50 GB of their own, and wake in the same millisecond. On one machine they would queue for the hubs' cores, and that queue would hide the shares that are asked for.
   The smallest cluster for that is nine machines of 8 cores. Three have a hub on 4 cores, with its line and its client on the rest. Six have 333 cloudlets each.
2. **Where does it break first:** with more reports, with more cloudlets, or with traffic that it handles badly? Each such run takes nine machines too. Three of them ran on a second nine, beside the first question's run.
3. **Do the new formats keep every receipt and decision through real power cuts, at a mirror too?** A killed process keeps what it had not synced. It takes three hubs, four cloudlets, a mirror and a client, of one or two cores each.
4. **Does the first table still hold after the changes to failovers and to the first read?** It takes the nine again, with the same workload.
5. **Where does the time go with real TCP and 1% loss between the hubs, over ten epochs, while districts return one by one? And what do the fixes gain at that size?**
   It takes the same nine machines, for the same reason: once before the fixes, once among them, and once after.
6. **Does five times the peak still fill the leader's line, and with what?** The nine again, for three epochs. Virtual time takes 10 GB and ten minutes for one epoch of the peak itself.

## The run

It has the full size: 2,000 cloudlets, 300 districts, 200,000 reports an hour with all their photos, and three hubs 600 ms apart, each behind its line. 800 cloudlets are dark at the second and third cuts. The leader's site is lost for good at the sixth.

```sh
crest-bench generate region --case region --dark 0 --duration 40m --seed 700101
RUN="region --start $START --epoch 5m --warmup 0 --epochs 7 --hubs 3 --hub-rtt 600ms --district-k 10 --photos photos --photo-share 1
  --calls 0.005 --dark 0.4 --fail-leader lose --fail-every 6 --settle 60s --seed 700101 --cluster marisol --crest bin/crest --dir out"
crest-bench host $RUN --node h0             # and h1, h2
crest-bench host $RUN --parts 6 --part 0    # up to 5
crest-bench gather region records --crest bin/crest
```

`gather` prints the phases, the shares and the last cloudlets. They come from three sources:

- The leader logs each message of the rounds (`CREST_TRACE`).
- The emulator notes when each packet was sent, and when it arrived.
- Every 5 ms, the benchmark reads each hub's CPU clock, its threads' states and its line's queues. It does the same for one cloudlet in twenty, around the cuts.

The machines are virtual, and their hosts took 3% to 17% of their time. Their clocks differed by up to 0.1 s. `gather` corrects that for the cloudlets' packets, but not in a failover, and not between hubs. Links are emulated, and the photos are 1,024 synthetic ones.

## The limit

**1.55 s.** A twentieth of the cloudlets are 900 ms away. The smallest push takes 30 ms more at 22 kbps. A commit takes a round trip to another hub, 600 ms, and about 20 ms on the line. Computing and reading count as nothing.
All pushes together fill the leader's line for about 0.5 s, which fits within the slow links' 0.9 s.

With the site lost, the limit is the same if a hub could know of the loss after one missed heartbeat: 0.3 s, a vote of 0.6 s, and the commit. No safe timeout is that short. With today's election of 3.0 s, it is **3.6 s**.

## The first table: 8af6d622

No violation was found in 116,667 reports, 21 rankings and 6,000 of districts. [The independent count](independent-count.md) agreed with every one. Times are seconds after the cut. Three figures are half of the machines, 90%, and the last.

| Epoch | 1 | 2, dark | 3, dark | 4, all back | 5 | 6, site lost | 7, two hubs |
|---|---|---|---|---|---|---|---|
| **First read of a ranking with every healthy cloudlet** | **2.17** | **2.15** | **2.69** | **3.06** | **3.61** | **6.01** | **3.54** |
| Times the limit of 1.55 s | 1.4 | 1.4 | 1.7 | 2.0 | 2.3 | 3.9 | 2.3 |
| Learn: evidence in, from a cut at -35 | -34.6, -34.0, -29.5 | -34.6, -34.4, -30.3 | -34.6, -34.2, -29.7 | -34.6, -34.0, -29.1 | -34.6, -34.1, -29.3 | -34.5, -34.0, -28.0 | -34.5, -34.0, -21.0 |
| Learn: computed; committed | -29.4; -26.8 | -28.3; -26.1 | -28.8; -26.6 | -28.6; -24.7 | -26.1; -23.2 | -23.7; -21.0 | -20.7; -18.1 |
| Cut made, first packet sent | 0.05, 0.11, 0.23 | 0.02, 0.04, 0.11 | 0.02, 0.06, 0.34 | 0.04, 0.16, 0.38 | 0.05, 0.14, 0.45 | 0.11, 0.20, 0.57 | 0.09, 0.16, 0.39 |
| A new leader | | | | | | 3.00 | |
| Push, or its copy, taken in | 0.39, 0.47, 1.20 | 0.35, 0.40, 1.06 | 0.36, 0.41, 1.20 | 0.39, 0.55, 1.27 | 0.43, 0.51, 1.25 | 3.10, 3.16, 4.15 | 0.42, 0.55, 1.33 |
| Pulls | none | none | none | none | none | none | none |
| Ranked | 1.28 | 1.32 | 1.79 | 1.53 | 1.89 | 4.40 | 1.62 |
| Committed | 2.17 | 2.12 | 2.62 | 2.53 | 2.94 | 5.42 | 2.64 |
| Read at the second hub; the third | 2.63; 2.75 | 2.55; 2.92 | 3.13; 3.15 | 3.21; 3.77 | 3.83; 4.39 | 6.46 | 4.54 |
| All 300 districts read: second hub; third | 2.95; 3.07 | 2.96; 4.35 | 3.59; 3.71 | 3.76; 4.37 | 4.31; 5.48 | 7.19 | 5.55 |

The goals are a median of 2 s, a worst of 3 s, and 5 s with the site lost. **All three are missed:** 2.9, 3.6 and 6.0 s, and with every district 3.4 s at the median and 6.3 s at worst.
The 800 dark cloudlets came back between two cuts. Seven revisions took them in: 12% after 5 s, 69% after 9 s, 90% after 12 s, and the last after 29 s.

| Single requests | How many | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| A receipt | 104,513 | 5 ms | 217 ms | 3.4 s |
| A receipt with photos | 12,154 | 10 ms | 254 ms | 1.7 s |
| A call, from its receipt to the board | 452 | 1.6 s | **8.5 s** (goal 5) | 25.4 s |
| A page's request at a hub, of nine kinds | 2,432 | 6 ms | 90 ms | 1.3 s |
| An event's reports, fetched from its cloudlets | 54 | 3.3 s | | 4.4 s |
| Every one of the top 25 shows a photo; three | 7 epochs | 6.0; 14.6 s | | 19.0; 24.5 s |
| A district's row shows its first photo | 7,608 | 4.5 s | over 60 s, in 149 rows | |

### What the machines did, until 90% of the pushes were in

| | Steady epochs, 0.40 to 0.55 s | Site lost, 3.16 s |
|---|---|---|
| Cloudlets: computing | 0.8% to 0.9% | 0.6% |
| On disk | 0% to 0.6% | 0% |
| Not yet sending. Beyond the two rows above, that is the queue for a shared core | 6% to 14% | 4% |
| Sending, or in a line's queue | 4% to 8% | in the last row |
| Waiting for the distance | 56% to 77% | 11% |
| Waiting for other cloudlets | 12% to 26% | 2% |
| Waiting for the election | | 84% |
| The leader: computing, of its 4 cores | 18% to 45% | 9% |
| On disk | 0% to 0.4% | 0.2% |
| Its line is sending: in; out | 25% to 39%; 22% to 44% | 28%; 2% |
| No thread runs: it waits for pushes, or for its election | 38% to 67% | 67% |

The leader's rows overlap. From the ranking to the commit, it waited 55% to 79% of the time for the other hubs, and its line sent for 27% to 64%. No machine was busy. **They mostly waited, and mostly for distance.**

### Why the last were last

| Part | s | Why |
|---|---|---|
| From 90% of the pushes to the last | 0.65 to 0.8 | A slower link. Of the last five in six epochs, 27 of 30 are 900 ms away at 22 kbps. Two others lost a packet, and one is not explained. Up to 0.4 s is the test's own: 333 cloudlets wake at once on 8 cores. |
| Giving up, in epochs 3 and 5 | 0.2 to 0.3 | A fault. Two or three links were stalled, and the leader waited until 1.39 and 1.53 s. |
| Ranking | 0.09 to 0.4 | Work, on 1.3 to 2 cores. It grows as the window fills. |
| The commit | 0.8 to 1.05 | 0.6 s is distance. The rest is the entry's bytes at 2 Mbit/s, and encoding them. |
| The first read | 0.01 to 0.9 | Work, and a surprise. See below. |
| The election | 3.0 | Waiting: the timeout, a pre-vote and a vote. |
| The last copy in the failover | 1.0 | A fault. One slow link lost two packets, so the new leader had to call it. |

**The first read waits, if there are photos.** A ranking's reply names its photos, so its first reader sorts every photo of the window under the new ranking's events. On a ledger with 681 photos, that took 45 to 90 µs each, on one core.
At the leader it competed for the cores, which are full for up to 3 s after a commit. In a profile of such seconds, the stand-ins took the largest part. So from the fourth epoch on, the leader answered 1.0 to 1.9 s after its own commit, and the followers were first. Without photos, a read takes 10 to 40 ms.
No run in virtual time could have shown this. The first guess was that each waiting reader built the scheme anew, but that takes 30 ms, under a lock.

### Costs

| | Goal | Measured |
|---|---|---|
| The leader's CPU in each epoch | 15 s | **35, 83, 70, 175, 116, 184 and 171 s** |
| A follower's | | 13 to 72 s |
| A hub's memory | | 1.7 GB |
| A hub's disk, with photos | 1 MB an epoch without | 93 MB after seven epochs, 8 of them the gallery's |
| A cloudlet's memory, median and worst | 25 MB | 24.8 and **42.9 MB** |
| Bytes per cloudlet and epoch, with photos | | 14.1 KB |

The CPU includes the benchmark's client. It reads all 300 districts of every revision at every hub, and reads those that lack a photo again each second for a minute. A follower's figure is mostly that. The fourth epoch has the seven revisions.

## The second table: c0dae515

The workload, the flags and the sizes were the same, on nine new machines. Three things had changed. A new leader waits for fewer links, a ranking's photos are sorted on all cores (59102984), and districts rank about 12% more rows.
Again no violation was found, in 21 rankings and 6,000 of districts, with the independent count. **It was no faster, and its worst epochs were slower.**

| Epoch | 1 | 2, dark | 3, dark | 4, all back | 5 | 6, site lost | 7, two hubs |
|---|---|---|---|---|---|---|---|
| **First read of a ranking with every healthy cloudlet** | **2.20** | **2.31** | **3.05** | **3.21** | **4.46** | **7.83** | **3.47** |
| Times the limit of 1.55 s | 1.4 | 1.5 | 2.0 | 2.1 | 2.9 | 5.1 | 2.2 |
| Learn: evidence in | -34.6, -34.0, -30.2 | -34.6, -34.4, -30.7 | -34.6, -34.3, -30.7 | -34.6, -34.1, -30.3 | -34.6, -34.1, -30.5 | -34.5, -34.0, -28.0 | -34.5, -34.1, -28.0 |
| Learn: computed; committed | -29.5; -27.6 | -28.4; -26.2 | -29.9; -27.6 | -27.4; -23.4 | -26.7; -23.7 | -26.2; -23.4 | -24.4; -21.7 |
| Cut made, first packet sent | 0.04, 0.09, 0.20 | 0.02, 0.06, 0.18 | 0.05, 0.11, 0.25 | 0.07, 0.11, 0.24 | 0.05, 0.12, 0.23 | 0.05, 0.12, 0.38 | 0.05, 0.10, 0.23 |
| A new leader | | | | | | 3.01 | |
| Push, or its copy, taken in | 0.39, 0.46, 1.15 | 0.37, 0.43, 1.04 | 0.39, 0.47, 1.13 | 0.40, 0.51, 1.23 | 0.40, 0.49, 1.30 | 3.14, 3.17, 3.17 | 0.39, 0.49, 1.08 |
| Pulls | none | none | none | none | none | none | none |
| Ranked | 1.25 | 1.34 | 1.81 | 1.59 | 2.47 | 5.23 | 1.47 |
| Committed | 2.19 | 2.14 | 2.69 | 2.60 | 3.62 | 7.03 | 2.47 |
| Read at the second hub; the third | 2.59; 2.74 | 2.69; 2.92 | 3.23; 3.30 | 3.29; 3.72 | 4.84; 5.18 | 9.01 | 3.50 |
| All 300 districts read: second hub; third | 3.07; 3.12 | 3.08; 3.90 | 3.79; 3.97 | 3.70; 5.71 | 6.05; 6.36 | 10.84 | 4.79 |

| | Typical | Slowest 1% | Worst |
|---|---|---|---|
| A receipt; with photos | 5; 9 ms | 208; 230 ms | 1.9; 0.7 s |
| A call, to the board | 1.7 s | **7.4 s** | 25.7 s |
| A page's request | 6 ms | 101 ms | 0.8 s |
| An event's reports | 3.4 s | | 13.9 s |

Until 90% of the steady pushes were in, cloudlets computed for under 1% of the time, and were on disk for up to 0.4%. They were not yet sending for 7% to 14%, sent for 5% to 7%, and waited 60% to 71% for the distance and 15% to 19% for others.
The leader used 19% to 35% of its cores, and its line sent for 19% to 36% inward and 22% to 41% outward. Of the last five in six epochs, 29 of 30 were slow links. The leader's CPU was 34 to 193 s an epoch, its memory 1.9 GB, and a cloudlet's 24.8 MB, at worst 29.2.

- **The failover's tail of links is gone.** Every copy was there when the new leader began, where the first run waited 1 s for one.
- **The failover was slower all the same, on a slower machine.** From the last copy to the ranking, the leader computed without a pause: 5.3 CPU-s in 2.1 s, against 4.3 in 1.2 s before. The commit took 1.8 s, against 1.0.
  In the 20 s around that cut, the host took 25% of that machine's time, and in the first run 2%. So one run of each cannot say whether the code got faster or slower. Both show that a new leader's cores are a limit: it answers for 2,000 stand-ins while it takes in 2,000 links.
- **In epoch 5 the leader's line out was full** for 2 s after the pushes, and ranking took 1.2 s. What filled it is not traced. The change that repeats unacknowledged answers is a suspect.
- **Sorting photos on all cores gained little or nothing.** In epochs 2, 3, 4, 5 and 7 the leader answered 0.17, 0.37, 1.12, 1.22 and 1.03 s after its commit. Before, it was 0.03, 0.07, 1.24, 1.44 and 1.90 s. The first read at any hub is no earlier.
  So the sort is at most part of that wait. It comes only with photos, and grows with the window. The next step is a profile of the second after a commit, with photos.

The changes to rounds and links after c0dae515 were not run at this size. All runs in this file took 179 core-hours.

## The limits

These ran at 8af6d622, without photos, for three epochs, with the site lost at the third cut. **No ranking was wrong, and no report was lost, in any of them.** An epoch of 150 s holds five minutes' reports, so it doubles the load on each line.

| What is harder | Epoch | First; second; site lost, s | The leader's line out, in the longest wait | Its CPU then, of 4 cores | Its memory |
|---|---|---|---|---|---|
| 5 times the reports | 5 min | 3.3; **8.6**; **24.2** | 89% busy | 0.7 | 2.0 GB |
| 10 times the reports | 150 s | **25.7**; **70.1**; **54.0** | 82% to 87% | 0.9 to 1.7 | 2.4 GB |
| 5,000 cloudlets, with 2.5 times the reports | 150 s | **219**; **26.2**; 10.7 | 94% | 1.5 | 2.5 GB |
| As many hostile reports again (`--with city=50000,wide=50000,tied=50000,sudden=50000`), and 800 cloudlets return 6 s before the second cut | 150 s | 2.5; **16.1**; 7.1 | 70% to 82% | 2.1 | 1.4 GB |

The seeds are 700105, 700110, 700130 and 700120. The independent count checked 1,820, 1,828, 1,220 and 1,517 rankings.

**It breaks first at the leader's line out, 2 Mbit/s, somewhere below five times the peak.** The cores and the disk were never the limit.

- **More reports: a few cloudlets stop being quiet.** At five times the peak, 31 of 2,000 counted for themselves, and at ten times 122. Each then needs the catalog's changes over the line, 10 to 28 KB, where a stand-in needs nothing.
  They went down 20 s before the cut, behind the hubs' own traffic, and Learn ended 5 s before the cut, or 38 s after it. After a failover the 31 were sent 1.07 MB more, and answered 17 s later. 90% of all pushes were in by 1.2 s in every steady epoch, so this is all tail.
  The rounds' own messages explain only part of the full line. The rest is acknowledgements, briefings and the hubs' log, and was not split further.
- **More cloudlets: the first question grows with the square of the fleet.** It holds the frame, which has every site: 12.4 KB each for 2,000 cloudlets, and 28.3 KB for 5,000. That is 25 MB and 2 minutes of the line, or 142 MB and 12 minutes. No ranking comes until it is through.
  It is paid when a whole fleet is new. The hub then published the newest ranking and every older one within 46 s. That start spoilt both steady epochs, so a settled fleet of 5,000 is not measured.
- **Hostile traffic with a return just before the cut: many exchanges.** 800 cloudlets brought reports that Learn had not seen. The ranking took 11 exchanges, 3 restarts and 1,706 pulls, and the leader computed on two cores throughout. It waited for cloudlets that had only just come back.
  The same traffic took 2.5 s in the epoch before. The two causes were not run apart.

## What stands in the way

| Gap | Worth | The measurement | What would close it |
|---|---|---|---|
| The slow links and the hubs' distance | 1.55 s | The limit | Nothing, short of leaving those links out, or publishing before the commit |
| The commit's bytes, and ranking | 0.3 to 0.8 s | The line sends for up to 64% of the commit | A draft that is nearer to the step |
| Photos in the first read | up to 0.9 s | The read follows the commit by 10 to 40 ms without photos | Not known: sorting them on all cores did not. Perhaps sorting them when Learn commits, 20 s earlier |
| The election | 2.1 s above a vote's own time | The cloudlets wait 84% of the time for it | A shorter timeout, at the risk of needless elections |
| A new leader's work | 1.2 to 2.1 s | Its threads never paused between the copies and the ranking | Have the successor run the stand-ins before it is elected, and welcome links afterwards |
| The line out | 5 to 70 s, from five times the peak | 82% to 94% busy, beside idle cores | Keep more cloudlets quiet, or send through all three hubs' lines |
| A new fleet's frames | 2 minutes, once | 12.4 KB to each of 2,000 | Send a quiet cloudlet only its own site, or put the frame in its settings |

## Power cuts

Commit 8af6d622 ran on nine small machines, with 10 s epochs, four districts, a round trip of 600 ms and 2% loss. One of four cloudlets had a mirror. A client that was never struck ran `crest-bench torture --attach --districts --for 5m --rate 60 --seed 700201`.
There were 36 cuts, one for each machine struck: each hub alone, all hubs four times, all cloudlets four times and three of those with the mirror, the mirror alone, and its cloudlet alone. Once, everything lost power within a second. A cut drops unsynced writes, but does not restart the kernel.

- **Held:** all 20,611 receipts, 56 rankings and 224 of districts by an independent count, 340 rankings on demand, 24 rulings, 63 notes, and 377 calls with 455 decisions. Of 21 full-size photos that were asked for, 18 had come by the end.
- **One flag, which was the judge's.** A revision said that it lacked one cloudlet's moves, "which no fault kept away". That cloudlet had been without power from 4.5 s to 1.2 s before the revision, and saying so is what the promise asks.
  An attached run has no list of faults, so the judge excused nobody. Given the true list, the unchanged judge passes the record, and holds 89 producers to their moves.
  It now excuses a cloudlet of an attached run if one report went unanswered three times in a row, and holds 164. One unanswered try was the first idea, but impatient senders cause those themselves, and it held only 26. It would also excuse a cloudlet that hung without a fault. The change had a second reader.
- **The mirror.** Afterwards, under load, the cloudlet and its mirror lost power together, and the cloudlet's folder was deleted. It restored 9,677 reports in 1.9 s. All 342 receipts of the seconds before the cut, and 509 after it, were in its log once, under their `seq`.

# Where the time goes

## The questions

1. **Where does the whole region's time go, with real TCP and 1% loss between the hubs, over ten true epochs? And what do the fixes gain at that size?** It ran once before the fixes, once among them, and once after.
   2,000 cloudlets need 50 GB, and wake at the same cut. On one machine they would queue for the hubs' cores, and that queue would hide the shares that are asked for.
   The smallest cluster for that is nine machines of 8 cores. Three have a hub on 4 cores, with its line and its client on the rest. Six have 333 cloudlets each.
   Fixes to failovers and to first reads came too late for the last run, so eight epochs ran beside it with those, on nine more machines.
2. **Where does it break first:** with more reports, with more cloudlets, or with traffic that it handles badly? Each such run takes the nine too. Virtual time needs 10 GB and ten minutes for one epoch of the peak itself.
3. **Do the formats keep every receipt and decision through real power cuts, at a mirror too?** A killed process keeps what it had not synced. It takes nine machines of one or two cores.

## The run

It has 2,000 cloudlets, 300 districts, and 200,000 reports an hour with all their photos. Three hubs are 600 ms apart, each behind 10 Mbit/s in and 2 Mbit/s out, with a queue of 32 KiB.
800 cloudlets go dark in the second epoch, and their districts return one by one, from the third to the seventh. The leader's site vanishes at the fourth and eighth cuts, for half an epoch.

```sh
crest-bench generate region --case region --dark 0 --duration 55m --hub-queue-bytes 32768 --seed 790101
RUN="region --start $START --epoch 5m --warmup 0 --epochs 10 --hubs 3 --district-k 10 --photos photos --photo-share 1 --calls 0.005
  --dark 0.4 --dark-at 1.5 --dark-for 1 --dark-spread 4 --fail-leader vanish --fail-every 4 --settle 60s --seed 790101
  --cluster marisol --crest bin/crest --dir out"
crest-bench host $RUN --node h0             # and h1, h2
crest-bench host $RUN --parts 6 --part 0    # up to 5
crest-bench gather region records --crest bin/crest
```

The network between the hubs' machines adds the 600 ms, and loses 1% each way. Linux's TCP (BBR) crosses it, in packets of 1,500 bytes. At each end the benchmark relays the stream across the hub's emulated line.
So TCP meets the distance and the loss, but loses nothing in the line's queue. On one machine, `crest-bench run --hub-loss 0.01` has it meet all three.

`gather` prints the phases, the shares and the last cloudlets. They come from three sources:

- The leader logs each message of the rounds (`CREST_TRACE`).
- The emulator notes when each packet was sent, and when it arrived.
- Every 5 ms, the benchmark reads each hub's CPU clock, its threads' states and its line's queues. It does the same for one cloudlet in twenty, around the cuts.

The hubs also wrote CPU profiles throughout. The machines' clocks were set by one of them, to about a millisecond, before each run. The cloudlets' links are emulated, and the photos are 1,024 synthetic ones.
**The machines are virtual, and their hosts are busy,** so each table says how much of the leader's time its host took. Each build ran once.

## The limit

**1.55 s.** A twentieth of the cloudlets are 900 ms away. The smallest push takes 30 ms more at 22 kbps. A commit takes a round trip to another hub, 600 ms, and about 20 ms on the line. Computing and reading count as nothing.
All pushes together fill the leader's line for about 0.5 s, which fits within the slow links' 0.9 s.

With the site lost, the limit is the same if a hub could know of the loss after one missed heartbeat: 0.3 s, a vote of 0.6 s, and the commit. No safe timeout is that short.

The goals are a median of 2 s, a worst of 3 s, and 5 s with the site lost.

## Before the fixes: 2ba0398e

No violation was found in 166,667 reports, 154 rankings and 45,300 of districts. [The independent count](independent-count.md) agreed with every one. Times are seconds after the cut.

| Epoch | 1 | 2 | 3 | 4, site lost | 5 | 6 | 7 | 8, site lost | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Cloudlets in the ranking | 1,999 | 1,200 | 1,324 | 1,536 | 1,685 | 1,931 | 2,000 | 1,999 | 1,997 | 1,999 |
| Learn committed | -27.0 | -25.0 | -26.5 | -23.7 | -23.8 | -20.4 | -19.3 | -20.6 | -22.4 | -22.9 |
| A new leader | | | | 3.12 | | | | 2.84 | | |
| Pushes taken in: half | 0.47 | 0.44 | 0.45 | 3.21 | 0.48 | 0.48 | 0.49 | 2.89 | 0.48 | 0.47 |
| 90% | 0.61 | 0.54 | 0.56 | 3.24 | 0.66 | 0.58 | 0.66 | 2.92 | 0.65 | 0.57 |
| The last | 1.22 | 1.12 | 1.17 | 3.25 | 1.23 | 1.22 | 1.42 | 2.98 | 1.41 | 1.11 |
| Ranked | 1.76 | 1.43 | 1.77 | 6.66 | 2.12 | 1.86 | 2.55 | 5.60 | 2.75 | 1.40 |
| Committed | 2.67 | 2.25 | 2.68 | 7.64 | 3.11 | 2.94 | 3.82 | 6.63 | 3.78 | 2.41 |
| **First read, with every healthy cloudlet** | **2.68** | **2.31** | **2.94** | **7.96** | **3.65** | **3.65** | **4.97** | **7.52** | **4.63** | **3.23** |
| Times the limit | 1.7 | 1.5 | 1.9 | 5.1 | 2.4 | 2.4 | 3.2 | 4.9 | 3.0 | 2.1 |
| Read at the last hub that is up | 3.11 | 3.04 | 3.40 | 8.10 | 3.84 | 4.39 | 5.25 | 7.55 | 5.15 | 3.58 |
| All 300 districts read there | 3.90 | 3.83 | 4.52 | 9.80 | 5.05 | 6.17 | 7.54 | 8.66 | 6.65 | 4.76 |
| A first photo for all of the top 25 | 15.8 | 2.3 | 2.9 | 8.0 | 3.6 | 3.6 | 5.0 | 7.5 | 4.6 | 3.2 |
| Healthy cloudlets that the first ranking lacked | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Revisions | 2 | 28 | 40 | 26 | 33 | 13 | 1 | 2 | 4 | 2 |
| The leader's CPU-s | 94 | 82 | 226 | 258 | 744 | 651 | 123 | 130 | 169 | 124 |
| Of that, in answering HTTP | 41 | 23 | 61 | 63 | 123 | 116 | 17 | 48 | 50 | 38 |
| The busier follower's CPU-s | 47 | 50 | 96 | 112 | 157 | 149 | 29 | 72 | 67 | 66 |
| The host's share of the leader's machine, around the cut | 8% | 1% | 4% | 19% | 7% | 3% | 1% | 0% | 4% | 0% |

**All three goals were missed:** 3.2 s at the median of steady epochs, 5.0 s at worst, and 8.0 s with the site lost. The whole fleet started at once, and its first ranking came 90 s late: each cloudlet was sent 12.4 KB, 25 MB in all.

HTTP is mostly the benchmark's client, and the rest is the hubs' calls to each other. The client reads all 300 districts of every revision at every hub, and reads those that lack a photo again each second for a minute.
That was about 60% of a follower's CPU, and 14% to 44% of the leader's, without the garbage that it made. So **the leader's CPU was mostly crest's own**: in epoch 5 about 19 CPU-s for each revision. A hub reached 3.05 GB.

| Single requests | How many | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| A receipt | 166,667 | 5 ms | 198 ms | 1.9 s |
| A call, from its receipt to the board | 663 | 1.7 s | **67 s** | 91 s |
| A district's row shows its first photo | 11,505 | 5.3 s | over 60 s, in 219 rows | |

21 of the slow calls waited for the fleet's start. After the second failover, calls took 15 to 30 s at first, and 6 to 8 s for 100 s more.

### What the machines did, until 90% of the pushes were in

| | Steady epochs, 0.54 to 0.66 s | Site lost, 2.9 and 3.2 s |
|---|---|---|
| Cloudlets: computing | 0.6% to 0.9% | 0.5% |
| On disk | 0% to 0.8% | 0% |
| Not yet sending: the [scattering](scattering-the-answers.md), and the queue for a shared core | 22% to 24% | 4% |
| Sending, or in a line's queue | 2% to 4% | in the last row |
| Waiting for the distance | 48% to 58% | 11% |
| Waiting for other cloudlets | 19% to 27% | 1% |
| Waiting for the election | | 84% |
| The leader: computing, of its 4 cores | 20% to 57% | 10% to 12% |
| On disk | 0% to 0.9% | 0.3% |
| Its line is sending: in; out | 16% to 34%; 36% to 46% | 26% to 34%; 3% |
| No thread runs | 28% to 50% | 43% to 63% |

The leader's rows overlap. No machine was busy. **They mostly waited, and mostly for distance.**

### Why the last were last

| Part | s | Why |
|---|---|---|
| From 90% of the pushes to the last | 0.54 to 0.77 | A slower link. Of the last five in eight epochs, 34 of 40 are 900 ms away at 22 kbps. The other six lost a packet. A slow link that also lost one came at up to 1.42 s. |
| Giving up, in six of eight epochs | to 1.37 and up to 1.63 | A fault. The leader waited for a stalled or late link, and then began its step again. |
| From the last push to the ranking | 0.3 to 1.3 | Work, with that wait. It took 0.4 to 3.4 CPU-s, and grew with the window. |
| The commit | 0.8 to 1.3 | 0.6 s is distance. BBR paced each of the hubs' connections at about 550 kbps, since they never have enough to send for it to learn of more. So 10 KB cost 0.15 s, where the line needs 0.04. |
| The first read | 0.01 to 1.15 | Work. The first reader sorts the window's photos under the new events, while 2,000 stand-ins label their reports. |
| The election | 2.8 and 3.1 | Waiting: the timeout, a pre-vote and a vote. |
| The new leader's ranking | 2.6 and 3.4 | Work: 7.6 and 10.3 CPU-s, with no pause. It answers for 2,000 stand-ins while it takes in 2,000 links. |

## After the fixes: 9580eb30

The workload, the seed and the conditions were the same, on nine other machines. No violation was found in 166,667 reports, 159 rankings and 47,400 of districts, with the independent count.

| Epoch | 1 | 2 | 3 | 4, site lost | 5 | 6 | 7 | 8, site lost | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Cloudlets in the ranking | 1,999 | 1,200 | 1,324 | 1,536 | 1,687 | 1,931 | 2,000 | 1,999 | 1,997 | 1,999 |
| Learn committed | -27.2 | -23.2 | -24.8 | -23.1 | -22.0 | -19.7 | -16.7 | -18.9 | -19.4 | -18.6 |
| A new leader | | | | 2.52 | | | | 2.29 | | |
| Pushes taken in: half | 0.44 | 0.44 | 0.44 | | 0.45 | 0.50 | 0.55 | | 0.51 | 0.51 |
| 90% | 0.54 | 0.56 | 0.55 | | 0.55 | 0.62 | 0.88 | | 0.69 | 0.65 |
| The last | 1.42 | 1.02 | 1.01 | | 1.38 | 1.16 | 1.93 | | 1.45 | 1.31 |
| Ranked | 1.48 | 1.10 | 1.11 | 2.56 | 1.70 | 1.38 | 2.52 | 2.37 | 2.65 | 1.47 |
| Committed, as the leader learns | 2.30 | 1.98 | 1.95 | 3.50 | 2.64 | 2.53 | 3.73 | 3.62 | 3.80 | 2.51 |
| **First read, with every healthy cloudlet** | **2.10** | **1.81** | **1.83** | **3.28** | **2.42** | **2.36** | **3.58** | **3.56** | **3.86** | **2.53** |
| Before the fixes | 2.68 | 2.31 | 2.94 | 7.96 | 3.65 | 3.65 | 4.97 | 7.52 | 4.63 | 3.23 |
| Times the limit | 1.4 | 1.2 | 1.2 | 2.1 | 1.6 | 1.5 | 2.3 | 2.3 | 2.5 | 1.6 |
| Read at the last hub that is up | 2.32 | 2.03 | 1.96 | 3.53 | 2.78 | 2.70 | 3.80 | 3.75 | 4.04 | 2.88 |
| All 300 districts read there | 2.60 | 2.56 | 2.36 | 4.08 | 3.09 | 3.16 | 4.77 | 5.14 | 4.88 | 3.55 |
| A first photo for all of the top 25 | 2.1 | 1.8 | 1.8 | 3.3 | 2.4 | 2.4 | 3.6 | 3.6 | 3.9 | 2.5 |
| Healthy cloudlets that the first ranking lacked | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Revisions | 2 | 30 | 39 | 27 | 34 | 17 | 1 | 2 | 4 | 2 |
| The leader's CPU-s | 45 | 78 | 135 | 144 | 441 | 384 | 104 | 116 | 119 | |
| Of that, in answering HTTP | 12 | 21 | 26 | 22 | 31 | 24 | 17 | 25 | 22 | |
| The busier follower's CPU-s | 21 | 30 | 43 | 58 | 68 | 52 | 32 | 63 | 29 | |
| The host's share of the leader's machine | 0% | 27% | 11% | 16% | 7% | 29% | 35% | 20% | 37% | 10% |
| And of the worst cloudlets' machine | 2% | 21% | 38% | 66% | 22% | 48% | 70% | 59% | 49% | 49% |

**The steady goals are still missed:** 2.4 s at the median, and 3.9 s at worst. Six of eight steady epochs are within twice the limit. Both failovers met their goal, but one in the next section did not. The hosts were busier than in the first run.
The whole fleet's first ranking was committed 1.9 s after its cut, and not 90. A hub reached 2.2 GB. A cloudlet took 13.7 KB an epoch with photos, against 14.8.

With the site lost, [the successor ranks during its election](an-understudy.md). The trace does not time what it takes in then, so its pushes are blank. The last epoch's profiles were not whole.

| Single requests | How many | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| A receipt | 166,667 | 5 ms | 173 ms | 3.6 s |
| A call, from its receipt to the board | 663 | 1.7 s | **11 s** (goal 5) | 34 s |
| A district's row shows its first photo | 11,503 | 4.1 s | over 60 s, in 185 rows | |

Until 90% of the steady pushes were in, cloudlets computed for under 1% of the time, and were on disk for up to 0.5%. They were not yet sending for 21% to 25%, sent for 2% to 4%, and waited 37% to 58% for the distance and 18% to 35% for others.
The leader used 23% to 39% of its cores and was on disk for up to 3%. Its line sent for 21% to 29% inward, and 38% to 52% outward. During an election, the successor used 31% and 44% of its cores.

Of the last five in eight steady epochs, 21 of 40 were slow links. Most others lost a packet, or were on a slower machine: in epochs 7 and 9 they sent their first packet up to 0.9 and 0.6 s after the cut.

### Two more runs

Each had the same workload on nine machines, with fewer epochs. No first ranking lacked a healthy cloudlet, and no ranking was wrong. Failovers are bold.

| Commit | First read in each epoch, s | Rankings checked; of districts |
|---|---|---|
| 8f2270f4, among the fixes | 2.12, 2.15, **3.60**, 2.20, 2.61, **7.17** | 140; 40,200 |
| 2fd17800, with the last fixes to failovers and first reads | 1.85, 1.87, 1.83, **5.70**, 2.63, 2.77, 2.28, **3.67** | 152; 45,300 |

- **The 7.17 s.** The last 69 dark cloudlets returned at that very cut, and Hellos replaced the stand-ins in the middle of the ranking. 2fd17800 has the fix, but that case was not run again at this size.
- **The 5.70 s.** The successor had 1,533 of 1,536 copies. One healthy slow link, of which it had none, was heard at 4.42 s and answered at 4.95. Why its copy was missing is not traced.
- **The first of these runs had three violations.** Three calls were on two hubs' boards, but not on the third's. That hub was restarted 10 s before the run ended, and had not caught up. Whether its replies said so was not recorded.
- At 2fd17800 calls took 4.9 s in the slowest 1%, and 41 s at worst. A hub reached 2.3 GB.

## What stands in the way

| Gap | Worth | The measurement | What might close it |
|---|---|---|---|
| The slow links and the hubs' distance | 1.55 s | The limit | Nothing, short of leaving those links out |
| Giving up on a link, and beginning the step again | up to 1.2 s | In epochs 7 and 9 the leader gave up at 1.38 s on a cloudlet that came at 1.42 and 1.45. From the last push it then computed for 1.5 and 2.7 CPU-s. Without that it takes 0.2 to 0.4 | Keep the step's work when one cloudlet leaves or returns |
| Late cloudlets on busy machines | 0.2 to 0.8 s | First packets at up to 0.9 s, where a host took 70% | It is the test's own: 333 cloudlets share 8 cores. It also sets off the row above |
| From the ranking to the first read | 0.3 to 0.9 s above one way | 0.6 to 0.7 s in the first three epochs, and 1.0 to 1.2 with a full window. The leader's line sends for 33% to 61% of the commit | Fewer bytes in the entry. How the rest splits between BBR's pace and the follower's work is not measured |
| The election | 2.3 to 2.5 s | The cloudlets wait 80% of the time for it | [A shorter timeout](a-quicker-election.md), at the risk of needless elections |
| A copy that the successor lacks | 2.6 s | One failover of four | Not known |
| Revisions | 12 CPU-s each, against 15 for a whole epoch | In epoch 5's busiest 190 s, of 334 CPU-s the collector took 71 and `step.Rank` 64, mostly in growing the catalog | Grow it only by the newcomers' reports |
| Calls | 11 s in the slowest 1% | Not traced in this run. Before the fixes, a failover delayed them for two minutes | |
| The line out | 18 to 30 s, at five times the peak | See [the limits](#the-limits) | Keep heavy senders on slow links quiet |

## Earlier runs

Two runs of seven epochs had TCP that lost nothing, and a queue of 256 KiB. All 800 dark cloudlets returned at once.

| Commit | Steady epochs, s | Site lost |
|---|---|---|
| 8af6d622 | 2.2, 2.2, 2.7, 3.1, 3.6, 3.5 | 6.0 |
| c0dae515 | 2.2, 2.3, 3.1, 3.2, 4.5, 3.5 | 7.8 |

- **The larger queue hid a bug.** With 32 KiB, first rankings [lacked up to 74 healthy cloudlets](bugs/bug-spares-overflow-the-hubs-line.md). The generator still declares 256 KiB unless it is told otherwise, and the first try of the run above had to be started again for that.
- **Virtual time cannot show the first read's wait,** since computing is free there. The first guess was that each reader built the scheme anew, but that takes 30 ms. The second was to sort the photos on all cores, which gained nothing.
- **One run cannot tell two builds apart by a second.** The host took 25% of the new leader's time in the second run, and 2% in the first.

## The limits

These ran at 8af6d622, with TCP that lost nothing, without photos, for three epochs, with the site lost at the third cut. **No ranking was wrong, and no report was lost, in any of them.** An epoch of 150 s holds five minutes' reports, so it doubles the load on each line.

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

**Five times the peak ran again at 8106984e,** with real TCP and loss, before [the changes for that load](five-times-the-peak.md). Three steady epochs took 2.7, 29.7 and 17.9 s, and the last two first rankings lacked one and two healthy cloudlets. All 12 rankings and 3,300 of districts were right.
26 cloudlets were not quiet, and the late ones seemed to be heavy senders at 22 kbps. The line out was 80% busy, and Learn's commit took 4 to 7 s. The later changes were not run at this size.
A new fleet's frames are no longer sent: the first questions took 96 KB in all.

## Power cuts

Commit 8af6d622 ran on nine small machines, with 10 s epochs, four districts, a round trip of 600 ms and 2% loss. One of four cloudlets had a mirror. A client that was never struck ran `crest-bench torture --attach --districts --for 5m --rate 60 --seed 700201`.
There were 36 cuts, one for each machine struck: each hub alone, all hubs four times, all cloudlets four times and three of those with the mirror, the mirror alone, and its cloudlet alone. Once, everything lost power within a second. A cut drops unsynced writes, but does not restart the kernel.

- **Held:** all 20,611 receipts, 56 rankings and 224 of districts by an independent count, 340 rankings on demand, 24 rulings, 63 notes, and 377 calls with 455 decisions. Of 21 full-size photos that were asked for, 18 had come by the end.
- **One flag, which was the judge's.** A revision said that it lacked one cloudlet's moves, "which no fault kept away". That cloudlet had been without power from 4.5 s to 1.2 s before the revision, and saying so is what the promise asks.
  An attached run has no list of faults, so the judge excused nobody. Given the true list, the unchanged judge passes the record, and holds 89 producers to their moves.
  It now excuses a cloudlet of an attached run if one report went unanswered three times in a row, and holds 164. One unanswered try was the first idea, but impatient senders cause those themselves, and it held only 26. It would also excuse a cloudlet that hung without a fault. The change had a second reader.
- **The mirror.** Afterwards, under load, the cloudlet and its mirror lost power together, and the cloudlet's folder was deleted. It restored 9,677 reports in 1.9 s. All 342 receipts of the seconds before the cut, and 509 after it, were in its log once, under their `seq`.

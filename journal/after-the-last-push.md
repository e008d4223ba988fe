# Where a ranking's time goes

## The problem

The daily case's median delay had gone from 0.69 to 0.75 s at 068a042 to 0.86 to 1.04 s, and nobody knew why. The benchmark gave only the total.
So the hub now logs when each stage of a ranking was over, and the benchmark prints that beside the kernel's figures for queueing (`/proc/pressure`).

## The roofline

For 400 cloudlets on links of 64 to 512 kbps with a 600 ms round trip. "Idle" is a real hub with its fleet in one process (`lab/swarm`), or the last epoch of a replay, after which no report comes.

| Stage | Floor, ms | Why | Idle, ms |
|---|---|---|---|
| The cut, and building the push | 1 | The cut is promised ahead. It waits only for a commit that is under way. | 5 to 22 |
| The last push arrives | 350 | 300 one way, 19 for a small packet at 64 kbps, and 30 for the spare that some link of 400 needs | 350 to 370 |
| The proof and Rank | about 5 | 136,000 ceilings and 14,000 sums to add, at some 30 ns each. That is an estimate. | 31 to 42 |
| The commit | 4 | Four syncs in a row: two for the ledger, and then two for the witness | 6 to 9 |
| The client's read | 6 | Half a poll, and 1 ms of encoding | 3 to 13 |
| **In all** | **about 370** | | **about 420** |

A second count adds a round trip and a catalog's update, about 0.72 s. A cloudlet that dies at the cut costs 1.25 s, since only the time for a resend tells it from a lost packet.

## What the stages showed

The daily case in 20 s epochs on an otherwise idle machine of 32 cores, three runs of three timed epochs. Cells are milliseconds, for the epochs that took one exchange.

| Stage | At 567cfe27 | With the first two changes below |
|---|---|---|
| Half of the answers are in | 405 to 444 | 393 to 432 |
| The last answer | 903 to 1,109 | 561 to 675 |
| Rank, while the replay goes on; in its last epoch | 293 to 347; 131 to 156 | 64 to 125; 31 to 42 |
| The commit, likewise | 228 to 293; 7 to 9 | 230 to 320; 6 to 8 |

The two had different seeds, and other work had landed between them. There were two regressions and one limit.

**Rank weighed its leftovers after the last push.** That check was new, and it looked up the heaviest kind's weight again for every window of every sampled report. It needs only a bar from the count,
so it now runs while the count is on its way, with half of the forecast threshold as its bar. If the guess was wrong, it runs again. By itself, `BenchmarkAfterTheLastPush` went from 131 to 38 ms, one run each on a busy machine.
What is left is spread evenly over the latest sample, the guards' proof and the trail.

**A hiccup passed for a crowd.** Since shared lines, one round trip that was 300 ms late made a link believe for six minutes that it shared a queue. It then held its spare packets back by 300 to 400 ms.
On a busy machine many links met such a hiccup, and among 400 pushes some packet is always lost. The first guess was the cloudlets' disk. But their own logs had every push leaving within 90 ms,
and 0.9 s looked like a resend. With 50 cloudlets on two cores, the last answers took 525 to 712 ms before and 409 to 454 after.

Real crowds that nobody has declared pay for that. Here are 120 epochs of a churning, undeclared mesh, in virtual time:

| A crowd is believed after | Median, s | p90 | The worst two |
|---|---|---|---|
| One round trip 300 ms late | 1.54 | 2.57 | 3.7, 5.3 |
| Two in a row, 1 s late (e70c687e) | 1.92 | 2.85 | 4.8, 6.8 |
| The same, but one hiccup still lengthens timeouts (not committed) | 1.92 | 2.71 | 4.0, 5.2 |
| **Two in a row, 0.5 s late** | 1.80 | 2.70 | 3.9, 4.2 |

A declared terminal is believed as before. The daily figures above were taken with the second row.

**The test machine's disk is the limit.** 400 cloudlets share it with the hub, and some task waits for it 97% of the time. A sync then takes about 65 ms. That is 270 ms of the commit,
and 100 ms for the median cloudlet and 250 for the last, whose cut waits for a commit that is under way. A hub with its own disk pays none of it.
Publishing before the witness is written would save half of the commit. It was not built, since a disk that is lost in that moment could then have an ID used twice.

## Against 068a042

Seed 7315 for 25 minutes, by `crest-bench run --epoch 20s --warmup 2 --photo-share 0`, alternately, with every ranking checked. A run has three timed epochs. No report comes after the last one's cut,
so that one is quicker, and a "median" of only two epochs, as in the figures that began this entry, is mostly that one.

| | aedff63c | 068a042 | Goal |
|---|---|---|---|
| Delay, median, s | 0.94, 0.94, 1.02 | 1.20, 1.13, 1.02 | 0.5 |
| Delay, worst | 1.03, 0.97, 1.06 | 1.27, 2.37, 1.02 | 1.25 |
| The last epoch | 0.57, 0.97, 0.63 | 0.72, 0.75, 0.70 | |
| The hub's CPU an epoch, median | 16.2, 14.8, 14.8 | 37.2, 41.5, 36.1 | 6 |
| Its peak memory, MB | 896, 897, 870 | 530, 525, 530 | |

The host was busy in each version's second run. The CPU is well above the 12.0 s of the profile below, although the collector's setting is near to that one's. Other work had landed between them, and the cause was not found.

**9,000 cloudlets miss their goal.** `lab/swarm` needs two files for each, and the machine allowed 20,000. One run, with a hundredth failing at each timed cut, took 2.4 and 9.7 s, and over 15 s with the leader killed,
where the first ranking came at 7.6 s. The leader peaked at 1,370 MB, and used 32 s of CPU an epoch. The slow epochs were not traced. No ranking of that run was checked.

With 120 cloudlets, a surge and a tenth failing at each cut, one run of 16f2b578 took 1.26, 1.26, 1.36 and 3.12 s. In the slow epoch a second count waited until 2.7 s for its last answer. That was not traced either.

## Failover

With the leader killed at the cut, 120 cloudlets took 3.4 to 7.3 s, and the new leader was elected only at 2.6 s. The first follower to stand was refused, since the second still followed the leader.
It then outbid the second, by a rule that was added for hubs far apart. So every failover between near hubs took two elections. The first now asks again for 450 ms.
With 30 cloudlets on a busy machine, 3.9 and 4.2 s became 2.3, 2.4 and 2.4. No test holds that, since it is a matter of time alone.

## The hub's CPU

A profile of the daily case, in seconds an epoch. Each column is one run.

| | Within 320 MB | Within 900 MB, collecting at 300% | The same on 6 threads |
|---|---|---|---|
| In all | 14.6 | 12.0 | 11.1 |
| Sorting calls, with their index's upkeep | 5.1 | 4.6 | 4.4 |
| The collector | 2.9 | 0.4 | 0.3 |
| Messages from the links, which are mostly calls | 1.7 | 1.7 | 1.5 |
| Learn, without its helpers on other cores | 1.1 | 0.9 | 0.9 |
| The rounds and Rank | 0.5 | 0.4 | 0.4 |
| Peak memory, MB | 560 | 1,046 | 996 |

The hub now collects at 200%, within 725 MB for 400 cloudlets. Fewer threads saved under a tenth, and would cost a large hub its cores, so that was left. The rounds are not where the goal of 6 s is missed.

## Not done

- **Fewer second counts.** They come from events that rise after the learning cut, which in a 20 s epoch hides two minutes of the storm. A second look before the cut needs a third cut at every cloudlet.
- **A pause of a second** (`brief-pause-misses-first-ranking`). Its answer comes at about 1.6 s, and a dead cloudlet must be given up by 1.5 s. The hub cannot tell them apart, so the revision stays.
- **The ranking's bytes** were left alone. In the simulator, 100 cloudlets at the daily load took 2.8 to 2.9 KB a true epoch, without keep-alives.
  Twenty real cloudlets that shared a whole state's night, at 17 reports each, took 8.2 KB in all, which was not broken down.

## Rank in the state case

On 13 machines, `Rank` took 1.6 s after the last push. A profile of the simulator's hub showed why the head start above did not help. Among 1,000 cloudlets one is late in about half of the epochs.
The step then starts again, and does after the cut all that it had done before. Grouping 40,000 strays took 0.6 s on one core for the region, and as much again for the districts.

The floor is one pass over some 50,000 sampled votes. Each has names that lie three cache misses away, so a pass takes about 25 ms, and a step that starts again needs two. On four cores that is 15 ms. These are estimates.

So the grouping was made cheap, and its head start was deleted. Here `Rank` ran 20 times on recorded answers, for the third epoch at the peak (seed 7002). Cells are median CPU milliseconds on a busy machine.

| | Before the push | After it | A step that starts again |
|---|---|---|---|
| At first | 581 | 525 | 1,106 |
| One look-up for each pin and layout, in place of four; only the guards that gained are weighed | 189 | 420 | 609 |
| Homes from the grid where no border is near (68 ms); trends by one merge (20); scores carry their holders (15) | 156 | 265 | 421 |
| The daily case, at first | 199 | 44 | 243 |
| The daily case now | 44 | 47 | 91 |

On four threads the peak's whole step took 780 ms, and now 290 to 300. The daily case gains only when it starts again. In the simulator's hub, at 500,000 reports an hour, the last turn takes about 120 ms with districts and 45 without.
So the top 25 is still some 75 ms later for the districts' computing. Publishing it first would take a second commit, which costs about as much.

**Not built:** a memo of matches across attempts and revisions. It would save 110 ms of CPU a run, and must know when a vote was read anew. What is left after the push is mostly three more passes over the names.

**Not traced:** In one of six simulated epochs with districts, the pushes were in at 1.08 s and the ranking came at 7.3 s, without a slow cloudlet. It looks like a second count, which the districts' longer lead makes likelier.

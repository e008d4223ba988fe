# Who a new leader waits for

## The problem

With 1,000 cloudlets and hubs 600 ms apart, [failovers took 7 to 9 s](a-full-line.md) from the seventh epoch on, where earlier ones took 4. Some first rankings lacked a healthy cloudlet.
The guess was one cause for both: busy cloudlets on parts of the catalog. It explained the delay, and only one in three of the missing cloudlets.

A copy of the source printed each wait of the regular job, each change of a link's kind, each copy and each cloudlet that was left out. All runs are `crest-bench run --virtual --epoch 5m --hubs 3 --hub-rtt 600ms --district-k 10 --photo-share 0`, where computing takes no time.

## Five causes

| Seen | Cause | Change |
|---|---|---|
| 992 cloudlets were in at the election, and 8 took until 8.8 s | Windows of 500 to 1,200 votes passed the limit for a quiet cloudlet. That limit follows the catalog's changes, of which a new leader has only a low guess, so each failover made more cloudlets busy. Those on parts then needed a link, their touches, a part and a push. | In a fleet with districts whose mean window is light, every cloudlet is quiet if its budget allows. |
| A healthy cloudlet's copy came 0.1 s after the ranking | A copy of over 400 bytes waited for a timeout, which took 2.7 s behind a shared terminal. The new leader took silence since the cut for a stall. | Each cloudlet gives four signs of life, and votes are copied at once at any length. Late copies wait at most 1.5 s. |
| The leader died 0.9 s after the cut, and up to five healthy cloudlets were left out | It had acknowledged their answers, so no timeout ever came. | The same. |
| A ranking waited 3 s for a stalled link | The successor had started within the epoch, and the stall began before the visits, so it had never heard that cloudlet. | A cloudlet gives a newly named successor a sign at once. |
| A steady ranking lacked a healthy cloudlet behind a terminal | Most likely its answer was lost with both spare pieces. That is one in 100,000, and so one epoch in fifty with 2,000 links. A large fleet's timeout comes after the ranking. | An answer that is still unacknowledged goes once more, to arrive 1.15 s after the cut. |

The last cause is reckoned, and not seen: the run took another course once it printed that cloudlet's packets. It printed no answer with fewer spares.

The rule that silence means a stall was unsound in more ways, found by reading. A cloudlet on parts or on TCP sends no copy, a slow link's signs take 1.6 s, and the fleet may have taken another hub for the successor. `fellSilentAtTheCut` now asks for each of those.
A cloudlet that has been heard is waited for from the leader's start, and no longer from its own last sign.

## The options for busy cloudlets

| Option | |
|---|---|
| Brief the successor on touches and parts | Not built. It saves the push only. A pull or a sample would still need the link, and a test with the whole catalog shows those taking 4 s. |
| Make every cloudlet quiet that would get parts | Not built. In the state case that could be most of the fleet, at over twice the bytes for a vote. |
| Make all quiet where the fleet is light | Chosen. The delay falls only if no cloudlet is busy, and a light mean bounds what that costs. |

We expected it to cost bytes. It saves some, since the catalog no longer goes to those links.

## Each change's gain

Seed 930117, eight epochs, `--fail-leader replace --fail-every 4`, one run each. The changes add up, on 21001be6.

| | Epoch 4, s | Epoch 8, s | Steady median; worst, s | Bytes a cloudlet and epoch | The busiest | Between hubs, MB | CPU-s of the whole simulation |
|---|---|---|---|---|---|---|---|
| Before | 3.85 | 9.60 | 1.89; 2.45 | 5,624 | 39,798 | 8.49 | 1,042 |
| A light fleet is all quiet | 3.85 | 3.85 | 1.87; **3.07** | 5,553 | 27,487 | 8.44 | 1,041 |
| Signs of life | 3.85 | 3.86 | 1.85; 2.38 | 5,693 | 26,711 | 8.50 | 1,071 |
| The repeat, and votes copied at once | 3.85 | 3.85 | 1.85; 2.35 | 5,736 | 28,869 | 8.43 | 985 |

The 3.07 is the steady ranking that lacked a cloudlet. The bytes include two failovers. The machine was shared, so the CPU shows only that nothing large was added.

## Results

Delays are until a ranking covers every healthy cloudlet. The seeds were new, but the first two rows' also served to find the causes. The later runs include other changes since 21001be6, which give districts more rows.

| `--fail-leader vanish`, in every epoch | Median, s | Worst | Over 5 s | First rankings that lack a healthy cloudlet |
|---|---|---|---|---|
| 1,000 cloudlets, seeds 930301 and 930302, 24 failovers: before | 3.87 | 12.94 | 4 | 3 |
| After | 3.85 | 4.10 | 0 | 0 |
| 250 cloudlets, seed 930201, `--fail-at 900ms`, 16 failovers: before | 5.75 | 8.06 | 15 | 7 |
| With signs of life | 5.87 | 6.75 | 15 | 0 |
| And votes copied at once | 4.75 | 4.86 | 0 | 0 |

On a seed that played no part in the changes, 930303, the leader of 1,000 died 0.4 s after the cut. Five failovers took 4.30 to 4.45 s, and lacked no healthy cloudlet. That run was ended before its final check.

A fleet of 250 on lines of full size did not show the first cause in 24 failovers. Its busy cloudlets held the whole catalog, and no ranking needed a pull.

An epoch with a failover at the cut costs a cloudlet of that fleet 11.1 KB, where it cost 10.5. With the later death it costs 14.5 KB, where it cost 11.6. Most of that rise is downward, came with the last row, and is not traced.

## A test that failed now and then

`TestAFleetWhoseCopiesTheNewLeaderHasDoesNotSwampItsLine` failed in 2 of 80 runs at 21001be6. In a failing run the calls arrived at the line's full rate, without their gaps.
A new leader wakes all links at one moment, and many could find the line idle before the first was counted. First calls now always wait in the queue. It then passed 240 times.

## What stands in the way

| Part of a failover of 3.85 s | Takes | |
|---|---|---|
| The election, and the new leader's first entry | 2.96 to 3.2 s | A timeout, and three round trips between hubs. [Two ways to shorten it](standby.md#what-else-stood-between-the-election-and-the-ranking) touch the lease. |
| Waiting for cloudlets | 0.01 s | It is 0.7 s more if a copy is missing, and a slow link's round trip at worst. |
| The commit and the read | 0.8 to 0.9 s | A round trip, and the entry's bytes. |

So 1.15 s are left for computing on real processes. This entry measured none of those.

A steady ranking takes 1.85 s: the last slow link answers at 1.05, and the commit takes 0.8. The first epoch is no slower, at 1.83, so its commit takes one round trip where there is time for a draft.
If a slow link stalls at the cut, it is given up at 1.55 s, and the ranking takes 2.35. That happened in two of six steady epochs. A stall cannot be told from a late answer much sooner.

**Still open: `busy-cloudlet-slows-a-failover`.** A cloudlet is busy if a surge is too much to send as votes, if its window has over 4,096, or if the fleet is not light. A new leader then needs its link for any pull or sample, and for a push under a part.
With a surge of 5,000 reports on 64 kbit/s, the ranking waits 4 s for that cloudlet's sample, and then goes without it (`sim.TestANewLeaderWaitsForNoLinkThoughOneCloudletHasHadASurge`). The successor would have to hold each busy cloudlet's samples and touches.

A leader that dies after its acknowledgements leaves each cloudlet with two copies, so one in 2,000 lacks both. That costs the ranking a round trip, and no cloudlet its place.

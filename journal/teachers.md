# A step keeps what it has learnt when a cloudlet leaves

## The problem

A step that loses a cloudlet starts again without it. That is free while the others' answers still serve. Two questions depend on the whole fleet's reports, though:
Rank's second count, under the events that it has just learnt, and Learn's denser sample, under its draft of the catalog. Without one cloudlet the scheme came out a little
different, and everybody was asked again. That exchange could meet another death or fade, and so on.

Three known issues had this cause. A death in a recount among fades took 6 to 9 s. With six of eight cloudlets falling silent one by one, a trace showed Learn asking for its
denser sample four times, under four schemes. And a surge with a tenth of the fleet failing took 2.7 to 2.9 s, against a floor of 1.65.
The earlier fixes only chose how long to wait before paying for that: `sitsOutFades`, and a longer silence in `hurries`.

## Options

| Option | Verdict |
|---|---|
| Commit the late learning as a step of its own, and then count | Not built. It needs a second kind of Learn in the ledger, and the count that follows would have no sample of its own to describe what is unresolved. |
| Put the learnt catalog in the step's record | Not built. It is the least code, but `crest verify` would have to take that catalog on trust. |
| **Record the teachers** | Built. The record has the fleet that the step learnt from, with its cuts. The central computation runs Rank over those as far as the recount, and goes on over the producers. |

For Learn it is simpler still: a cloudlet that has given every sample but the last stays a producer, and is marked `excused`.

A lesson is dropped if a teacher contradicts itself, comes back on a new link or has lost reports, or if over half have left. A teacher that answers late is taken back,
since that changes nothing. Any other latecomer still waits for a revision: it has given no sample, so at a small load the ranking would have to say `unexamined`.

## Measured

In virtual time, with every ranking checked. "Six silent" is `rankWithSixSilent` on seeds 0 to 23 of the losses; a miss is a ranking over 2.5 s, or one that lacks a healthy cloudlet.

| Changes, adding up | Six silent: misses of 24 | The worst |
|---|---|---|
| None | 5 | 3.22 s |
| Teachers, and Learn's excuse | 2 | 2.97 s |
| An epoch that ends before its samples are in gets a small load whole; one that owes only its moves gets 1.6 s | 0 | under 2.5 s |

The last two were not run apart. The first spares a late epoch two exchanges. The second came from a trace in which a cloudlet's scores were in hand, and it was dropped
because one packet about its moves was lost twice. Both tests of a death among fades now pass their limit of 5 s.

## What stays

A Rank that has no Learn before it can change its scheme twice before its last count, and a Learn can change its stride. A death in those exchanges still asks everybody again,
so the two old waits stay for them.

## A test that failed once

`TestShortEpochsThatEachBringAnEventHoldNoRankingForFiveSeconds` once took 5.06 s against its 5, and the simulator was suspected of not being deterministic.
It now keeps a hash of every packet and its time. That scenario gave the same hash in nine runs: alone and beside other tests, on 7 threads and on 32, and with the collector set to run more often.
So did nine other scenarios, three or more times each. The scenario is chaotic, though: of seeds 20 to 31, two took 5.08 s. One byte more in any message changes which packets are lost,
so the likely cause is a tree that differed by a few bytes. That is not proved. `TestASeedReplays` now compares the hashes.

# The newest ranking first

## The problem

One goroutine ran every step, waited in each commit, and looked at the whole fleet for each message and each timer. Two runs showed what that cost.

- **A region of 2,000 cloudlets and 300 districts,** in `crest-bench simulate --district-k 10 --struck 0.02`. On a busy machine, the hub had used 122 s before its first epoch was over. Nearly all of it went on looking: `laggards` 28 s, `followPaces` 19 s, `eachQuestion` 16 s and `catchUp` 13 s, by a profile of 86 CPU-s. Learn's lead is two minutes there, and each of 2,000 questions sets timers of its own.
- **A starved hub,** with 0.3 of a core, 200 cloudlets and 20 s epochs, to which half of the fleet returned. Rankings came after 5.5, 10.5, 4.3, 33 and 24 s. Its log shows why: revisions committed between the learning cut and the ranking, each commit made the regular step begin again, and an outrun revision was even given the right of way over an overdue ranking.

## Looking at the fleet

| Option | |
|---|---|
| Keep every wait up to date by events, with a heap of deadlines | Not built. About twenty rules in `laggards.go` and `schedule.go` each ask something about all who are late, such as whether most share a line. Each would need an index of its own, kept right at every change of a link. |
| Space the looks, as the ranker did by sleeping 40 ms after a message | That did not cover timers or the ledger's changes, and was off while a ranking was due, which is when messages come. |
| **Space the looks in the coordinator, and look at once when an exchange is over** | Built. A message costs the same in any fleet. The number of looks depends only on the time, so their cost is linear in the fleet. The last answer is noticed by popping answered questions off a list. |

Looks are a millisecond apart for each hundred cloudlets around a cut, and up to a second otherwise. That is also the most by which the decision to go on without a cloudlet can come later. Fleets under a hundred run as before.

By itself, in the same simulation: 122 s for less than one epoch became 6 to 11 s for each epoch with its revisions, of which the rounds are about 1.5 s and the steps the rest.

An idle leader looked once a second, and at each call or photo that the ledger took. It now wakes for the next cut, and at least every 10 s, without a look unless something concerns it.

## Commits and revisions beside the rounds

A committer writes to the ledger, and the rounds take in messages meanwhile. No job goes on during a commit, since each step begins from the state of the one before. Pipelining was considered and dropped: a question would tell a cloudlet of a ranking that might never be committed.
`Committed` used to put the proposal's marks in place of the hub's. That would now have undone whatever came during the commit, such as a clone, so it applies only the step's own change.

Revisions and late epochs compute in the background, as rankings on demand did, with one worker. More would be wasted: each commit makes every other step begin again. The regular steps stay on the goroutine of the rounds, since nothing there is more urgent.

**Moving the work was not enough.** A revision that commits during the lead still throws the regular step's work away, on whichever goroutine it was computed. So where a piece of computing has lately taken half a second, the backlog keeps out from just before the learning cut until the ranking, and gets no right of way.
After six epochs without a step it gets its old rights back for one, so that every report still counts. Epochs under 10 s keep the old rules, since they leave no gap to work in.

## A starved hub

Half of 200 cloudlets return to one hub in the fourth of eight epochs of 20 s. That hub needs about 0.2 of a core on average, nearly all of it around the cut. Each line is one run, on 8 idle cores of its own:

```sh
crest-bench generate w --case region --cloudlets 200 --districts 30 --reports-per-hour 20000 --dark 0 --duration 2h
crest-bench run w --crest bin/crest --epoch 20s --epochs 7 --hubs 1 --district-k 10 --photo-share 0 --dark 0.5 --dark-for 3 --settle 15s --hub-cores 0.3
```

| Cores | Version | First rankings of epochs 5 to 8, in s | |
|---|---|---|---|
| 0.3 | Before | 5.1, 4.3, 4.7, 1.7 | Epoch 5 had 101 cloudlets, and all only after 13.8 s. Two past epochs were revised. |
| 0.3 | The backlog kept out | 6.1, 1.3, 3.4, 2.0 | Each had all 200. |
| 0.3 | And the hub's own delay forgiven | 5.0, 3.6, 2.5, 1.3; 5.2, 2.7, 1.5, 1.3 | One ranking of the two runs lacked one healthy cloudlet, and was not revised. |
| 0.15 | Before | 13.5, 15.2, 20.2, not in time | Epoch 5 had all after 28 s. |
| 0.15 | The backlog kept out | 8.8, 14.5, 2.8, 9.2 | They lacked 7, 0, 1 and 18 healthy cloudlets. |
| 0.15 | And the hub's own delay forgiven | 10.7, 11.8, 13.5, 10.7; 9.0, 11.9, 12.6, 8.2 | One ranking of the two runs lacked one healthy cloudlet. |

The goal of 5 s is about met at 0.3 of a core, and missed at 0.15. What is left there is the regular steps' own computing, which no order of work can shorten: Learn ends up to 8 s after the cut.

Keeping the backlog out first made rankings lack healthy cloudlets, which revisions had been hiding. There were two causes, fixed together. A ranking took in no straggler from 4 s after the cut, even if the hub had not asked anybody by then. And after a stall, a question's time was put off to the very moment of waking, so it lagged before the sockets had been read.

**The cost.** In the four epochs after the return, no past epoch was revised in any of these runs. Probably a revision does not fit in the 11 s that a 20 s epoch leaves, and so waits for its least share, but that was not traced. A true epoch leaves at least 175 s.
Older jobs also hold all four places meanwhile, so a recent ranking's revision now needs none. Only a unit test has checked that.

## Ten thousand

One run of the swarm on 32 idle cores, with 30 s epochs and 1% of the fleet failing at each cut, gave 2.04, 2.03 and 2.09 s until a client had every healthy cloudlet. Most cloudlets were quiet, so that is not this change's gain alone.
The leader took 41 CPU-s an epoch and 2.2 GB. A quarter of its CPU was the stand-ins' work, a quarter the collector, and under a tenth the ranker's goroutine.

## Revisions for one cloudlet each

A revision costs as much for one returning cloudlet as for a hundred. In a large fleet it now waits for company: a second for each hundred of the fleet, divided by those who wait, and at most 20 s. The first revision, a straggler of the first 8 s and the one that completes a ranking do not wait.
Ten cloudlets of 1,000 that return 3 s apart brought ten revisions, and now bring at most six.

## Far hubs

A fleet that has just gone silent is waited for until 4 s after the cut. With hubs 600 ms apart the commit took 1.2 s more, and the ranking missed its 5 s. The time of the last commit is now taken off that wait, down to 2.5 s, and twice if Learn is still owed, which seed 1411 showed to be needed.

A new leader's wait for absent cloudlets had a deadline only if it began within 3 s of the cut. Far hubs are elected just after that, and seeds 8 and 1211 then ranked after 13.7 and 10.4 s. It now ends 7 s after the cut, unless calls are still streaming in.

## A dear backlog at a prompt hub

The demo's test once got its revision 70 s after the cloudlet had returned. No hub's log was kept, so this cause is inferred. Where steps are dear and epochs last 10 s, a revision does not fit before the learning cut, and waited six epochs. It now waits two, while the last ranking took under 2 s.

With the demo's hub stopped for 0.5 s in every 1.6, neither of two runs got a revision before the change. After it, they got one after three and five more rankings. Stopped for 0.5 s in every 0.8, no build revises in time, so that test can still fail on a hub that is so starved.

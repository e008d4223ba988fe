# Where a leader's CPU goes in true epochs

## The problem

The goals are 6 s of CPU for a daily epoch and 60 s for a state's. The daily figure came from epochs of 20 s with one hub, which hide whatever costs by the second.
So both cases ran in true epochs with three hubs, with every cloudlet as a process on one machine, and the leader was profiled.
The wrong guess had been that this needs many machines. It does for delays, but 400 cloudlets at their true pace take under one core and 20 GB.

## The daily case

400 cloudlets, seed 3603, at 2a105fab, on a busy machine. The leader took **20 s** an epoch and a follower 9.

| Part | Seconds an epoch |
|---|---|
| The same cluster before its first report | 10.6 |
| Sorting calls | 2.6 |
| Decoding them | 1.5 |
| Packing and unpacking the ledger's entries | 1.2 |
| `Learn` and `Rank` | 1.0 |
| The collector | 0.5 |

**An idle leader was over the goal by itself.** It also sent its followers 209 kbit/s, which is 2.3 GB a day, and 398 kbit/s under the daily load. No emulator puts those bytes on the hub's line.

## What each change gained

Idle clusters of three hubs and two cloudlets ran side by side, and each was measured twice for 25 s, by the kernel's counters. Each row adds to the last.

| | Leader: CPU-s in five minutes | Switches a second | kbit/s out | Follower: CPU-s | kbit/s out |
|---|---|---|---|---|---|
| Before | 12.8 | 2,200 | 208 | 7.8 | 134 |
| Raft's empty requests are held back | 8.8 | 1,430 | 129 | 6.6 | 96 |
| Polling loops wake together | 5.7 | 560 | 131 | 4.1 | 99 |
| A sound follower is polled a third as often | 5.5 | 590 | 119 | 3.7 | 62 |

**Empty requests.** Raft repeats the commit index 33 times a second. [The first try](a-states-month.md#an-idle-leader) delayed each repeat and then sent it, so it could not serve far hubs, and it slowed a handover.
Now an entry or a handover ends the wait, and the repeat is given the answer that its twin got. Raft may so believe half a second too long that a follower answers. The lease counts only true answers, so nothing but the standing down is later.
Between hubs 600 ms apart, a commit fell from 1.0 to 0.6 s, since no entry waits behind a repeat. It also [uncovered a fault in elections](hubs-far-apart.md#the-slow-failovers).

**Waking together.** Seventeen loops each looked for work a few times a second. Their own work was too small to see in a profile. But each wake-up of an idle Go process also wakes its monitor thread and a spare worker, some fourteen switches in all.
They now sleep to the clock's next multiple of their gap. Making each wait for a signal would gain more, at the price of seventeen ways to miss one.

## The state case

1,000 cloudlets with a tenth failing, seed 3604, at 90ad52e3. These are the five minutes around the first cut, 114 s in all.

| Part | Seconds | Change |
|---|---|---|
| The collector | 18 | The hub's budget of memory was 760 MB, with 610 MB live. It is now 1,300. |
| `Learn` and `Rank`, without their helpers on other cores | 13 | |
| Calls | 11 | |
| Storing a partial ranking's votes | 10, and 10 more in the next two minutes | Each producer's are encoded once, on all cores. |
| The links | 10 | |
| The gallery, with no photo | 7 | |
| Turns of the rounds | 6 | Away from a cut, a message waits up to 40 ms for others. |
| The spare copy of the budgets | 2 | None: renewing less often could hold up a ranking. |
| Who hears whom | 1 | It no longer reads each link's budget. |

Each of that epoch's 22 revisions had encoded every producer's votes again, while the rounds stood still for up to 2 s. Each record also queued for the followers, which take 16 KB a second, so 92 MB were waiting. Only an epoch's newest waits now.
No smaller run had shown it, since it needs a cold start, a large fleet and many revisions together.

The same workload at 4fd6041f, before the new budget of memory, took **108 s** in its worse epoch, against 194, and 1.0 GB against 1.6. The other epoch took 62 s both times. Each is one run, with every ranking checked, and other work had landed between them.
What is left has no one cause, so the goal of 60 s is still missed.

## The hub's memory

It had risen from 510 to 840 MB in the daily case. The guess was a leak, or the index of calls. But only 160 MB are live. The rest was 16f2b578, which let the heap triple between collections.
In true epochs the collector takes half a second, so the heap again only doubles.

## The daily case again

At 4db2a93b the peak fell from 719 to 582 MB. **But the leader still took 20 s.** In its profile, Raft's replication fell from 1.4 to 0.5 s. The collector rose from 0.5 to 1.5 s, where 1.0 had been expected, and a log of every packet took 0.6.
The wrong guess was that an idle hub's cost adds to a busy one's. A hub that takes 70 packets a second is awake anyway. Calls alone, with their packets and entries, take over 6 s, so that goal needs fewer calls.

| IP bytes of a cloudlet in that run | |
|---|---|
| Calls: 5,400 of payload, in 100 packets | 10,700 |
| The ranking | 4,150 |
| Visits to the followers | 550 |
| Hellos after a lost packet | 500 |
| Sample texts | 200 |

Waiting for one resend before a search would save those hellos. It would also hold a plea 0.7 s longer when the leader has died, so it was not built.

## Every byte of a night

Ten cloudlets with six reports an hour each, three hubs, and a log of every packet patched into the link. These are IP bytes for a cloudlet and true epoch, over three epochs.

| What | Packets | Bytes | Why it stays |
|---|---|---|---|
| Keep-alives | 11.4 | 640 | A NAT forgets a mapping in 30 s. |
| Answers to every third | 3.5 | 210 | They show a dead hub in 80 s, and carry the clock. |
| Visits to the two followers | 4 | 540 | They spare a failover a round trip. A lone hub has none. |
| Hellos, when a lost packet looks like a lost leader | 0.7 | 90 | |
| The ranking's payload: 610 down, 150 up | | 760 | |
| Its headers, with spare packets | 12.8 | 660 | Without spares, one link of 400 always waits for a timeout. |
| Its acknowledgements | 5.5 | 300 | |
| Calls and sample texts | 2.4 | 180 | |
| **In all** | 40 | **3,390** | |

The goal is 2,000. Keep-alives and visits alone take 1,390, and the least ranking, of two questions and two answers, about 700. **So three hubs cannot meet it without a slower failover or a longer tail.**
Unsealed keep-alives would save 200 bytes, but the hub could then not follow a NAT's new port. Nothing was changed.

# The benchmark on many machines

## The problem

`crest-bench run` holds every link, sender and receipt in one process, and `torture --attach` loads all cloudlets from one
client. Neither reaches 1,000 machines. The load would cross the slow links under test, and 38 epochs are 6.3 million
reports, or 1.7 GB, where a machine's record had to fit in about 70 KB. Every ranking still had to be checked against the raw reports.

## Choices

**Collect answers, not reports.** The judge has the workload, so a record needs only each report's `seq` and two times.
As columns of small differences, gzipped, they take about a byte a report: 83,333 reports came to 91 KB in seven records. A hash
of each share shows that the machine and the judge had the same reports. Making the whole workload and keeping one share
took a one-core machine 18 to 36 s.

**No coordinator.** Machines share a start time, and each injects its own faults by the wall clock. A command to a thousand
machines can take half a minute to arrive, and a cut aimed at the last half second of an epoch cannot wait for one. Each hub's machine
asks its own hub whether it leads. Only a power cut comes from outside, and the machine dates it from its own heartbeat.

**One judge.** The records are joined into the one that `run` makes, so no check or figure is written twice. `crest verify` needs the
cloudlets' disks, so each hub is asked for every revision instead.

**Count before the queue.** A packet socket sees outgoing packets only after the queueing discipline. There a cut link would show
no bytes, and a backlog would land in the wrong epoch. So a cloudlet's packets pass through an `ifb` device first, and are counted on it.
The way down is counted at the hubs, before any loss.

**Wrong clocks by recompiling.** Time namespaces leave out the wall clock, and a static Go program takes no preloaded library.
`go build -overlay` can replace a file of the standard library, so one added line in `time.Now` does it, and crest has no switch for it.
With 40 cloudlets wrong by up to 22.6 hours, the worst delay was 0.53 s. A torture with three such faults, two at hubs, kept every promise.

## The emulator against the kernel

One workload and one list of faults: 37 cloudlets, 150,000 reports an hour, 36 timed epochs of 20 s, real photos, at a8fd79b. A tenth were
cut, one was slowed, and the leader was killed. Each was run once. The machines' traffic is tunnelled, and their speeds vary.

| | 40 machines, `tbf` | One 8-core machine, emulated links |
|---|---|---|
| Delay, median | 0.437 s | 0.437 s |
| Worst, at the cut of a tenth | 2.69 s | 2.66 s |
| Failover | 4.21 s | 4.30 s |
| Bytes up / down, mean, with photos | 3,212 / 1,884 | 3,330 / 1,839 |
| Three photos, median / worst | 1.26 / 10.2 s | 1.48 / 9.7 s |
| Into the hubs, busiest second | 1,162 kbps | 1,188 kbps |
| Rankings checked, violations | 46, 0 | 42, 0 |

Two of the machines also lost power for 10 s. All 475,000 reports were acknowledged in both runs.

The first try at this comparison said otherwise. With 250 cloudlets in network namespaces on one 8-core machine (51bf014), the
median was 2.86 s and the bytes 9,632, against 0.85 s and 5,956 from the emulator on that machine. Each namespace has a sender of its own,
and acknowledgements took 840 ms at p99 against 222 ms, so we put it down to a starved machine. Its bytes also hold a second, unplanned
failover. That kernel had no `netem`, so a program between `tun` devices added the delay and loss.

## A thousand processes on one machine

Three hubs and 1,000 cloudlets on 8 cores, one run each. Every ranking was right. The sender fell behind in all three, and the delays
measure the queue for the cores.

| Reports an hour | Epoch, and timed | State | Commit | Delay, median | Hub CPU an epoch | Hub memory | Busiest second, in / out |
|---|---|---|---|---|---|---|---|
| 2 million, photos | 60 s, 7 | disk | 51bf014 | 22.8 s | 10.5 s | 632 MB | 26 / 52 Mbit/s |
| 2 million | 60 s, 7 | memory | a8fd79b | 10.7 s | 10.7 s | 450 MB | 6 / 11 Mbit/s |
| 20 million | 300 s, 1 | memory | 51bf014 | 38.3 s | 39.8 s | 756 MB | 29 / 30 Mbit/s |

In the second run, 11 steps that never restarted were published 23 to 329 ms after their last awaited message, 72 ms at the median, by the hub's own log.
Its ledger took 1 MB for 27 rankings, and the cloudlets 479 MB for 1.5 million reports.

## A thousand machines

[The release's page](figures-at-e62e221.md#on-separate-machines) has the figures. After rehearsals on 7 and 100 machines it was run once, and nothing broke.
The starved runs above had predicted the wrong things:

| | 1,000 processes on 8 cores (a8fd79b, 51bf014) | 1,000 machines (626dc8b) |
|---|---|---|
| Delay, median | 10.7 and 22.8 s | 0.62 s |
| Hub memory | 450 and 632 MB | 348 MB |
| Busiest second, out | 11 and 52 Mbit/s | 11.4 Mbit/s |

The code changed between them too, so not all of the gain is the machines'. What we had been told to watch for:

| Worry | Seen at 997 cloudlets |
|---|---|
| Thresholds collapse as τ/m falls | 32 of 36 timed epochs took one round and no restart. Two pulled at all, 215 and 1,172 values over the fleet. |
| The burst at the cut | The last push came 0.40 to 0.48 s after the end in those epochs, where one way is 0.3 s. The hubs' kernels dropped no datagram for lack of buffer. |
| The reconnect storm | A new leader at 1.1 s, everyone's evidence at 2.95 s, the push at 4.33 s. The ranking took 4.48 s, against 4.43 s with 97 cloudlets and 4.21 s with 37. |
| Healing brings a revision for each trickle | 100 healed together, and brought two. |
| Growth | The leader's memory stayed between 275 and 328 MB from the first reports until it was killed. Its ledger held 2 MB. |

The slowest epoch outside the failover met no new fault: a pull, more evidence and a second push took 3.18 s. The same
four rounds took 2.6 s at 97 cloudlets. That chain, not the fleet's size, is what comes nearest to the goal of 4 s.

The pings that kept the tunnels open also checked the network: a median round trip of 600.8 ms, 610 ms at p99, and 3.9% lost there and back.

Two other runs were worse, and are no part of the figures:

- **Four cloudlets, two of them the busiest of the 997** (535b15e, one-core hubs). A warm-up epoch with no fault took eight rounds and 5.7 s, a cut 4.6 s,
  and the failover 7.6 s. Nothing was violated. We did not trace it; probably a few links carry all the evidence in so lopsided a fleet.
- **1,000 processes on 4 cores of a busy machine** (8064051, 60 s epochs) collapsed. Rankings came up to a minute late, and some first revisions counted no cloudlet,
  and said so. The run failed: 458,000 reports were unanswered, and the starved benchmark never read three epochs that the hub's log shows. The hub peaked at 684 MB,
  so its 500 MB holds only while the fleet answers.

## No relay tier

If one leader could not carry 10,000 cloudlets, the other hubs or relays were to add up sums and bounds for it. We simulated one leader first, twice:

| Commit | Rounds, in 12 epochs | Values pulled | Computing an epoch | After the last message | Payload an epoch, all links |
|---|---|---|---|---|---|
| aae52eb | 1 each | 0 | 1.0 to 3.9 s | 66 to 170 ms | about 7 MB |
| 626dc8b | 1 each | 0 | 1.7 to 3.9 s | 91 to 249 ms | 7.2 MB |

A relay could save at most the time after the last message, a quarter of a second. It would add a hop to every round, and a node whose death silences
a part of the fleet at once. So none was built, and the two designs were never compared by measurement.

The simulation leaves out the transport. From 97 to 997 real cloudlets the hub's memory grew by 0.23 MB for each, and its busiest second by 10 kbit/s.
Carried on in a line, that is 2.4 GB and 100 Mbit/s at 10,000: a larger hub, not another design. That is an estimate.

## What broke on one machine

| Finding | Evidence |
|---|---|
| When most of the fleet was slow, the hub gave up on nearly all of it | First revisions counted 17, 0, 1 and 2 of 1,000. Whole windows then came in as evidence: 21% of the hub's CPU, on the goroutine that ranks, and 65 MB of its heap. |
| Each trickle of healed cloudlets brought a revision | 25 that healed together gave two epochs 12 more revisions within 9 s. |
| A busy leader lost the lead unasked | 23 s after taking it. A straggler's revision was lost with it, which the benchmark counts as a violation. |
| The ledger's compressor kept 32 MB of history | 12% and 23% of the live heap in two profiles. |
| Learning is the hub's largest steady cost | 29% of its CPU at 1,000 cloudlets. |

## Our own mistakes

- The first run on 40 machines kept 2 million reports an hour. The busiest cloudlet got 1,180 a second on the one core that it shared
  with its sender. Each of the first seven epochs lacked a healthy cloudlet, and the run was stopped. Among 997 the busiest gets about 107.
- 1,000 processes on a shared 32-core machine, at a load average over 400, acknowledged under half of the reports. It gave a profile and nothing else.
- 20 million reports an hour in 180 s epochs outran 8 cores, and the sender grew to 5 GB. It was made again in real time.

## Shared lines on several machines

The kernel could shape only one cloudlet's link on each machine, and could not stall one. For the state case, `host --cluster` runs the user-space emulator in its place: a machine holds whole meshes,
and a relay on each hub's machine is that hub's line. It needs no root, so its test runs anywhere. Shaping a mesh's machine as one terminal would have needed 55 machines for the meshes, and 500 for the rest.
The price is that the relay shares the hub's cores, and that a part cannot go on after a power cut.

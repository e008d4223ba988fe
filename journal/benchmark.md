# The benchmark harness

## Problem

Later versions are timed against this one, so the harness must not believe the product, and must not
be passed by one that is fast because it is wrong, early or silent.

## Observe first, judge afterwards

A run only writes down receipts, revisions and packets. The checks and figures are pure functions of that
record, so a table of planted faults tests each check in milliseconds. One more test wraps the real binary
in a script that lies about `rank` and `verify`, to show that the wiring catches it too.

Ways to look good that the harness closes:

| Cheat | Answer |
|---|---|
| Publish a partial ranking at once | The clock runs until every cloudlet that is healthy by the fault list is in. |
| Cut early, within ε | A report acknowledged before the end, but beyond the cut, starts the clock. |
| Publish nothing | A timed epoch that is never covered is a violation. |
| List photos that are not there | Each URL is fetched, and its header decoded. |
| Skip events whose photos are hard | `crest rank --labels` and the harness's own record of who sent photos say which events have them. |
| Take reports slowly | The sender keeps to the workload's clock, not the cloudlet's, and reports its lag. |

Still open: a product that refuses reports is only warned about, since a workload may hold bad ones;
and `crest rank` is the same binary as the cluster, so a fault in `Step` itself is the scorer's to find.

## Polling

The harness polls `/v1/rankings/{epoch}` every 10 ms, since only the public contract is common to all
versions. In the first run at 400 cloudlets, the harness and the hub's own log gave these delays:

| Epoch | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Harness | 1.74 s | 1.72 s | 1.51 s | 1.70 s | 1.53 s |
| Hub | 1.70 s | 1.61 s | 1.50 s | 1.68 s | 1.52 s |

The gap is more than a poll in three of them. A client waits for that too, which is why the figure is taken outside.

## The sender

Compressing five minutes into 20 s means 8,333 reports a second. Each cloudlet has its own queue and up to
64 requests in flight, so a paused one delays no other, and only one report at a time knocks on a dead one.
Reports are streamed from the file and back out to one, and a receipt has no pointers, so that a long run
gives the garbage collector little to scan in the process that also carries the packets.

- `BenchmarkSender`, against 400 servers in its own process that answer at once: 61,000 reports/s with
  `-cpu 2`, over 100,000 reports. A first run of one second gave 13,800, and was not repeated at that length.
- Against 400 real cloudlets on a shared 32-core machine: 8,333 reports/s for 100 s, sent a median of
  0.17 ms and a p99 of 13 ms late. Acknowledgement took a median of 40 ms there, with 400 logs syncing to one disk.

### Bursts

A surge at 400 cloudlets is 7,149 reports in the last 133 ms of a 20 s epoch. `sender_behind` cannot see it, since it is under 1% of the reports and far less than ε late, so `sent_after_cut_most` now counts those that miss their epoch.
Batches began only once 16 requests were open, so a burst still opened thousands of connections. Now a worker takes all that is queued, and no other starts until it has.

The surge was replayed against 400 servers in the sender's own process, which answer in 20 ms. Each pair ran side by side on a busy machine. It was not run against real cloudlets.

| `GOMAXPROCS` | Before: median lag, worst, sent after the cut | After |
|---|---|---|
| 4 | 2.1 ms, 29 ms, 88 | 1.0 ms, 27 ms, 79 |
| 2, at twice the load | 104 ms, 253 ms, 3,828 | 21 ms, 191 ms, 2,069 |

A first pair of runs, one after the other, showed 1,386 against 60. That was the machine's load changing.

## Short epochs are not free

With a 600 ms round trip, the first cluster kept up with fault-free 10 s and 20 s epochs, at delays of 0.4 to 1.7 s. At 1 s epochs
it published 4 of 20 in the time allowed. The default of 20 s is the length at which the daily case was run.

## Photos

Links are encrypted, so photo bytes cannot be told from the rest, and bytes come from a run without
photos. A synthetic photo is given grain, so that its preview is no easier than a real one's: the mean preview
was 10,949 bytes from synthetic photos, and 10,989 from real ones.

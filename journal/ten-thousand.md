# Ten thousand real cloudlets

## The question

Only the simulation had run 10,000 cloudlets. Carrying the line on from 1,000 real ones gave 2.4 GB at the hub, mostly a QUIC transport for each link, and each renewal of the
budgets' lease rewrote every account. Both went with the [new link](link-handshake.md). The goal is a worst delay of 2.5 s and 1 GB, with 1% of the fleet failing in every epoch.

## The run

At "Let many cloudlets of a benchmark share a machine", before calls. 40 machines of 8 cores with 250 cloudlets each, and three hubs of 8 cores, across a 600 ms round trip with 2% loss
each way and an MTU of 1,500. Links were not shaped. 2 warm-up and 10 timed epochs of 30 s, each with five minutes of 2 million reports an hour. Around each cut, 100 cloudlets were killed or paused for 10 s.
The leader was killed at the eighth timed cut. It was run once.

| | |
|---|---|
| Reports, rankings checked, violations | 2,000,000, 37, 0 |
| With no fault (the second warm-up epoch) | 1.7 s |
| First ranking of the nine other epochs, by the hub's log | 1.6 to 3.1 s |
| Until a client had every healthy cloudlet: median | 3.0 s |
| The same: worst | 16.6 s, and 16.7 s at the failover |
| First ranking after the failover | 4.7 s, lacking 104 |
| The leader's peak memory, and CPU an epoch | 1,131 MB, 33 s |

Both goals are missed.

## Where the time goes

- The last push is taken in at 1.1 s, where the first arrives at 0.3 s. One goroutine decodes them all, and looks over the whole fleet after each batch.
- Going on without the dead, and the commit, take 0.3 to 0.45 s each. A step lists 10,000 producers and marks, as JSON.
- A third of the leader's CPU is the collector. A third of that scans stacks, since the hub still has four goroutines for each link.
- The two 16 s epochs are revisions. A healthy cloudlet that missed the first ranking came in only with those that restarted 10 s later. Why was not traced.

None of this calls for a second tier. Decoding on all cores, marks as differences and no goroutine for an idle link come first.

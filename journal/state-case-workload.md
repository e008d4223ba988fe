# The state case as a workload

## The problem

Every figure so far came from a private link for each cloudlet, hubs on an endless line, and 16 towns. Districts, shared lines and the
night could not be built against anything.

## Decisions

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| A new generator? | Flags on the old one, and `--case` | A third generator | The hard cases of identity stay in. With the flags off no random number is drawn, so old seeds give the same bytes: checked with `diff -r` against 068a042 on 50,000 reports with faults. |
| Districts' shapes | A grid bent by one smooth function | Voronoi cells | Neighbours share their vertices exactly, with no geometry library in the generator. There are no holes or islands, so the reader of districts needs fixtures of its own. |
| A shared line in the emulator | A packet carries its next hop, and crosses lines in one process | A relay socket for each line | A second socket loses the sender's address, and doubles the system calls of 3,000 links. |
| A shared line in virtual time | The emulator's own `Wire`, asked when a packet would arrive | A second model | One model of queues and loss. A property test holds the two ways of asking equal. A cloudlet's own link keeps the simulator's older, endless queue, so that no seeded scenario changed. |
| A stall | Packets wait in the queue | A cut | A stalled satellite link delivers stale packets afterwards, which a cut never does. |
| Links that are seldom up | Many `cut` faults | A field of the link | The benchmark's idea of "healthy" then covers them. |

A queue's length was added up for each packet, which is 2,500 additions on a hub's full line of 256 KB. It is now a subtraction.

## The starting point

`crest-bench simulate`, at b4d93402, whose rounds and links are those of 068a042. Seed 101, true epochs, every ranking checked.
These are too few epochs for a p99.

| | Epochs | Delay without the slow links: median, worst | With them | Epochs whose first ranking lacked a healthy cloudlet | Bytes lost in shared queues |
|---|---|---|---|---|---|
| Peak | 4 | 22.2 s, 65.9 s | 23.0 s, 70.9 s | 4 | 62 MB |
| Night | 12 | 0.98 s, 3.0 s | The same | 1 | 88 MB |
| Goal | | 1.5 s, 4 s | 12 s | | |

The surprise was the night. Its payload is under 1 KB for a cloudlet and epoch, yet most epochs cost 8 to 11 KB at IP level. The likely cause, not
yet isolated, is that the catalog goes to 1,000 links at once, overflows the hub's queue, and is sent again and again.

In the simulator's small test fleet, the slowest ranking took 0.96 s on private links. Behind one terminal it took 3.0 s at 512 kbps, and 73 s at 128.
Behind a hub's line it took 2.2 s at 512 kbps, and 140 s at 64.

## Not done

The rivals and the benchmark on separate machines refuse shared lines. The scorer knows nothing of districts. The torture's judge checks each
cloudlet's budget, and not yet a terminal's, which the nodes do not keep.

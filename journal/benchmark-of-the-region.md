# Measuring a region: sites, and true epochs in virtual time

## The problem

The region's goals are for hubs 600 ms apart, each behind 10 Mbit/s in and 2 out, and for true five-minute epochs. The benchmark had its hubs side by side on loopback, and could only kill or pause one. Short epochs hide keep-alives and idle work, and four true epochs take 25 minutes, which is too long to try a change against.

## The way between hubs

| Option | Why not, or why |
|---|---|
| The torture's relay, which only delays bytes | It has no rate, and takes none of the line from the cloudlets. A ranking of any size would cross in 300 ms. |
| The kernel's TCP through `tc` | It needs root and a namespace for each hub, and cannot run in the simulator. |
| Segments through the emulator's own queues, with loss and retransmission | That is a TCP to write and to trust. |
| **Segments through those queues, with slow start and without loss** | Chosen. A sender waits while the queue is over half full, as a paced TCP would. It flatters a lossy path, and the manual says so. |

Slow start turned out to matter. With hubs side by side a commit takes 20 to 40 ms. The first run with sites, of 60 cloudlets in 9 districts, had commits of 1.4 to 2.5 s, where one round trip is 0.6 s. Idle hubs also sent each other 6.1 MB an epoch, which no figure had shown.

A killed process closes its connections, and a flooded site does not. So `vanish`, `replace` and `lose` cut the line first.

## A wrong guess: polling one hub

The benchmark polled the first hub, one request at a time. With far hubs that added 0.3 to 0.9 s: the hub was often a follower, and a 404 waits for a round trip to the other hubs, so the next poll came late. It now polls every hub, and does not wait for a poll that takes over 40 ms. The same run then had 0.31 s for the reading, each time.

## Virtual time

| Option | Why not, or why |
|---|---|
| A region workload for the torture | Its judge needs events that are far apart, with one name each. |
| `crest-bench simulate` | It has only the rounds: no Raft, calls, texts, visits or disk. |
| **Run the benchmark itself as the simulator's first process** | Chosen. It took 90 lines, since the benchmark knows only commands, files and sockets. |

Twenty minutes of 60 cloudlets took 31 CPU-s, with every ranking checked. It showed at once where a cloudlet's 8.9 KB an epoch went, with a line of tracing in the link:

| | Packets | Bytes |
|---|---|---|
| The catalog and questions, of which 1,090 bytes are messages and the rest spare pieces and headers | 6.8 | 3,050 |
| Sample texts for rows, with their requests and acknowledgements | 18.3 | 2,600 |
| Calls, each alone in its packet, and their acknowledgements | 14.6 | 1,000 |
| Keep-alives, and acknowledgements on the ranking's lane | 14.5 | 800 |
| Visits to the other hubs, and stray hellos | 4.9 | 660 |
| Evidence and sums | 7.1 | 750 |

## A hub that is short of CPU

A control group would need root. `--hub-cores 0.3` reads the hub's CPU clock every 5 ms, and stops the process until it has earned what it used. Like a quota, that freezes all threads at once, so it is harsher on heartbeats than a slow processor is.

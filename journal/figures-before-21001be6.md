# The figures before 21001be6

These are the manual's two pages of figures as they stood at 21001be6. Their rows come from many earlier commits, and many quote the goals of their time. [Performance](../docs/performance.md) has newer figures for the main cases. The other rows have not been measured again.

## Performance

*Delay* runs from an epoch's end until a client has read a ranking that covers every healthy cloudlet. Missed goals are in bold.
All machines were virtual. Unless the text says otherwise, a figure is from one run on a busy machine. [The last part](#crest-beside-the-alternatives) measures the alternatives.

### The region case

The region has 300 districts and 200,000 reports an hour at its peak, on the state case's links. Its three hubs of 4 cores are 600 ms apart, each behind its own line. [benchmark.md](../docs/benchmark.md) has the commands.

The runs have 1,000 cloudlets, unless they say otherwise. In virtual time, epochs are true and computing is free. On real processes, epochs of 60 s put five times the load on each line.
[A full line](a-full-line.md#results) and [the region on real processes](region-on-real-processes.md) have the runs.

| What | Goal | Measured |
|---|---|---|
| Delay in virtual time, six epochs without a fault | median 2 s, worst 3 s | 1.85 to 2.97 s; median **2.3 s** |
| On real processes at 511f2563, three runs on an idle machine: the first epoch; the second | | **3.0 to 4.7 s**; **2.3 to 2.5 s** |
| The leader's site is lost at the cut, virtual time, ten times in a row | 5 s | 3.8 to 4.1 s in the first six, then **7.2 to 8.6 s** |
| The same in those runs' third epoch; with every district | 5 s | **5.3 to 5.6 s**; **5.9 to 6.1 s** |
| Their leader's CPU an epoch, median; its memory | 15 s | **19.5 to 21.4 s**; 1.0 GB |
| The same with 250 cloudlets on a quarter of the line, virtual time: median and worst of 20 | 5 s | 4.6 and **5.05 s** |
| 2,000 cloudlets, virtual time: steady; the site is lost | 3 s; 5 s | 2.7 and **3.3 s**; **5.6 s** |
| [IP bytes](where-a-regions-bytes-went.md) per cloudlet and steady epoch, virtual time | 4 KB | **4.7 KB**; over eight epochs with two failovers, **5.6 KB** |
| [A hub's disk](rankings-sent-ahead.md) an epoch, mostly calls and their index | 1 MB | **6.2 to 9.3 MB** |
| A cloudlet's memory in those runs, median and worst | 25 MB | 24.4 and **27.4 MB** |
| An empty hub is ready, over its line | | 111 s |
| [A page of the board](the-board-of-a-region.md) with a made-up region: each page's median; the worst | 250 ms | 122 to 233 ms; **321 ms** |
| [A list of scenes](scenes.md) among 46,000 open calls, median and worst | 250 ms | 6 and 50 ms |

### The daily case

The daily case has 400 cloudlets and 2 million reports an hour, on links of 64 to 512 kbps with a 600 ms round trip and 2% loss each way.
Commit 75cc3f2f and the last release ran alternately on an idle 32-core machine, three times each, with three timed epochs a run. Every ranking was checked. The first pair of runs had a busy host.

```sh
crest-bench generate daily --duration 25m --seed 94302
crest-bench run daily --crest bin/crest --epoch 20s --warmup 2 --photo-share 0
```

| What | Goal | Now | Release 068a042 |
|---|---|---|---|
| Delay, median | 0.5 s | **0.63, 0.50, 0.52 s** | 1.60, 0.88, 0.96 s |
| Delay, worst | 1.25 s | 0.74, 0.64, 0.55 s | 1.65, 1.04, 1.00 s |
| IP bytes per cloudlet and epoch, both ways | 6 KB | **8.7, 8.6, 8.7 KB** | 10.9, 11.4, 11.4 KB |
| The hub's CPU an epoch | 6 s | **11, 10, 9 s** | 31, 23, 24 s |
| The hub's memory | | 589 to 624 MB | 478 to 486 MB |
| `crest rank`, 2 million reports, 8 cores | 8 s | **16 to 18 s** | 33 to 39 s |

[The first working version](baseline.md#against-the-state-release), which had no calls, takes 0.67 to 0.77 s, 3 KB and 1 s of CPU.

Commit bae676ac ran [three times with three hubs](region-on-real-processes.md#after-the-fixes), on a machine that it saturated. A steady epoch took **1.3 to 1.9 s**, and one whose leader was killed **2.1 to 2.3 s** (goal 1.6). A link carried **11.3 to 14.3 KB** an epoch, and a cloudlet took 49 MB.

Short epochs hide bytes and idle CPU, so these figures are from true five-minute epochs with three hubs:

| What | Goal | Measured |
|---|---|---|
| Bytes per cloudlet and epoch, 400 cloudlets. Two thirds are [calls](calls-in-few-bytes.md) | 6 KB | **15.3 KB** |
| [Calls alone](calls-in-few-bytes.md), 20 cloudlets in virtual time. Possible pleas have been added since the row above | | **15.3 KB** |
| All bytes at night, 10 cloudlets | 2 KB | **3.6 KB** |
| [The leader's CPU](an-idle-hub.md) an epoch, 400 cloudlets | 6 s | **20 s** |
| The leader's CPU an epoch, 10 idle cloudlets | 1.5 s | **3.1 to 3.8 s** |
| From a receipt to its commit, p99, 20 cloudlets in virtual time: a tick or someone dying; any call | 5 s; 30 s | 1.1 s; 3.4 s |

### The state case

The state case has 1,000 cloudlets in 64 districts, and 5 million reports an hour at its peak. Half of the cloudlets share terminals, and a twentieth are slow. Each hub has 4 cores and a line of 2 Mbit/s out.

Commit 4ed82dc9, which had no standby, ran three true epochs of the peak on [13 machines](../docs/benchmark.md#on-several-machines), with the slow links, and with a tenth of the fleet failing.
All 50 rankings, and their districts' rankings, equal `crest rank` and [an independent count](../docs/benchmark.md). [The journal](state-on-many-machines.md) describes the run.

| What | Goal | Measured |
|---|---|---|
| The top 25, in the first two epochs | 12 s; without slow links, median 1.5 s and worst 4 s | 1.6 and 2.2 s |
| Every district | 8 s | 2.3 s |
| The leader dies at the cut | 8 s | **9.2 s**; a ranking that lacked 20 healthy cloudlets came at 6.8 s |
| The leader's CPU an epoch, median and worst; its memory | 60 s | **130 and 183 s**; 1.5 GB |
| IP bytes per cloudlet and epoch, with calls | | 33 KB |

As 1,000 processes on one 32-core machine, the same workload took 1.6 and 1.8 s, and **9.0 s** at a failover.

The next figures are in [virtual time](the-tail.md), where computing takes no time. Every ranking was checked, and the state has its districts. The goals are for the p99.

| Case | Goal | Epochs | Median | p99 | Worst |
|---|---|---|---|---|---|
| Daily | 1.25 s | 300 | 0.37 s | 1.02 s | 1.05 s |
| The night; with slow links | 4 s; 12 s | 300 each | 0.69; 0.99 s | 1.05; 2.20 s | 1.59; 2.36 s |
| The peak, without slow links; 60 storms' first five epochs | 4 s | 300 | 0.79 s | 3.54 s | 10.3 s |
| Daily, behind an undeclared line of 512 kbit/s | 15 s | 12 | | | 13.8 s |

Districts cost a cloudlet **3.7 to 4.2 KB** more in the first epochs, and under the goal of 3 KB from the fifth, at 500,000 reports an hour.

### Other cases

| What | Goal | Measured |
|---|---|---|
| [Half of 200 cloudlets return](newest-ranking-first.md) to a hub with 0.3 of a core, and with 0.15; epochs of 20 s | 5 s | **5.0 to 5.2 s; 8 to 14 s** |
| A surge with a tenth failing, 120 cloudlets, virtual time | 2 s | **2.1 s** |
| Loss in bursts; a change of rules; both in virtual time | 3 s | **3.35 s**; 0.4 s |
| A healed cloudlet counts again | 10 s | 3.8 to 7.3 s |
| [64 rankings on demand](many-requests.md) at once, daily case, virtual time | | median 17 s, last 26 s; each takes about 1 s of the hub's CPU too |
| [10,000 cloudlets](newest-ranking-first.md) in one process, three epochs | 2.5 s, 1.5 GB | 2.0 to 2.1 s, **2.2 GB** and rising; the leader takes 41 CPU-s an epoch |
| [A page](many-boards.md) with 1,000 boards and a million calls, p99; an idle board | 250 ms; 2 kbit/s | 32 to 41 ms; 1.3 to 1.9 kbit/s |
| One photo for each event, and three; worst of 45 epochs, 48 cloudlets | 3 s; 5 s | **3.2 s; 5.7 s** |
| A district's first photo, worst, 56 cloudlets | 60 s | 9.7 s |
| A hub's restart after [a state's made-up day, week and month](summary-of-history.md) | 10 s | 0.2, 0.5 and 0.8 s |
| Its memory then | level | 152, 292 and **341 MB** |
| [A patch](relocating-patches.md) that leaves the reader's model alone, arm64 | 2 MB | 0.3 to 1.7 MB |
| [`crest rank`](reader-cost.md) of the region's peak hour, 8 cores | 15 s | **27 to 46 s** |
| A new hub votes, at 1 Mbit/s, after that month | 15 min | 332 s |
| A cloudlet on 2 cores: text reports a second, three idle runs. Release 068a042 takes 4,600 to 4,900 | 15,000 | **8,900 to 9,900** |
| The same at 50 calls a second [with photos](slow-receipts.md): a receipt's p99, and memory | 50 ms, 150 MB | **109 to 153 ms, 280 MB** |
| [Written to its card](report-tape.md) for a lone report | 12 KB | **14.6 KB** |
| Its restart with 30 days' log | 2 s | 0.2 s |

### Event identity

These figures are by [`crest-bench generate` and `score`](../docs/benchmark.md#workloads), on new seeds of worlds that were tuned on. The lulls and one peak predate the last change of the grouping, which moved other seeds by 0.2 points at most.

| The region | Goal | Its peak hour, three seeds | A lull, five seeds |
|---|---|---|---|
| Districts' leaders shown once | 95% | **90 to 91%**, and **88 to 91%** in the first epoch | **81 to 86%** |
| Shown once, of 25 | 24 | 24.1 to 24.75 | **17 to 19** |
| Rows of the top 25 that join far scenes, of 300 | 0 | **1 to 6** | **0 to 2** |
| IDs in districts that turn into another event | 0 | **4 to 10** | |
| Needless changes an hour | 5 | **9 to 11** | **9 to 17** |

[Second rows](second-rows.md) has the causes of those misses, and newer scores of the other worlds. The other worlds were measured at 2664c3bb, and fifteen small ones have since moved by 0.1 on average. [The journal](wrong-joins.md) has the causes of the misses.

| World | Shown once, of 25 (goal 24) | F1 (0.95; daily 0.98) | Needless changes an hour (1) | Districts' leaders shown once (90%) |
|---|---|---|---|---|
| Daily | 24.4 | **0.970** | **1.7** | |
| The state's peak | 24.7 | 0.965 | **24** | **89.8%** |
| Its night, six seeds | **21.4** | **0.942** | **20** | **74%** |
| 5 cloudlets | **20.5** | **0.926** | **8** | |
| Far relatives | **23.6** | | | |
| Flat scores | **22.3** | **0.927** | 1 | |
| Evacuated, the worst world | **19.0** | **0.866** | **12** | |

At night, **89%** of the events of five phones are shown once (goal 95%), and 1% of rows are only chatter (goal 10%). No true top-3 event was absent.
By eye, none of the top 25 of the real Haiti and Houston files lies in the wrong town. One rule was fitted on the Haiti file.

### The reader

[Reading](figures-of-the-reader.md) has the figures for real pleas. This table is of the reader of 2664c3bb. Its sealed set has 330 model-labelled messages in five languages. It was written without sight of the reader, and scored once. The same kind of model wrote the training data, which flatters the reader.
On [real messages](figures-of-the-reader.md), kinds have an F1 of **0.71** (goal 0.76).

| What | Goal | 2664c3bb | Release 068a042 |
|---|---|---|---|
| Pleas that are calls | 90 to 95% | 87 of 88 | 50 of 88 |
| Other messages that are calls | | 0 of 157 | 9 of 157 |
| Troubles with a right kind | 85 to 90% | 69 of 69 | 41 of 69 |
| Plain chatter that votes | 5% | 0 of 36 | 19 of 36 |
| Jokes, memories, sympathy and appeals that vote | 10% | 1 of 52 | 33 of 52 |
| All-clears that are heard | 85% | 40 of 43 | 17 of 35 |
| Standing troubles that a remark ends | 1% | 0 of 42 | 0 of 33 |

## crest beside the alternatives

`crest-bench compare` ranks a [workload](../docs/benchmark.md#workloads) by crest and three alternatives, checks every ranking, and times them on the same emulated links. With `--district-k`, each method must give every district's ranking too.

| Method | What crosses a link |
|---|---|
| TPUT | A three-phase protocol for a distributed top k, which starts afresh each epoch. Each district has its own threshold, and the parameter α is the best of seven. |
| Counts | Every count that has changed, at the epoch's end. *Counts ahead* sends most counts earlier. |
| Text | Each report without photos, IDs or phone times, compressed. |

**Only crest and the text could be deployed.** TPUT and counts cannot learn which reports are one event, so they are handed crest's catalog for free, with each event's district.

### From a lull to ten times the daily load

These are of the region's links, which include meshes and links of 22 kbps with a round trip of 1.8 s. So no method can take under 0.9 s. There are 100 cloudlets in 15 districts, each with its top 10, but for the highest load, which has 20 in 3. The figures are in virtual time, at 89a9fc88.

| Delay in s: median, p99 | Reports a cloudlet and hour | crest | TPUT | Counts | Counts ahead | Text |
|---|---|---|---|---|---|---|
| A lull | 2.5 | 0.95, 0.99 | 2.79, 2.84 | 0.92, 0.95 | 0.92, 0.95 | 0.94, 0.96 |
| The region's peak | 100 | 0.97, 1.00 | 3.10, 3.24 | 0.96, 1.00 | 0.92, 0.97 | 0.94, 0.95 |
| Ten times that | 1,000 | 0.99, 1.44 | 5.16, 5.30 | 1.22, 1.33 | 0.94, 0.98 | 0.93, 1.05 |
| The daily load | 5,000 | 1.25, 1.50 | 5.20, 5.34 | 1.76, 2.20 | 1.03, 1.08 | 1.08, 1.85 |
| Ten times the daily load | 50,000 | 1.72, 2.34 | 4.68, 4.74 | 1.58, 1.75 | 0.98, 1.05 | 1.14, 1.55 |

| IP bytes per cloudlet and epoch | crest | TPUT | Counts | Counts ahead | Text |
|---|---|---|---|---|---|
| A lull | 1,176 | 1,279 | 872 | 985 | 912 |
| The region's peak | 1,643 | 1,812 | 1,000 | 1,036 | 1,501 |
| The same, for the top 25 alone | 1,606 | 1,919 | 1,025 | 1,044 | 1,501 |
| Ten times that | 4,718 | 2,603 | 1,382 | 1,233 | 4,074 |
| The daily load | 6,128 | 2,658 | 2,120 | 1,781 | 12,642 |
| Ten times the daily load | 7,350 | 2,446 | 7,436 | 5,731 | 97,899 |

Up to 1,000 reports a cloudlet and hour, the text is smaller than crest, by 100 to 650 bytes an epoch. crest's bytes include what it tells each cloudlet: its reports' events, and those that its own board needs. From the daily load on, crest takes half of the text's bytes, and then a thirteenth.

The text's median is always a little quicker: by under 0.1 s at first, and by 0.6 s at the highest load. crest is always far quicker than TPUT. Counts sent ahead are smaller and quicker than crest, but they pay nothing to learn the catalog, which is four fifths of crest's payload at the daily load.

### The daily case

This has satellite links of 64 to 512 kbps with a round trip of 0.6 s, no districts, and the daily load on 100 cloudlets.

| | crest | TPUT | Counts | Counts ahead | Text |
|---|---|---|---|---|---|
| Delay in s: median, p99 | 0.36, 0.39 | 2.01, 2.22 | 0.81, 0.98 | 0.34, 0.37 | 0.34, 0.38 |
| IP bytes per cloudlet and epoch | 3,744 | 3,854 | 3,088 | 2,330 | 12,620 |
| Those of the busiest link | 9,748 | 8,481 | 9,229 | 6,086 | 81,420 |

### Method

```sh
crest-bench generate w --case region --cloudlets 100 --districts 15 --reports-per-hour 10000 --dark 0 --duration 45m --seed 1300
crest-bench compare w --district-k 10 --replays 300 --delays delays.csv
crest-bench plot delays.csv --log-y
```

Three epochs are measured, after six that fill the window.

- A rival's messages are replayed 300 times over crest's real [link](../docs/links.md), with new losses, and 60 times at the highest load. So its p99 covers only three different epochs.
- crest's rounds adapt to each link, so they run live: four times, or twice from the daily load on (`--runs`). Its p99 is the worst of 12 or 6 epochs. Each link is also charged the keep-alives of one that speaks only at the two cuts.
- crest chooses its [quiet cloudlets](../docs/exactness.md#quiet-cloudlets) as with three hubs, but the standby's bytes, about 560 an epoch, are left out. A lone hub keeps fewer cloudlets quiet, and takes 1,830 bytes for the top 25 at the region's peak.

Computing, failures, handshakes, other hubs, calls and photos are left out, and only crest is held to the budgets. [The benchmark](../docs/benchmark.md) has all of those. A kernel's TCP was [slower for TPUT](rivals.md#is-the-lane-a-fair-stand-in-for-tcp), and sent fewer bytes.
Generated reports repeat their phrases, which flatters the text.

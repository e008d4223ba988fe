# The figures at e376f1dc

These stood in the manual after the speed work, and are of commits from 21001be6 to e376f1dc. [Performance](../docs/performance.md) has today's. The state case, the board and a cloudlet's intake have not been measured since.

## The region case

The region has 2,000 cloudlets in 300 districts, and 200,000 reports an hour with their photos. Half of the cloudlets share terminals, and a twentieth have 22 kbps with a round trip of 1.8 s. Three hubs of 4 cores are 600 ms apart, each behind a line of 2 Mbit/s out. No design could take under 1.55 s.

It ran twice on nine machines of 8 cores, for ten and for eight epochs, with real TCP that lost 1% between the hubs. 40% of the cloudlets went dark and returned, and the leader's site was lost at the fourth and eighth cuts. The second run had newer code. [Where the time goes](where-the-time-goes.md) has both, with their costs.

| What | Goal | First run | Second run |
|---|---|---|---|
| Delay: least, median, worst | median 2 s, worst 3 s | 1.8, **2.4, 3.9 s** | 1.8, **2.1**, 2.8 s |
| The leader's site is lost at the cut | 5 s | 3.3 and 3.6 s | **5.7** and 3.7 s |
| Healthy cloudlets that a first ranking lacked | 0 | 0 | 0 |

In the first run, the slowest 1% of calls took **11 s** to the board (goal 5), a hub reached **2.2 GB** (goal 1.5), and the leader's worst epoch took **441 CPU-s** (goal 15), with many revisions and a client that read every district.

The first limit is the leader's line, at about [five times the peak](five-times-the-peak.md).

A region of 800 cloudlets ran three times on one idle AMD EPYC of 32 cores, in epochs of 36 s. [The journal](timing-the-speed-work.md) has the commands and every run.

| What | Goal | Measured |
|---|---|---|
| Delay, median | 2 s | **2.1 to 2.2 s** |
| The leader's site is lost | 5 s | 3.1, 3.2 and **5.7 s** |
| Every event has a photo, median | 5 s | **8.5 to 10.3 s** |
| IP bytes per cloudlet and epoch, with photos | 4 KB | **4.1 to 4.2 KB** |

At full size, a hub's disk grows by **over 4 MB** an epoch (goal 1 MB), mostly for calls.

## The daily case

It has 400 cloudlets and 2 million reports an hour. Its links have 64 to 512 kbps, a round trip of 600 ms and 2% loss each way. It ran three times on that machine, alternately with release 2664c3bb, in epochs of 20 s, which saturated the cores and the disk. **Here crest is slower than that release.** [The journal](the-daily-hub.md) says why.

| One hub, no photos | Goal | Now | Release 2664c3bb |
|---|---|---|---|
| Delay | 0.7 s | 0.6 to **1.3 s** | 0.5 to 0.9 s |
| IP bytes per cloudlet and epoch | 11 KB | **13 to 15 KB** | 10 to 14 KB |
| The hub's CPU an epoch, with no board open | 8 s | **16 to 18 s** | 12 to 14 s |
| Its disk an epoch | | 40 to 44 MB | 27 MB |

A board that reads the leader's scenes adds about 5 CPU-s. On another seed, the first loaded epochs took up to **3.3 s**. With three hubs and the leader killed at the cut, an [earlier build](timing-against-2664c3bb.md) took **5 to 7 s** (goal 1.6).

Short epochs hide bytes. In five-minute epochs and virtual time, a daily link carries **20.4 KB**, mostly calls for help. The delay is then 0.39 to 0.46 s.

| One machine's work | Goal | Now | Release 2664c3bb |
|---|---|---|---|
| `crest rank` of 2 million reports, 8 cores | 12 s | **21 to 22 s** | 19.0 to 20.9 s |
| `crest rank` of the region's peak hour, 8 cores | 15 s | **25 to 28 s** | over 90 s |
| Text reports that a cloudlet takes in a second, 2 cores | | 4,600 to 6,100 | 6,600 to 8,700 |

A receipt now waits for its report to be read, so that it can ask a sender who may be in danger.

## The state case

The state has 1,000 cloudlets in 64 districts, 5 million reports an hour, and the region's links. Its three hubs stand side by side. Each version ran once on that same machine, for two epochs.

| What | Goal | Now | Release 2664c3bb |
|---|---|---|---|
| The first epoch's delay, with every district | 2.5 s | **3.6 s** | 2.0 s |
| The leader is killed at the cut | 3 s | **9.6 s** | 9.6 s |
| IP bytes per cloudlet and epoch | 16 KB | **29 KB** | 28 KB |
| The leader's CPU an epoch | 45 s | **87 and 121 s** | 93 and 104 s |
| The hub's memory, and its disk an epoch | | 1.5 GB, 130 MB | 1.1 GB, 80 MB |

## The board

With a region's 38,000 to 50,000 calls, a page takes about 150 ms (goal 250). **One visit in ten takes longer, and up to 2.2 s.** In [those runs](an-independent-shift.md#speed), the browser, the hubs and the cloudlets shared three busy cores.

## Event identity

`crest-bench score` compares the rankings with a generated world's true events. These are three new seeds, of worlds that crest was tuned on. [The journal](every-world-against-the-release.md) has every run.

| The region | Goal | Its peak | Release 2664c3bb | A lull | Release 2664c3bb |
|---|---|---|---|---|---|
| Districts' true top 10 shown once | 95% | **91 to 92%** | 71 to 73% | **82 to 85%** | 64 to 76% |
| The same in the first epoch | 95% | **87 to 88%** | 27 to 31% | | |
| True top 25 shown once | 24 | 24.4 to 24.6 | 22.5 to 23.1 | **19.1 to 19.4** | 16.5 to 18.6 |
| Rows of the top 25 that join far scenes, of 300 and of 900 | 0 | **1 to 2** | 30 to 50 | **4 to 14** | 36 to 68 |
| IDs in districts that turn into another event | 0 | **2 to 9** | 25 to 29 | 0 | 0 to 3 |
| Needless changes an hour | 5 | **4 to 7** | 32 to 61 | **15 to 16** | 32 to 36 |
| Districts' rows that are only chatter | 5% | under 1% | 1% | **3.7 to 5.3%** | 7 to 9% |

In a lull, the reports support only about 20 of the top 25. **A true top-3 event was absent in 5 of the lulls' 108 epochs.**

| Other worlds | True top 25 shown once (goal 24) | Needless changes an hour |
|---|---|---|
| The state's peak, one seed | 25.0 | 0 |
| Its night | **22.1 to 22.9** | 6 to 12 |
| Daily, one seed | 24.5, but **19 of 150 rows join far scenes** | **8** (goal 1) |
| Twelve small worlds: mean, worst run | **23.4, 19.9** | 1.9, 9 |

## The reader

These are real messages from Haiti, Pakistan, New York and Manila. They are model-labelled, and training never saw their labels. [The journal](figures-of-the-reader.md) has each set.

| What | Goal | Measured |
|---|---|---|
| Of 255 pleas, those that get a row for a person to read | 98% | 98%; the true share may be 95 to 99% |
| Those that become calls | | 85% |
| Other messages in English that become calls | | 12% |
| F1 of the kinds of trouble | 0.76 | **0.71** |

On model-written messages, the reader hears **83%** of all-clears (goal 85%), and remarks end none of 355 standing troubles (goal 1%). Of 100 that were written afterwards to mislead, 5 end one. The same kind of model wrote the training data, which flatters those figures.

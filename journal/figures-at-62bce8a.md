# Figures at 62bce8a, and at two later commits

This was docs/performance.md before it was cut to current figures. Many of these cases have not been measured since, and they keep their method here.

The *daily case* is 400 cloudlets and 2 million reports an hour, on links of 64 to 512 kbps with a 600 ms round trip and 2% loss each way.
*Delay* runs from the epoch's end until a client has read a ranking that covers every healthy cloudlet. The figures are of commit 62bce8a, and "Before" is e62e221, except under [Since 62bce8a](#since-62bce8a).
All machines were AMD EPYC virtual machines. Misses are in bold. [comparison.md](../docs/comparison.md) has the alternatives.

## Since 62bce8a

The daily case on seed 43117, for 20 minutes, by `crest-bench run --epoch 20s --warmup 2 --photo-share 0` on an idle 32-core machine. Commits 3580b1dd and 068a042 ran
alternately, three times each. A run has only two timed epochs, and all its rankings were checked. The machine's host was busy during the second run of 068a042.

| What | Goal | 3580b1dd | 068a042 |
|---|---|---|---|
| Delay, median | 0.5 s | **1.00, 1.04, 0.86 s** | 0.75, 4.06, 0.69 s |
| Delay, worst | 1.25 s | **1.27, 1.32, 1.26 s** | 1.17, 16.6, 1.13 s |
| IP bytes per cloudlet and epoch, both ways, with calls | 6 KB | **10.1, 10.3, 9.7 KB** | 12.1, 11.2, 12.0 KB |
| The hub's CPU an epoch, worst | 6 s | **15.6, 15.7, 15.3 s** | 34.4, 20.1, 32.2 s |
| The hub's memory | | 533, 521, 528 MB | 459, 413, 459 MB |
| A receipt in that replay, median | | 241, 230, 226 ms | 250, 1,894, 248 ms |

The median delay is about 0.3 s worse, and the cause is not known. The next figures are single runs on a busy machine, at commits between those two. Each link gives the method.

| What | Goal | Measured |
|---|---|---|
| [Calls' bytes](calls-in-few-bytes.md) per cloudlet and true epoch, 40 cloudlets | 2.5 KB | **8.4 KB**; 15.4 at 068a042 |
| From a receipt to the board, p99: a sender's own plea; any call | 5 s; 30 s | 4.0 s; 14.9 s |
| [A page](many-boards.md) with 1,000 boards and a million calls, p99; an idle board | 250 ms; 2 kbit/s | 165 ms; **2.2 to 2.7 kbit/s** |
| [The state case's peak](shared-lines.md) without districts, five virtual epochs: median; the first from cold | 1.5 s; 4 s | 1.4 s; **32 s** |
| [Districts' true leaders](districts.md) shown once: at the peak; at night | 90% | **83%; 63%** |
| Districts' further bytes per cloudlet and epoch | 3 KB | **about 5 KB** |
| [After a made-up month](sealed-history.md): a hub's restart; a new hub at 1 Mbit/s | 10 s; 15 min | 0.7 s; 76 s |

A cloudlet took 4,200 to 4,500 text reports a second at 5bd275c, by `BenchmarkText/senders=64` in `./test`. The sections below have not been measured on code later than 62bce8a.

[Event identity](#event-identity), one run each, as events shown once and F1:

| Workload | 5bd275c | 62bce8a |
|---|---|---|
| Daily, seed 9701 | **23.9, 0.938** | 24.6, 0.953 |
| Seven worlds of 40 cloudlets and 100,000 reports an hour, seeds 9901 to 9907 | **21.3** to 24.8, **0.907** to 0.968 | 20.8 to 24.8, 0.907 to 0.968 |
| Six storms of 5 cloudlets and 1,500 an hour, seeds 9911 to 9916 | **15.9 to 19.8, 0.868 to 0.901** | 14.8 to 19.4, 0.846 to 0.897 |

## Ranking delay

With true five-minute epochs, the daily case took **0.44 s at the median and 0.47 s at worst**: one run of four epochs, with a 4-core hub and the cloudlets on four other machines, whose links were not limited in rate.

The table is of [`crest-bench run --epoch 20s --warmup 2 --photo-share 0`](../docs/benchmark.md), in which each epoch replays five minutes. The two releases ran alternately on idle machines, on three new seeds, and every ranking was checked.
Cells give each run's worst of four to six epochs, in seconds. The p99 is of 300 five-minute epochs in virtual time, with 400 cloudlets but only 150,000 reports an hour.

| Case | Goal | Worst | Before | p99 |
|---|---|---|---|---|
| Daily, 400 cloudlets on 32 cores | 1.25 | **1.36**, 0.71, 0.66 | 0.65, 0.65, 0.62 | 0.41 |
| The same: median | 0.5 | 0.44, **0.58, 0.60** | 0.59, 0.58, 0.58 | |
| A dense city, 400 cloudlets, one run | 3 | 0.90 | | |
| *80 cloudlets at the same load each, on 8 cores:* | | | | |
| A dense city | 3 | 0.51, 0.54, 0.55 | 34, 21, 15, on other seeds | |
| `--shape surge` | 1.5 | **2.48, 1.66, 1.80** | 3.98, 3.19, 3.25 | 1.12 |
| `--shape flat` | 1.5 | **2.56**, 0.56, 0.55 | 3.57, 1.14, 3.42 | |
| `--faulty 0.1` | 1.5 | 1.31, 1.36, **1.67** | 3.86, 2.69, 21.2 | 1.25 |
| `--burst 3` | 3 | 2.33, 1.46, 2.63 | 4.96, 1.43, 1.91 | **3.34** |
| `--hubs 3 --fail-leader kill` | 2.5 | **4.11**, 2.22, **4.11** | 6.54, 5.84, 6.72 | 2.02 |

- **An event that rises after the learning cut costs a second count**, which takes 1 to 1.8 s. Short epochs make that likelier and longer: with five-minute ones, a surge took 1.36 s.
- **A failover's median is 2.1 s.** In the slow run that was traced, one cloudlet missed the first ranking, and came in by a revision.
- **A cold start in 20 s epochs** took up to 11 s on flat scores, on a loaded machine.
- **`--k 1000`** took 1.42 and 0.74 s on the daily case with five-minute epochs, set up as above. With 80 cloudlets behind limited links and a fifth of the reports, where most epochs count twice, it took **3.9 and 6.0 s**.

## Cost

| What | Goal | Measured | Before |
|---|---|---|---|
| Daily IP bytes per cloudlet and epoch, both ways, [in virtual time](../docs/comparison.md) | 4 KB | 3.7 KB | 2.5 KB on real processes |
| The same on real processes, with calls | | 7.0 to 7.7 KB | no calls |
| On any input, against shipping the text | no more | **More in 8 of 27 hostile runs**, mostly for the first catalog, and at `--k 1000` | |
| A hub's CPU an epoch, and its memory, daily | | 6 s, 356 MB | 1.3 s, 185 MB |
| One photo of each event, and three: p99 of 300 virtual epochs, two seeds | 3 s; 5 s | 2.95, **3.10 s**; 3.5, 3.8 s | |
| The same: worst of 36 epochs on 80 real cloudlets | | **3.09 s**; 4.0 s | 4.8 s; 9.0 s, of 12 epochs |
| `crest rank`, 2 million reports, 8 cores, three runs | 15 s, 1 GB | 10.7 to 14.3 s, 0.9 GB | 8.3 to 10.9 s |
| A cloudlet on 2 cores: text reports a second, one to a request | 10,000 | **9,100** | 12,400 or more |
| The same at 50 a second with photos: p99 of a receipt, and memory | 50 ms, 150 MB | **66 ms, 156 MB** | 24 ms, 131 MB |
| Its restart with a day's log | 2 s | 0.6 s | |
| Its memory after a week of `--window all` | 150 MB | 148, **154 MB** | 585 MB |
| With 500,000 places; while another such list replaces them | 150 MB | 133 MB; **189 MB** | |

The cloudlet's figures are single runs of the benchmarks in `./test`. It reads each report for its vote, for calls, and sometimes for its receipt.

With `--epoch 30s --calls 0.02 --ask` on 400 real cloudlets, once: a call took 2.0 s to the board, with a p99 of 4.2 s, and an event's first page at most 2.1 s. Rankings on demand took at most 4.7 s,
or **5.2 s** just before a cut. With 80 cloudlets on 8 cores, the worst in three runs were **6.2 and 7.5 s**.

## Large fleets

With 10,000 real cloudlets on 40 machines, three 8-core hubs and 1% of the fleet failing in each 30 s epoch, rankings took 1.7 to 2.4 s against a goal of 2.5. They took **3.4 s** when a second count was needed, and **8.6 s** at a failover.
That is one run, by the hubs' logs alone. With the cloudlets in one process, the leader peaked at about 1 GB. [The journal](ten-thousand.md) has each run.
At commit 5bd275c, 1,000 cloudlets and three hubs ran on one shared 32-core machine, with a tenth of the fleet failing and the leader killed in every third epoch. All 86 rankings of 700,000 reports were right
(`generate --cloudlets 1000 --reports-per-hour 600000 --duration 70m --faulty 0.1 --seed 9947`, then `run --epoch 20s --warmup 2 --hubs 3 --fail-leader kill --fail-every 3 --photo-share 0`).
Only [e62e221](figures-at-e62e221.md#on-separate-machines) has run on 1,000 machines.

## Event identity

[`crest-bench generate` and `score`](../docs/benchmark.md#workloads), one run each, on seeds 9701 to 9704. The worlds were tuned on, but not the seeds. Cells are events shown once, of 25 (goal 24); F1 (0.98 daily, 0.95 always);
and needless changes an hour (1). The top 3 were never absent. The last column is the best that the reports allow: the same matcher [given the true groups](mentions-and-evacuees.md), on other seeds.

| Workload | Now | Before | Best |
|---|---|---|---|
| Daily | 24.6, **0.953, 2** | 24.0, 0.916, 1 | 24.4, 0.960 |
| Daily, flat | 24.1, **0.947**, 1 | 22.9, 0.895, 0 | |
| 5 cloudlets, 1,500 reports an hour | **19.4, 0.909, 9** | 19.8, 0.875, 7 | 23.3, 0.952 |
| *40 cloudlets, 200,000 an hour:* `nicknames` | 24.7, 0.978, 0 | 24.8, 0.973, 0 | 24.9, 0.974 |
| `reserve` | 24.3, 0.967, 0 | 23.9, 0.949, 1 | 22.5, 0.938 |
| `namesakes` | 24.3, 0.956, **2** | 23.0, 0.934, 3 | 24.6, 0.960 |
| `template` | 24.2, 0.973, 1 | 24.1, 0.973, 0 | 23.7, 0.966 |
| `tags` | **23.4**, 0.976, 1 | 23.5, 0.976, 0 | 22.8, 0.951 |
| `bulletin` | **23.2, 0.928**, 1 | 23.0, 0.954, 3 | 24.4, 0.935 |
| `nameless` | **23.2, 0.918**, 0 | 22.3, 0.884, 0 | 22.9, 0.889 |
| `highlands` | **22.8, 0.924**, 1 | 20.7, 0.847, 9 | 23.8, 0.930 |
| `evacuated` | **20.8, 0.847, 6** | 20.3, 0.790, 8 | 23.8, 0.920 |

In a small, model-written scene that was only scored, **73%** of the real events were shown once (goal 90%; before, 32%). After outages, a cold step shares 23.8 to 24.1 of the top 25 (goal 24).
[reading.md](../docs/reading.md) has the reader's figures.

## Under faults

[`crest-bench torture --for 4m --rate 60`](../docs/simulator.md#the-torture) with every kind of fault, at commit 52a2bb3, on new seeds and a shared machine. No answer was wrong, and nothing was lost. It cuts no machine's power.

| Seed | Hubs, mirrors, epoch, round trip | Faults | Reports | Rankings, each equal to an independent count | Deadlines missed |
|---|---|---|---|---|---|
| 83001 | 3, 2, 5 s, 0.6 s | 52 | 24,929 | 175 | 0 |
| 83002 | 3, 3, 10 s, 0.6 s | 35 | 18,367 | 55 | 0 |
| 83003 | 1, 2, 2 s, 0.1 s | 154 | 19,863 | 300 | 0 |

At 5bd275c, a model that wrote none of crest ran two more tortures, and eight runs of another model's recorder and checker: 286 faults, 125,116 reports and 1,081 rankings.
No receipt was lost, and the tortures kept every promise. The recorder flagged [four differences that are not traced](last-fault-check.md).

With 2 s epochs, a round trip of 0.6 s and 300 reports a second, [rankings fall behind](bugs/bug-late-on-full-links.md): on seed 77501, 62bce8a missed **40 deadlines, by up to 17 s**, and 3babf29 had first rankings **over 12 s** late.

In 689 generated storms with faults, and 64 more on the final rules, no move of over half of an event's reports, and at least four, to a ranked event went unannounced (`go test ./test/identity -run Faults -storms N -storm-reports 12000`).
[Moves are found in samples](../docs/ranking.md#which-reports-are-one-event): among unranked events of under eight reports, **four in eight storms were missed**.
After a hub outage of 40 s, with 2 s epochs and full budgets, the skipped epochs took up to 125 s to follow.

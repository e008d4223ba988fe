# Timing against release 2664c3bb and the baseline

Unless a section says otherwise, the programs ran alternately on an idle virtual AMD EPYC of 32 cores, under the newer benchmark. Seeds were new. No ranking of any run was wrong.

## The last build: cc8af043

```sh
crest-bench generate daily --duration 15m --seed 660121
crest-bench generate region --case region --cloudlets 1000 --districts 300 --dark 0 --duration 10m --seed 660122
R="--crest bin/crest --photo-share 0 --settle 15s"
crest-bench run daily $R --epoch 20s --warmup 1 --epochs 2 --seed 660121
crest-bench run daily $R --epoch 20s --warmup 1 --epochs 2 --seed 660121 --hubs 3 --fail-leader kill --fail-every 2
crest-bench run region $R --epoch 45s --warmup 0 --epochs 2 --seed 660122 --district-k 10 --hubs 3 --hub-rtt 600ms --hub-cores 4 --fail-leader lose --fail-every 2
```

The baseline has only one hub, so it was compared with one. The sender kept up in every run, and no daily run had a violation.

| Daily | One hub: 8a10c3b | cc8af043 | Three hubs: 2664c3bb | cc8af043 |
|---|---|---|---|---|
| The first epoch, a warm-up, s | 1.45, 1.35, 1.44 | 4.57, 4.89, 3.84 | 5.98, 2.37, 1.61 | 2.39, 4.22, 4.33 |
| The second, s | 0.82, 0.68, 0.67 | 1.32, 0.86, 1.01 | 1.65, 0.79, 0.88 | 1.10, 1.37, 1.74 |
| The third, s. Of three hubs, the leader is killed | 1.36, 1.41, 1.37 | 1.89, 1.83, 2.05 | 5.97, 4.85, 5.02 | 5.13, 7.17, 7.00 |
| Healthy cloudlets that its first ranking lacked | 0 | 0 | 1, 2, 0 | 0 |
| KB per cloudlet and epoch, up | 2.2 | 10.3 to 10.4 | 8.0 to 8.2 | 9.4 to 10.2 |
| KB down | 1.5 | 4.7 to 4.8 | 8.5, 3.1, 2.9 | 4.4 to 4.8 |
| The hub's CPU in the two epochs, s | 1.0 to 1.8 | 21 to 25 | 9.2 to 15.4 | 7.4 to 14.4 |
| Its memory, MB | 156 to 165 | 787 to 814 | 547 to 568 | 709 to 759 |
| Its disk an epoch, MB | 0.05 | 36 to 39 | 14, 28, 30 | 10 to 12 |
| A cloudlet's memory, median, MB | 15 | 47 | 65 to 66 | 47 to 48 |

**The daily case is slower than at the baseline, and in two runs of three slower than at the release.** In the second epoch, processes queued about 70% of the time for cores and 89% to 97% for the disk, under all three programs. In the third they queued for cores 49% to 54% of the time with three new hubs, and 24% to 35% with the release's.
The baseline has no calls, and reads by a word list. Earlier comparisons warmed up for two epochs, so their delays of 0.5 s are not like these.

**The failover is far from the 2.1 to 2.3 s of [bae676ac](region-on-real-processes.md#after-the-fixes),** which had the same flags and another seed. Half of the fleet was heard only after 2.3 to 2.6 s, and the last after 3.9 to 7.0 s. The two commits were not run side by side, and the cause is not traced.
With one hub, the hub's CPU is twice that of a leader of three. Its disk grows three times as fast, so the three hubs may simply have committed fewer calls by the end. That was not checked.

| A region of 1,000 cloudlets | 2664c3bb | cc8af043 |
|---|---|---|
| The first ranking, s (healthy lacking) | 19.0 (633), 9.8 (197), 34.0 (638) | 3.24, 3.25, 3.25 (0) |
| The first epoch is covered; with every district, s | never | 3.2 to 3.3; 3.6 to 3.8 |
| The leader's site is lost, s | no ranking in 15 s | 5.20, 5.55, 7.24 |
| The same with every district, s | | 5.70, 5.99, 7.73 |
| KB per cloudlet and epoch | 11.0, 11.0, 12.0 | 5.4, 3.9, 3.9 |
| The leader's CPU in the two epochs, s | 19 to 33 | 9 to 10; 19 to 20 |
| The hub's memory, MB | 486, 758, 468 | 809, 720, 707 |
| Its disk an epoch, MB | 1.2 to 2.2 | 7.2 to 7.4 |
| A cloudlet's memory, median, MB | 55 | 24.7 |
| Violations | 2 each, both of the rows above | 0 |

Epochs of 45 s put nearly seven times the load on each line, and hide keep-alives. The release ranked only part of one epoch, so its costs are for less work.

## The state case

```sh
crest-bench generate state --case state --duration 10m --seed 660108
crest-bench run state --crest bin/crest --epoch 5m --district-k 10 --photo-share 0 --hubs 3 --hub-cores 4 --warmup 0 --epochs 2 --fail-leader kill --fail-every 2 --seed 660108
```

True epochs take a quarter of an hour a run, so each build ran once. Neither had a violation. Processes queued for cores 26% to 41% of the time around the cuts. The sender fell behind in the newer build's run.

| | Goal | 2664c3bb | c3904c40, landed as c6af5044 |
|---|---|---|---|
| The first epoch; with every district, s | 2.5 | 1.79; 2.00 | 3.36; 3.61 |
| The leader is killed; with every district, s | 3 | 9.48; 9.63 | 9.54; 9.61 |
| The first ranking then, s (healthy cloudlets that it lacked) | | 6.73 (9) | 8.53 (2) |
| KB per cloudlet and epoch: up; down | 16 in all | 14.4; 14.1 | 19.4; 9.8 |
| The leader's CPU in the two epochs, s | 45 | 93; 104 | 87; 121 |
| The hub's memory, MB | | 1,080 | 1,536 |
| A hub's disk an epoch, MB | | 80 | 130 |
| A cloudlet's memory: median; worst, MB | | 61; 90 | 29; 86 |
| A receipt's p99, ms | | 373 | 1,303 |
| Overflow of the hubs' lines, MB | | 0.95 | 2.88 |

**The state case has gained nothing but a smaller cloudlet.** The standby does not shorten its failover. In the newer build's first epoch half of the fleet had answered by 0.4 s, as before, and the last answer came at 2.9 s. Neither delay was traced. This build lacks [the last changes to failovers](who-a-new-leader-waits-for.md), which are for light fleets.

### A first try that proved little

The wrong guess was that 32 cores could replay the state four times faster than life. With `--epoch 75s` and the seed 660101, the sender fell behind in all six runs. In the first epoch, processes queued 55% to 73% of the time for cores, and 61% to 98% for the disk. "Never" is a violation: no ranking covered every healthy cloudlet.

| | 2664c3bb | 21001be6 |
|---|---|---|
| The first ranking, s (healthy lacking) | 52.1 (75), 47.1 (41), 31.2 (123) | 30.3 (2), 21.4 (1), 39.3 (47) |
| The first epoch is covered, s | never, 73.9, never | never, 30.2, never |
| The leader is killed, s | 9.3, 9.9, 16.1 | 14.4, 13.0, 30.8 |
| KB per cloudlet and epoch | 27.5, 24.2, 24.9 | 22.1, 23.1, 22.4 |
| The hub's memory, MB | 1,318, 1,376, 1,309 | 1,389, 1,468, 1,356 |

In the second epoch the newer build queued more for cores: 37% to 64%, against 29% to 38%. That is not traced.

## `crest rank` on 8 cores

| | 2664c3bb | 21001be6 |
|---|---|---|
| The daily hour of 2 million reports (seed 660102), s | 20.9, 19.9, 19.0 | 21.0, 21.4, 20.7 |
| Its CPU, s | 139, 138, 132 | 156, 158, 153 |
| The region's peak hour with districts (seed 660103), s | stopped at 90, three times | 26.0, 26.5, 24.1 |

## A cloudlet's intake

`go test ./test -run xxx -bench Text/senders=256` floods a cloudlet on two cores. It had lost two fifths of its rate, and nobody had timed it.

| Reports a second | 2664c3bb | The newer build |
|---|---|---|
| At 21001be6, for 5 s | 7,108, 8,103, 8,352 | 4,553, 5,415, 4,973 |
| With one shared reading, for 5 s | 7,765, 8,738, 8,166 | 4,973, 5,702, 5,453 |
| The same for 15 s | 7,647, 6,641, 7,429 | 4,648, 6,041, 6,143 |

A receipt now asks its sender whether someone is in danger, if the report [may be a plea](possible-pleas.md). For that it read the whole report, which took 15% of a profile. It also skimmed the report for the pin's warning. The search for calls then read it a third time.

| Option | Verdict |
|---|---|
| Ask only on request, as a batch does | Rejected: a program that never asks would lose the question |
| Share the reading of the report as it was posted | Rejected: if the log changed any field, a vote would differ from the central count |
| **Fetch the report from the log, and share that reading** (c6af5044) | Chosen. The fetch takes 4% of the CPU. The pin's warning comes from the same reading |

That commit also keeps 256 senders from each building the reader of new rules, which took 0.4 CPU-s once. The two changes were not timed apart.

**The gain is a tenth on two cores, which is within the runs' spread, and the rate is still a quarter below the release's.** On one core of a busy machine, in one run of 20 s each, it was larger: 2,687 reports a second before, 4,324 after, and 5,578 at 2664c3bb.
There, reading still takes 70 µs for each receipt, against the release's 30. A receipt now waits for a whole reading, where the release could put that off during a flood. How much of the gap is a dearer reader was not measured.

## The daily case's three regressions

[An earlier run](region-on-real-processes.md#after-the-fixes) found a cloudlet's memory, the bytes down and the steady delay worse than at f1b54120. It timed the second and third epochs of 20 s. In those, f1b54120 had [a bug](a-full-line.md#results) that kept most cloudlets quiet, and a quiet cloudlet gets no catalog.
So we timed the same two epochs again, and then the fifth and sixth. Each cell is one run, with three hubs and no failover.

| | Epochs 2 and 3: f1b54120 | 21001be6 | Epochs 5 and 6: f1b54120 | 21001be6 |
|---|---|---|---|---|
| 100 cloudlets, virtual time (seed 660107): KB up; down | 17.8; 4.7 | 14.0; 5.2 | 11.1; 2.2 | 11.2; 2.3 |
| Their delays, s | 0.46, 0.43 | 0.40, 0.40 | 0.40, 0.42 | 0.48, 0.50 |
| 16 real cloudlets (seed 660109): median memory, MB | 39.9 | 43.8 | 57.8 | 54.1 |

Once the first epochs are past, bytes and memory are level. The delays differ both ways. These smaller fleets did not repeat the rise of 91% in the bytes down, so that bug remains only its likeliest cause.
Short epochs also inflate memory, since a cloudlet takes more room above eight reports a second.

## The daily case in true epochs

| | 400 cloudlets, virtual time, 21001be6 | 40 real cloudlets: 2664c3bb | 21001be6 |
|---|---|---|---|
| KB per cloudlet and epoch: up; down | 14.5; 5.9 | 13.8; 4.7 | 17.7; 7.6 |
| A hub's disk an epoch, MB | 53.6 | 3.2 | 6.1 |
| A cloudlet's memory: median; worst, MB | | 49.5; 79.0 | 30.4; 44.4 |
| The leader's CPU an epoch, median, s | | 10.1 | 7.5 |

Each is one run of three timed epochs with three hubs, without a violation. The seeds are 660104 and 660106. The virtual delays were 0.39, 0.46 and 0.40 s. The real fleets shared two busy cores, so their delays of 0.5 to 0.7 s and 0.8 to 1.9 s say little.

**Bytes rose by over a third, and the hub's disk nearly doubled.** [Possible pleas, and calls within 3 s](calls-in-few-bytes.md#beats-of-3-s), had been measured alone at 15.3 KB, which fits the rise. We did not split these runs' bytes. On the disk, the index of calls grew from 7 to 12 MB, and the ledger from 3.0 to 4.8.

## The alternatives

[The comparison](../docs/comparison.md) ran again at 21001be6, with the seed 660105. Against [the earlier figures](figures-before-21001be6.md#crest-beside-the-alternatives), crest's bytes moved by at most 6%, but for the lull. There they rose from 1,176 to 1,366, which is not traced.

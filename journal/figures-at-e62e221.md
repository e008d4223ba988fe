# The figures of commit e62e221

This was the page of measurements at that release. It is kept for its methods, and for the figures that have not been taken again.

The *daily case* is 400 cloudlets and 2 million reports an hour, on links of 64 to 512 kbps with a 600 ms round trip
and 2% loss each way. *Delay* runs from the epoch's end until a client has read a ranking that covers every healthy cloudlet.
Bytes are per cloudlet and epoch, both ways, without photos.

Unless a section says otherwise, figures are at commit 2de4a58, and times are from an otherwise idle virtual machine with
32 AMD EPYC cores, 128 GB and one disk.

## Goals

A p99 of delay is from [virtual time](#beside-the-alternatives), and a worst case from [real processes](#real-processes). Misses are in bold.

| What | Goal | Measured | Verdict |
|---|---|---|---|
| An acknowledged report survives, and counts once | always | [No violation](#under-faults) | met |
| A ranking equals the centralized computation | always | No violation | met |
| A ranking that lacks a cloudlet says so | always | No violation | met |
| IDs are stable; merges and splits are announced | always | No violation | met |
| No link exceeds its budget | always | No violation | met |
| True top-25 events shown once | ≥ 24 on every workload; the top 3 never absent | Daily 24.5 to 24.8; [other sizes](#event-identity) 19.6 to 23.9 | **missed** |
| F1 of the ranked events' reports | ≥ 0.95 | Daily 0.97; other sizes 0.89 to 0.95 | **missed** |
| Needless ID changes | ≤ 1 an hour | Daily 0 or 1; other sizes 0.8 to 8.9 | **missed** |
| Top 25 shared with a cold step, after outages | ≥ 24 | Daily 25; other worlds 22 to 25; flat 20 | **missed** |
| Daily delay | median ≤ 1 s, p99 ≤ 2.5 s | median 0.58 s on real processes; p99 0.49 s; worst 3.27 s | met, but **1 real epoch of 60 was over** |
| The same, against textbook TPUT | 3 times lower | 15 times at p99 | met |
| Delay with flat scores | p99 ≤ 5 s | 0.52 s; worst 0.82 s | met |
| Delay with a sudden top event | p99 ≤ 5 s | 2.45 s; worst 3.36 s | met |
| Delay with loss in bursts | p99 ≤ 5 s | 2.65 s; worst 8.54 s | **missed** in 2 real epochs of 36 |
| Delay with 10% of cloudlets failing | p99 ≤ 5 s | worst 4.11 and 10.18 s in two runs | **missed** |
| The leading hub dies at the cut | ≤ 10 s | worst of 36: 9.29 s | met, but **11.0 s** [once](#under-faults) with a 12 KB link |
| A healed cloudlet is back | within an epoch | Late [4 times in 103 runs](#under-faults) | **missed** |
| One photo of each event; three; their size | ≤ 10 s; ≤ 30 s; ≥ 320 px | worst 4.1 s; 6.0 s; 320 px | met, over only 24 epochs |
| IP bytes, daily; flat | ≤ 4 KB; ≤ 8 KB | 2,831; 3,947 | met |
| Bytes of scores, when skewed | half of TPUT's and of all counts' | Daily 0.39 and 0.51 times; surges 0.50 and 0.54 | **missed**, narrowly |
| Bytes of scores, on any workload | ≤ 1.1 times the better of those | 1.22 times on flat scores; 1.45 at a tenth of the load | **missed** |
| Payload at ten times the reports | ≤ 1.25 times | 1.00 times, and 1.16 with other seeds at 4991a8e | met |
| 1,000 separate machines, and stress | p99 ≤ 4 s | [Worst 3.18 s](#on-separate-machines), outside a failover; stress [only simulated](#simulated) | met, in one run |
| A cloudlet on 2 cores: text | ≥ 10,000 reports/s | 11,270 or more, from 64 senders | met |
| The same, at 50 reports/s with photos | p99 ≤ 50 ms; ≤ 150 MB | 14 to 24 ms; 118 to 131 MB | met |
| Its restart with a day's log | ≤ 2 s | 0.5 to 0.6 s | met |
| A hub on 4 cores, 1,000 cloudlets | ≤ 250 ms; ≤ 500 MB | [77 ms; 348 MB](#on-separate-machines) | met, but **336 ms** once, at a deadline |
| `crest rank`, 2 million reports, 8 cores | ≤ 20 s; ≤ 2 GB; linear | 8.5 to 8.9 s; 800 MB | met |

## Real processes

```sh
crest-bench generate w --duration 70m --seed N      # 130m for 24 epochs
crest-bench run w --crest bin/crest --epoch 20s --warmup 2 --photo-share 0 --seed N
```

Each 20 s epoch [replays](../docs/benchmark.md) five minutes of reports and faults. No run at these commits is left out. Every ranking
was checked, there was no violation, and the sender kept up.

| Case | Commit, seed | Timed epochs | Delay: median, worst | IP bytes: mean, busiest link |
|---|---|---|---|---|
| Daily | 2de4a58, 5501 | 12 | 0.58, 0.62 s | 2,350, 3,727 |
| | 2de4a58, 5502 | 12 | 0.59, 1.27 s | 2,550, 4,272 |
| | 2de4a58, 5503 | 12 | 0.57, 0.60 s | 2,410, 4,809 |
| `--photo-share 0.05`, drawn photos | 2de4a58, 5604 | 12 | 0.59, 1.28 s | 2,692, 8,781 with photos |
| The same with `--photos`, real ones | aae52eb, 5206 | 12 | 0.57, **3.27 s** | 2,990, 6,131 with photos |
| `generate --shape flat` | aae52eb, 5202 | 12 | 0.70, 0.80 s | 3,619, 7,038 |
| | 4991a8e, 5302 | 24 | 0.72, 0.82 s | 3,422, 6,019 |
| `generate --shape surge` | aae52eb, 5203 | 12 | 0.60, 3.35 s | 2,635, 4,960 |
| | 4991a8e, 5303 | 24 | 0.60, 3.36 s | 2,464, 4,611 |
| `--burst 3` | aae52eb, 5204 | 12 | 1.37, 2.79 s | 2,345, 4,595 |
| | 4991a8e, 5304 | 24 | 1.34, **8.54 s** | 3,105, 4,922 |
| `generate --faulty 0.1` | aae52eb, 5201 | 12 | 2.94, **10.18 s** | 4,484, 6,238 |
| | 2de4a58, 5603 | 12 | 2.75, 4.11 s | 3,314, 5,582 |
| `--hubs 3 --fail-leader kill`, at every cut | aae52eb, 5205 | 12 | 5.52, 8.97 s | 13,876, 25,630 |
| | 4991a8e, 5305 | 24 | 6.45, 9.29 s | 15,153, 25,081 |

- **An event that rises after the hub has learned costs three more rounds,** about 2.7 s. That is the slow epoch of the daily case, and the
  slowest of the surges. In bursts each round may meet a fade: twice that took 8 s, and once a first revision left out a healthy cloudlet.
- **Deaths in a chain cost about 1.5 s each.** A cloudlet that dies at the cut forces a second push, which may meet the next death.
- **Short epochs make both likelier.** The 8 s between learning and the cut hide two minutes of reports, and faults come 15 times as fast.
  With five-minute epochs in virtual time, the worst of seed 5201 was **5.27 s** (`crest-bench simulate`, e422c5b).
- **Up to 0.1 s of a daily delay is the ledger's commit,** on a disk shared with 400 cloudlets.
- **The first ranking with reports is not timed here.** It took 2.2 to 5.9 s in these runs, and 0.61 s in one daily run at 6155a54, which
  [sends the catalog sooner](light-loads.md#the-first-busy-epoch).
- **Few photos are new** in these runs, and the real ones repeat. With 25 new events in every epoch, the p99 for one photo and for three was 4.3 and 7.0 s,
  or 5.7 and 10.4 s at 10% loss (`BenchmarkEntrants` in `internal/hub/gallery`, 40 cloudlets, 84852a9, a busy machine).

The first three runs alternated with the [baseline commit](baseline.md), 8a10c3b. Its medians were 0.71 to 1.34 s and its worst
epochs 2.05 to 2.29 s, on 3,023 to 3,237 bytes. Its hub took 40 MB less.

## Beside the alternatives

[`crest-bench compare`](../docs/comparison.md) replays each method's messages 600 times in virtual time, where computing is free.
TPUT and both ways of sending counts are given the catalog of events for free. Seeds are 5401 to 5406.

| Daily case, 12 different epochs | Delay: median, p99 | Bytes of scores | All payload | IP bytes: mean, busiest link |
|---|---|---|---|---|
| crest | 0.41, 0.43 s | 372 | 1,213 | 2,831, 4,723 |
| Textbook TPUT | 4.90, 6.39 s | 949 | 949 | 1,951, 5,552 |
| TPUT with crest's spare packets | 2.12, 2.41 s | 949 | 949 | 3,587, 10,246 |
| Send all counts | 0.79, 0.92 s | 732 | 732 | 2,262, 7,537 |
| Send all counts, most ahead of the cut | 0.36, 0.38 s | 770 | 770 | 1,748, 5,127 |
| Ship the text | 0.37, 0.40 s | | 9,417 | 11,754, 94,925 |

Twelve epochs may hold no rare one. So crest's daily p99 under [Goals](#goals) is from 416 different five-minute epochs, of which the worst took 1.05 s
(`generate --duration 130m` and `simulate`, with seeds 56011 to 56018 and 56021 to 56028).

| Delay in seconds: median, p99 | crest | Textbook TPUT | All counts | Counts ahead | Text |
|---|---|---|---|---|---|
| Flat scores | 0.47, 0.52 | 5.18, 6.76 | 0.78, 0.91 | 0.36, 0.38 | 0.41, 0.47 |
| Split identity | 0.39, 0.41 | 4.91, 6.10 | 0.71, 0.86 | 0.36, 0.38 | 0.39, 0.44 |
| Surges | 0.40, 2.45 | 4.89, 6.15 | 0.75, 0.92 | 0.36, 0.38 | 0.36, 1.94 |
| Ten times the reports | 0.39, 0.41 | 5.00, 6.55 | 2.38, 3.04 | 0.58, 0.63 | 0.98, 1.33 |
| 5% loss | 0.42, 1.14 | 6.29, 8.25 | 0.84, 1.33 | 0.36, 1.04 | 0.36, 0.42 |
| 10% loss | 0.43, 1.18 | 8.13, 11.28 | 0.90, 1.47 | 0.36, 1.05 | 0.38, 1.07 |
| 2% loss in fades of 300 ms | 1.29, 2.65 | 6.02, 8.29 | 1.53, 2.94 | 1.29, 2.30 | 1.29, 2.40 |
| 5% in fades | 1.57, 3.15 | 7.53, 10.77 | 1.82, 3.65 | 1.54, 2.61 | 1.55, 2.99 |
| 10% in fades | 1.89, 3.63 | 9.77, 14.59 | 2.26, 4.83 | 1.80, 3.05 | 1.81, 3.73 |

On flat scores crest takes one round and pulls no partial score, where TPUT takes three and pulls 96,396. Their busiest links carry 8,053 and 9,173 IP bytes.

![Delay by percentile of epochs, at three kinds of loss](delay.svg)

The text and the counts sent ahead are not drawn, since they lie on crest's line.

![Bytes against the rate of reports](load.svg)

### Where an alternative wins

- **With a free catalog, TPUT and the counts send fewer IP bytes** at the daily load, and TPUT at every load. Most of crest's payload goes to learning the events.
- **Counts sent ahead, and the text, are a little quicker** at the daily load. In a surge, both kinds of counts are much quicker.
- **Counts need fewer bytes of scores** on flat scores, and at a tenth of the load. There the text costs hardly more than crest.

### Limits

In virtual time the daily case holds down to [epochs of 5 s, or links of 12 kbps](shortest-epoch.md) (7e99da4 and 6ca91d5).
Real hubs need 10 s: with shorter epochs, faults can delay rankings by several epochs.

## Event identity

[`crest-bench generate` and `score`](../docs/benchmark.md#workloads), at 28f1918, with seeds 9601 to 9608 and 9701 to 9708, which were never used for tuning.
Each of eight worlds ran twice at each of six sizes. Cells are means of: events shown once, of 25; F1; and needless changes an hour.

| Cloudlets, reports an hour | All worlds | World | All sizes |
|---|---|---|---|
| 5, 1,500 | 19.6, 0.891, 8.9 | `gulf` | 22.9, 0.944, 3.4 |
| 12, 8,000 | 22.4, 0.938, 1.9 | `highlands` | 20.9, 0.886, 8.2 |
| 40, 60,000 | 23.9, 0.952, 1.2 | `nameless` | 21.5, 0.860, 2.3 |
| 40, 200,000 | 23.9, 0.948, 0.8 | `nicknames` | 23.1, 0.952, 1.6 |
| 150, 400,000 | 23.7, 0.945, 1.3 | `tags` | 23.5, 0.956, 2.0 |
| 60, 100,000, flat | 21.7, 0.897, 1.6 | `template` | 23.8, 0.964, 0.8 |
| | | `bulletin`, held out | 22.6, 0.940, 1.3 |
| | | `reserve`, held out | 22.2, 0.926, 1.1 |

**A true top-3 event was absent 30 times in 1,152 epochs:** 21 on flat scores, 8 at 1,500 reports an hour, and one in `nameless`.

The daily figures under [Goals](#goals) are of `gulf`, a world used for tuning, with seeds 9611 to 9613. There the top 3 were never absent.
Sharing with a cold step is from `crest-bench simulate --mishap 0.01 --hub-crashes 1`. On flat scores it fell to 14 and 16 at an earlier commit.

On real data (`go test -v -run 'KindsOf|SanDiego' ./internal/step/...`):

| Data | Precision | Recall |
|---|---|---|
| Kinds of English messages, held-out half | 0.83 | 0.72 |
| Kinds of Creole and French messages, held-out half | 0.82 | 0.54 |
| Kinds of Haiti's titles | 0.74 | 0.68 |
| Kinds of English tweets | 0.96 | 0.84 |
| Kinds of Spanish tweets | 0.97 | 0.69 |
| San Diego's duplicate pairs, with `scene_m` chosen on the same file: F1 0.365, against 0.35 for a plain radius rule | 0.28 | 0.51 |

## Single parts

Each is `go test PACKAGE -run XXX -bench NAME` at 4991a8e, unless it names a command. Those in `./test` take
`-benchtime 1x -cores 8,10`, which pins a real cloudlet to two cores. Ranges are of two to four runs.

| What | Figure | Method |
|---|---|---|
| Durable text reports a second, from 16, 64 and 256 senders | 5,811 to 7,028; 11,270 to 14,041; 12,427 to 19,993 | `Text` in `./test` |
| Acknowledgement at 50 reports/s with 0.83 MB photos, median | 5 to 9 ms | `Photos` in `./test` |
| A day's log on disk | 280 bytes a report | `Restart` in `./test` |
| A cloudlet's peak memory on each day of a week's reports | 102 MB, rising to 118 | `Week` in `./test`, one run on a busy machine |
| From the cut to the push, at 20 times the mean load | 1.9 ms | `CutToPush` in `./internal/rounds`, 2 cores |
| The last of 1,000 streaming readers has a ranking | median 22 to 27 ms, worst 43 ms | `Readers` in `./internal/hub/api`, 4 cores |
| The ledger's growth, at 1,000 cloudlets | 46 to 50 KB an epoch, or 101 MB a week | `Growth` in `./internal/hub`, at an [earlier commit](ledger.md#growth-over-weeks) |
| A million rows into one cloudlet on 2 cores | 39 to 45 s, and 96 MB for the importer | `crest import` |
| Ranking 1 and 4 million reports | 3.9 to 4.3 s, 430 MB; 17 to 19 s, 1.7 GB | `crest rank`, 8 cores, 2de4a58 |
| Verifying 15 rankings of 2.3 million reports | 7.8 to 9.3 s, 880 MB | `crest verify`, 8 cores, 2de4a58 |

## Under faults

[`crest-bench torture`](../docs/promises.md) ran nine cloudlets at 200 reports/s, with one or three hubs, with and without mirrors, and with epochs of 1 to 30 s.
Five runs at a time shared 6 cores of a busy machine.

| | At b69792f, seeds 49601 to 49607 and 49611 to 49617 | With earlier runs, from 6475fd5 on |
|---|---|---|
| Runs, and faults | 14, 480 | 89, 3,355 |
| Reports, none lost or doubled | 442,581 | 2,627,668 |
| Rankings, all equal to an independent count | 693 | 4,597 |
| Budgets exceeded | 0 | 0 |
| Runs that broke a promise about time or a photo | **4** | **23** |
| Late epochs | **12** of 454, at worst 24.9 s | **57** of 2,689, at worst 57.5 s |
| The same, with epochs of 10 or 30 s | 0 of 93 | **10** of 499, at worst 13.8 s |
| A healed cloudlet was late; a revision was | **2**; **1** | **3**; **1** |

One of the 57 was the recorder's mistake. The longest delays came with epochs of 1 or 2 s. One leader killed at the cut cost 11.0 s, with three new events and a 12 KB link out of budget.
Twice a request for a full-size photo failed, at a hub that had the preview but not yet its record.

Two more sets of seven runs each shared 8 cores, on a machine with a load average of 41 to 95. No report was lost, no ranking was wrong and no budget was exceeded.
How much of their delay is the machine's is not known.

| Commit, seeds | Faults, reports, rankings | Late epochs | Also |
|---|---|---|---|
| 6155a54, 49701 to 49707 | 228; 196,337; 337 | **11** of 228, at worst 11.8 s | **One wrong photo** after a split, which 289b8b0 prevents |
| 289b8b0, 49801 to 49806 and 49706 | 455; 206,904; 749 | **85** of 543: at worst 134 s with 1 s epochs, and 9.3 s with 10 s epochs | **One** healed cloudlet was late |

On [14 separate machines](separate-machines.md), two earlier runs met 78 faults, 48 of them power cuts. None of 94,871 acknowledged reports was lost or
doubled, and all 125 rankings were right. Two of 96 epochs were late, at 7.5 and 10.3 s. A build without fsync lost 148 reports, and was caught.

Seeds 1 to 100,000 of the [simulation](../docs/benchmark.md) all pass at 6155a54.

## On separate machines

One run of each, by [the method](../docs/benchmark.md#on-several-machines): three 4-core hubs and one-core cloudlets, for 2 warm-up and 36 timed epochs of 20 s.
Each epoch replays five minutes of reports. Links carry 64 to 512 kbps under `tbf`, with a 600 ms round trip and 2% loss each way.
With `--photo-share 0.07`, real photos arrive about as fast as they would in real time.

| | 1,000 machines | 100 machines | Goal at 1,000 |
|---|---|---|---|
| Cloudlets, and reports an hour | 997, 2 million | 97, 1 million | |
| Seed, and commit | 7001, 626dc8b | 7003, 8064051 | |
| Reports acknowledged | all 6,333,333 | all 3,166,667 | |
| Rankings checked, and violations | 55, **0** | 45, 0 | 0 |
| Delay, median | **0.62 s** | 0.43 s | |
| Worst, outside the failover | **3.18 s** | 2.75 s | 4 s |
| The leading hub killed at the cut | 4.48 s | 4.43 s | 10 s |
| One photo of each event, and three, at worst | 4.4, 5.7 s | 4.4, 5.0 s | 10, 30 s |
| IP bytes per cloudlet and epoch, with photos: mean, busiest link | 2,936, 4,970 | 3,917, 7,980 | |
| Acknowledgement, p99 | 9 ms | 12 ms | |
| Hub: from the last awaited message to publishing, median and worst | 38, 77 ms | 3, 12 ms | 250 ms |
| Hub: peak memory | 348 MB | 143 MB | 500 MB |
| Hub: CPU an epoch, median and worst, with the benchmark's polls | 3.8, 10.0 s | 2.1, 4.9 s | |
| Hubs: busiest second, in and out | 12.5, 11.4 Mbit/s | 3.5, 1.0 Mbit/s | |

The time to publishing is from the hub's own log, for first revisions. It leaves out the one epoch of each run that
waited out a deadline (336 and 170 ms). These are the faults at 1,000 machines, and every timed epoch over 1.5 s:

| Epoch | What happened | Delay | Afterwards |
|---|---|---|---|
| 8 | 100 cloudlets were cut off 0.2 s before its end, for 70 s | 2.84 s | All counted again 6.8 s after their links healed |
| 11 | The hub had to take more evidence after the cut: four rounds | 3.18 s | |
| 16 to 20 | 50 links were slowed to 20 kbps | under 0.7 s | |
| 25 | 10 cloudlets lost power for 13 s, and their unsynced writes | under 0.7 s | All counted again 5 s after the power returned |
| 32 | The leading hub was killed at the cut | 4.48 s | The first ranking counted all 997 |

The first warm-up epoch, which starts with no catalog, lacked one cloudlet at 2.5 s and was complete at 4.1 s.
Thirty-six epochs give a worst case, not a p99.

The machines were AMD EPYC virtual machines whose speeds vary: one job took them 18 to 54 s. Their traffic was tunnelled, on their own
cores. An idle tunnel can take seconds to reopen, so each cloudlet's machine pinged every hub every 5 s, beside the shaped link.

## Simulated

`crest-bench simulate` runs the real rounds in virtual time, without faults or photos, and checks every ranking. One run of
`generate --seed 7002` each, at 626dc8b, with twelve five-minute epochs. Computing is free in the delays. Its real time
on 4 cores is given apart, and leaves out the transport and the ledger. Payload leaves out the first epoch, which carries the rules.

| Cloudlets | Delay: median, worst | Payload bytes per cloudlet | Hub's computing an epoch, median | After the last message: median, worst |
|---|---|---|---|---|
| 50 | 0.40, 0.49 s | 2,548 | 0.38 s | 11, 18 ms |
| 400 | 0.41, 0.45 s | 1,236 | 0.48 s | 18, 33 ms |
| 1,000 | 0.42, 0.46 s | 1,125 | 0.86 s | 38, 66 ms |
| 10,000 | 0.41, 1.08 s | 724 | 2.36 s | 137, 249 ms |
| 1,000 at 20 million reports an hour, four epochs | 0.44, 0.49 s | 1,418 | 0.68 s | 32, 49 ms |

The other rows are at 2 million reports an hour. Every ranking took one round.

## Against the size of the fleet

![Delay, bytes and the hub's load against the number of cloudlets](scale.svg)

Compare points within a line. Simulated bytes are payload, and measured ones are at IP level. The separate machines' 97 and 997 cloudlets
are drawn at 100 and 1,000. *One machine* is `crest-bench run --epoch 60s --warmup 6 --epochs 4 --hubs 3 --photo-share 0`
on the simulated workloads, with every process on the same 4 cores, at 8064051.

```sh
crest-bench plot journal/scale.csv --log-x > journal/scale.svg
```

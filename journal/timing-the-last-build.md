# Timing the last build

What did the bug fixes cost? The last build, e36c43cb, ran alternately with release 21001be6, and then with [the baseline](baseline.md), three times each and on new seeds. All ran under e36c43cb's benchmark, on a virtual AMD EPYC of 32 cores that ran nothing else. Cells list the runs in order, and no run was repeated or left out. A few small fixes came after e36c43cb, and were not timed.

- **It is slower than the release** in `crest rank`, in the region's third epoch, and to the first photos. Its hubs send each other more.
- **It is faster** when the leader's site is lost, and its hubs need less memory.
- **One of its six daily runs failed:** on a starved machine, two epochs got no ranking. No ranking of any run was wrong.

[The speed work](timing-the-speed-work.md) also lies between the release and this build, so only the last section times fixes alone.

The machine's host had other tenants. "Waited for the host" adds up how long the 32 cores waited for it, over a whole run. A quiet run waits 13 to 60 s.

## Against release 21001be6

```sh
crest-bench generate region --case region --cloudlets 800 --districts 300 --reports-per-hour 80000 --hub-queue-bytes 32768 --dark 0 --duration 20m --seed 960171
crest-bench generate daily --duration 15m --seed 960172
crest-bench generate hour --duration 1h --seed 960173
crest-bench run region --crest bin/crest --epoch 36s --warmup 0 --epochs 4 --settle 18s --district-k 10 --photo-share 0.25 \
  --hubs 3 --hub-cores 4 --hub-rtt 600ms --hub-loss 0.01 --fail-leader lose --fail-every 4 --seed 960171
crest-bench run daily --crest bin/crest --photo-share 0 --settle 10s --epoch 20s --warmup 1 --epochs 2 --seed 960172
taskset -c 0-7 bin/crest rank hour/reports.jsonl --fleet hour/fleet.json --places hour/places.csv
```

A run is the last three commands, and took 319 to 355 s. None had a violation, no ranking lacked a healthy cloudlet, and the sender kept up.
The release's runs waited 59, 600 and 19 s for the host, and the last build's 703, 13 and 15 s. So each had one disturbed run.

| The region | 21001be6 | e36c43cb |
|---|---|---|
| The first epoch's delay, s | 3.12, 3.11, 2.88 | 3.00, 2.80, 2.77 |
| The second's | 2.16, 2.39, 2.50 | 2.61, 2.44, 2.31 |
| The third's | 2.20, 2.22, 2.16 | **2.60, 2.49, 3.09** |
| The fourth's, as the leader's site is lost | 6.22, 5.43, 4.42 | 3.79, 3.23, 3.19 |
| With every district, median, s | 2.66, 2.86, 2.85 | 2.69, 2.56, 2.83 |
| Every event has a photo, median, s | 8.1, 7.5, 8.2 | **10.5, 8.4, 9.8** |
| Events without their first photo after 18 s | 0 | 0 |
| The busiest hub's CPU an epoch, median, s | 14.6, 15.4, 15.3 | 15.4, 13.3, 14.1 |
| The same, worst | 22.3, 28.0, 23.8 | 17.7, 15.2, 17.9 |
| The hub's memory, MB | 859, 877, 885 | 812, 763, 786 |
| Its disk an epoch, MB | 4.58, 4.57, 4.59 | **4.77, 4.91, 4.88** |
| KB a cloudlet and epoch, with photos | 3.99, 4.11, 4.03 | 4.32, 4.11, 4.20 |
| MB between hubs an epoch, median | 4.15, 4.20, 4.14 | **4.86, 5.04, 5.07** |
| A cloudlet's memory, median, MB | 24.0, 24.1, 24.1 | 24.6, 24.5, 24.5 |
| A receipt's p99, ms | 352, 1,129, 379 | 1,672, 353, 617 |

**The steady delay's median rose from 2.39 s to 2.61, and the failover's fell from 5.4 s to 3.2.** The speed work had measured a steady 2.18 s on another seed. That gain over older code does not show here.
In the second and third epochs, the last answer now comes sooner: by 1.03 to 1.06 s, against 1.21 to 1.43. **But the hub then takes 0.65 to 0.97 s to have the ranking, where the release took 0.10 to 0.24.** We did not trace whether it computes or waits, nor which commit began it.

The first photos are later in every run, by 1.7 s at the median. The hubs send each other 22% more, and their disks grow 7% faster. The speed work had already shown a part of the first two.

| The daily case, one hub | 21001be6 | e36c43cb |
|---|---|---|
| The first epoch's delay, a warm-up, s | 5.18, 6.75, 4.49 | 5.08, 4.04, 3.69 |
| The second's | 1.03, 0.93, 0.89 | **2.63**, 0.86, 0.82 |
| The third's | 1.23, 1.12, 1.20 | 1.35, 1.24, 0.55 |
| KB a cloudlet and epoch | 15.9, 18.0, 15.3 | 19.2, 16.3, 14.4 |
| The hub's CPU in the lighter timed epoch, s | 20.9, 17.6, 20.4 | 15.3, 17.6, 17.2 |
| In the heavier | 25.2, 23.8, 22.8 | 18.3, 20.0, 17.6 |
| Its memory, MB | 772, 760, 779 | 589, 694, 576 |
| Its disk an epoch, MB | 39.8, 30.8, 35.3 | 35.6, 38.1, 42.0 |
| A cloudlet's memory, median, MB | 49.0, 47.6, 49.3 | 48.9, 49.9, 50.0 |
| A receipt's p99, ms | 834, 1,483, 754 | 1,798, 814, 776 |

The delays and bytes overlap. The 2.63 s is from the disturbed run, though the release's disturbed run took only 0.93 s. At the second cut, processes queued 65% to 71% of the time for cores under both programs.

| `crest rank` of 2 million reports, 8 cores | 21001be6 | e36c43cb |
|---|---|---|
| Time, s | 21.1, 20.6, 18.8 | **30.6, 24.5, 23.8** |
| CPU, s | 156, 150, 140 | **231, 186, 181** |
| Memory, GB | 1.14, 1.12, 1.13 | 1.16, 1.11, 1.11 |

**`crest rank` takes 19% longer, and 24% more CPU,** at the medians. Every new run is slower than every old one. The fixes to reading and grouping are the likely cause, but no profile was taken. Each program printed the same bytes all three times.

## Against the baseline, 8a10c3b

These are the same daily command and `crest rank`, with the seeds 960174 and 960175, on another such machine. **Its host was busy throughout, so these times are poor measures of either program.**

| | 8a10c3b | e36c43cb |
|---|---|---|
| The whole run, s | 110, 87, 93 | 139, 124, 123 |
| Waited for the host, s | 1,611, 450, 456 | 1,032, 435, 250 |
| The sender fell behind | yes, no, no | yes, yes, no |
| Violations | 0, 0, 0 | **2**, 0, 0 |
| The first epoch's first ranking, a warm-up, s | 6.28, 1.41, 1.45 | **39.00, 7.90, 2.63** |
| The second epoch's delay, s | 14.33, 4.46, 4.83 | **no ranking**, 3.67, 3.25 |
| The third's | 1.50, 0.75, 0.61 | **no ranking**, 0.99, 0.67 |
| Healthy cloudlets that a first ranking lacked, most | 7, 0, 0 | 0, 0, 0 |
| KB a cloudlet and epoch | 12.2, 5.4, 5.4 | **17.3, 19.0, 15.5** |
| The hub's CPU in the lighter timed epoch, s | 3.6, 1.6, 1.5 | **13.7, 13.4, 16.8** |
| In the heavier | 4.0, 2.4, 2.4 | **18.3, 15.5, 18.9** |
| Its memory, MB | 179, 164, 176 | **793, 609, 604** |
| Its disk an epoch, MB | 0.09, 0.04, 0.05 | **4.2, 48.8, 64.6** |
| A cloudlet's memory, median, MB | 16.8, 15.9, 15.8 | **40.5, 48.2, 49.3** |
| A receipt's p99, ms | 2,742, 351, 316 | **5,264, 2,024, 1,150** |
| `crest rank`, s | 13.5, 12.1, 11.0 | **31.8, 31.4, 28.5** |
| Its CPU, s | 60, 58, 53 | **238, 240, 217** |
| Its memory, GB | 0.75, 0.88, 0.85 | 1.16, 1.10, 1.12 |

**The last build costs far more than the baseline:** about three times the bytes and memory, eight times the hub's CPU, and 2.6 times as long for `crest rank`. The baseline has no calls, and reads by a word list.

### The run that failed

The last build's first run ranked its first epoch after 39 s. The other two had no ranking when the run ended, 30 s and 10 s after their cuts. All 500,000 reports got their receipts, and the one ranking was right.

The host withheld nearly a quarter of the cores' time, and epochs of 20 s already fill that machine. That fits the known issue `late-hub-starves-missed-epochs`, though 39 s is beyond the 30 s that it names. The run's logs were not kept, so the cause is not proven, and we do not know when the hub would have caught up.
The baseline waited even longer for the host in the run before, and still ranked every epoch. It needs far less CPU.

## An earlier pair: 57703f77 against e18de01c

Both have the speed work, and e18de01c has a part of the later fixes. They ran on the same kind of machine, with [the speed work's region command](timing-the-speed-work.md) and the seed 940142. No run had a violation.

| | 57703f77 | e18de01c |
|---|---|---|
| The first epoch's delay, s | 2.69, 2.76, 2.61 | 2.59, 2.84, 2.57 |
| The second's | 2.29, 2.26, 2.19 | 2.22, 2.56, 2.26 |
| The third's | 1.61, 1.68, 1.63 | **1.69, 1.79, 1.70** |
| The fourth's, as the leader's site is lost | 6.50, 3.13, 3.03 | 6.02, 6.04, 3.26 |
| The busiest hub's CPU an epoch, median, s | 14.4, 13.5, 13.7 | 13.6, 14.9, 14.2 |
| The hub's memory, MB | 750, 745, 740 | **764, 790, 771** |
| Every event has a photo, median, s | 9.4, 9.2, 9.3 | 8.9, 10.2, 9.2 |

Those fixes cost 0.07 s in the third epoch, and 3% more memory. The other figures overlap. In each slow failover, a single cloudlet was asked again and answered after 5.1 to 5.7 s. That happened to both builds, so the last build's three quick failovers do not show that it is gone.

## Not timed

True epochs, dark districts, the state case and a cloudlet's intake were not timed. No fix was timed by itself.

# A region of 1,000 cloudlets on real processes

## The question

Quiet cloudlets, the standby and the deltas had each been measured alone, on 60 to 500 cloudlets in virtual time, where they met the region's goals or came near. Do they at scale?

## Method

Commits e4060a76 ("start") and 60528dd4 ("new") ran alternately on an idle 32-core machine, both under the newer benchmark. Epochs of 60 s hold five minutes' reports, on unchanged lines.

```sh
crest-bench generate region --case region --cloudlets 1000 --districts 300 --dark 0 --duration 15m --seed 771043
crest-bench run region --crest bin/crest --epoch 60s --district-k 10 --photo-share 0 --hubs 3 --hub-rtt 600ms --hub-cores 4 --warmup 0 --epochs 3 --fail-leader lose --fail-every 3 --seed 771043
```

## Results

They do not. All six runs have violations, so no figure counts towards a goal. None is a wrong ranking. "Never" means not by 40 s after the last cut.

| | start 1 | start 2 | start 3 | new 1 | new 2 | new 3 |
|---|---|---|---|---|---|---|
| Epoch 1, all healthy covered, s | 8.18 | never | never | 2.88 | 2.97 | 2.88 |
| Epoch 1, first ranking (healthy lacking) | 8.18 (0) | 32.7 (531) | 35.8 (67) | 2.88 (0) | 2.97 (0) | 2.88 (0) |
| Epoch 2 (no fault), covered | never | never | never | 35.8 | never | 30.4 |
| Epoch 2, first ranking | none | none | none | 9.22 (21) | 8.51 (17) | 5.51 (22) |
| Epoch 3 (site lost), covered | never | never | never | never | 13.47 | never |
| Epoch 3, first ranking | none | none | none | 12.46 (6) | 11.72 (6) | 26.60 (48) |
| brisk_delay median; worst | 40; 100 | 100; 160 | 100; 160 | 10.5; 40 | 13.5; 100 | 30.4; 40 |
| district_delay median; worst | 40; 100 | 100; 160 | 100; 160 | 36.2; 40 | 13.8; 100 | 30.7; 40 |
| Bytes per cloudlet and epoch, both | 12592 | 11401 | 12383 | 13432 | 13006 | 10994 |
| of which up | 5395 | 5955 | 6241 | 11484 | 9650 | 7495 |
| Leader's CPU an epoch, median; worst, s | 31.9; 34.3 | 41.3; 54.6 | 27.0; 46.7 | 25.9; 45.4 | 27.2; 43.3 | 25.2; 38.3 |
| Hub's peak memory, MB | 591 | 1080 | 594 | 1041 | 1187 | 1039 |
| Hub's disk; growth an epoch, MB | 9.5; 1.56 | 18.3; 4.48 | 9.0; 1.38 | 24.4; 6.51 | 24.8; 6.65 | 24.8; 6.64 |
| Cloudlet's memory, median; worst, MB | 48.5; 69.1 | 54.3; 65.8 | 54.4; 73.6 | 24.1; 41.3 | 24.0; 42.4 | 23.9; 40.0 |
| Between hubs an epoch, median; worst, MB | 4.6; 4.6 | 5.5; 8.0 | 4.7; 4.9 | 7.2; 12.8 | 5.6; 11.3 | 7.4; 9.3 |
| Rankings checked; recounted with districts | 1; 301 | 3; 903 | 1; 301 | 9; 2709 | 11; 3311 | 12; 3612 |
| Violations | 2 | 3 | 3 | 1 | 1 | 1 |

The start ranked only the first epoch, so its bytes, CPU, memory and disk are for less work.

In the new build's first epoch, the answers took 1.2 s, computing 0.1, the commit 1.2, which is two round trips, and the read 0.3.
In the second, revisions took in the missing cloudlets a few at a time: 21 were missing at 9.2 s, 7 at 10.5 s, 4 at 11.8 s, and none at 35.8 s.

## The same in true epochs

Short epochs are not the cause. At 1aeeb30e, `--virtual --epoch 5m` in place of `--crest`, `--epoch` and `--hub-cores` fails alike, in one run of about twelve minutes. So it can be replayed, and it is no lack of CPU.

| Epoch | First ranking, s (healthy lacking) | All healthy covered, s |
|---|---|---|
| 1 | 6.75 (0) | 6.75 |
| 2 | 8.66 (34) | 48.0, in the tenth revision |
| 3, with the leader's site lost | 20.3 (113) | Not by 40 |

A cloudlet took 17.0 KB up and 20.8 down an epoch, over all three. The hubs sent each other 19 MB an epoch, a hub's disk grew by 9.9 MB, and 1.7 MB overflowed the hubs' lines. All 12 rankings were right.

## The daily case got worse

Commits e4060a76 and 8ce5631a ran alternately, three times each, with three hubs and 20 s epochs: one to warm up, one steady, and one with the leader killed (seed 771044). No run had a violation. The machine's disk and cores were saturated, which inflates both builds' delays.

| | Start | New |
|---|---|---|
| Steady delay, s | 1.52, 1.40, 1.29 | 1.28, 1.44, 1.57 |
| The leader is killed, s | 5.3, 2.2, 4.2 | 5.5, 5.5, 6.1 |
| KB per cloudlet and epoch, over both epochs | 10.1 to 10.7 | 14.8 to 15.5, all of the rise going up |
| The leader's CPU an epoch, s | 9 to 12 | 12.6 to 14.3 |
| The hub's memory, MB | 561 to 573 | 780 to 823 |
| A cloudlet's memory, median, MB | 65 to 67 | 39 to 40 |

So the standby, which met the daily goal on 100 cloudlets in virtual time, gains nothing here. That is not traced either.

## What was not known

[The cause was traced later](a-full-line.md). No logs were kept of these runs. A cloudlet sent 7.5 to 11.5 KB an epoch, against 2.9 in a region of 200, and the hubs sent each other up to 12.8 MB of the 15 that a line carries in 60 s. So a full line at the leader is a guess.

The wrong guess was that a tenth of the fleet, on lines of full size, says much about the whole.

## After the fixes

[A full line](a-full-line.md) traces the failure. At 3cef8588, the same fleet ran once more in virtual time on a new seed, 930117, for eight true epochs, with `--fail-leader replace --fail-every 4`. No violation was found in 13 rankings and 3,900 of districts.

| Epoch | 1 | 2 | 3 | 4, site lost | 5 | 6 | 7 | 8, site lost |
|---|---|---|---|---|---|---|---|---|
| All healthy covered, s | 2.97 | 2.14 | 2.15 | 4.00 | 1.85 | 2.45 | 2.50 | 8.59 |

The first epoch's first ranking came at 2.11 s, and lacked one healthy cloudlet. A cloudlet took 5.6 KB an epoch, the hubs sent each other 8.4 MB, and a hub's disk grew by 9.3 MB.

Commits f1b54120 ("start") and 511f2563 ("new") then ran alternately on real processes, by the first method above, with the seed 882101.

| | start 1 | start 2 | start 3 | new 1 | new 2 | new 3 |
|---|---|---|---|---|---|---|
| Epoch 1, all healthy covered, s | 33.36 | 3.31 | 2.93 | 3.04 | 3.10 | 4.73 |
| Epoch 1, first ranking (healthy lacking) | 16.10 (9) | 3.31 (0) | 2.93 (0) | 3.04 (0) | 3.10 (0) | 4.73 (0) |
| Epoch 2 (no fault), covered | 12.53 | 3.03 | never | 2.34 | 2.31 | 2.45 |
| Epoch 2, first ranking | 11.04 (4) | 3.03 (0) | 12.23 (79) | 2.34 (0) | 2.31 (0) | 2.45 (0) |
| Epoch 3 (site lost), covered | 11.75 | never | never | 5.48 | 5.59 | 5.30 |
| Epoch 3, first ranking | 10.03 (5) | 12.83 (8) | 18.05 (2) | 5.48 (0) | 5.59 (0) | 5.30 (0) |
| brisk_delay median; worst | 12.5; 33.4 | 3.3; 40 | 40; 100 | 3.04; 5.48 | 3.10; 5.59 | 4.73; 5.30 |
| district_delay median; worst | 12.9; 33.6 | 3.9; 40 | 40; 100 | 3.51; 6.13 | 3.55; 6.10 | 5.31; 5.90 |
| Bytes per cloudlet and epoch, both | 17795 | 10898 | 19584 | 3966 | 4012 | 4024 |
| of which up | 14629 | 6094 | 15846 | 2802 | 2838 | 2837 |
| Overflow of the hubs' lines, MB | 1.92 | 2.07 | 1.21 | 0 | 0 | 0 |
| Leader's CPU an epoch, median; worst, s | 38.4; 39.2 | 22.1; 25.2 | 33.4; 41.0 | 21.2; 21.5 | 19.5; 20.6 | 21.4; 23.6 |
| Hub's peak memory, MB | 1052 | 1023 | 859 | 1034 | 1045 | 1024 |
| Hub's disk; growth an epoch, MB | 22.1; 5.76 | 23.1; 6.05 | 22.8; 5.99 | 24.5; 6.53 | 24.9; 6.67 | 23.5; 6.19 |
| Cloudlet's memory, median; worst, MB | 23.8; 38.7 | 24.0; 47.9 | 24.0; 41.7 | 24.4; 27.4 | 24.4; 27.4 | 24.4; 27.3 |
| Between hubs an epoch, median; worst, MB | 11.8; 15.0 | 7.2; 7.4 | 9.9; 14.6 | 5.2; 5.7 | 5.3; 5.7 | 4.5; 5.0 |
| Rankings checked; recounted with districts | 10; 3010 | 6; 1806 | 4; 1204 | 4; 1204 | 4; 1204 | 3; 903 |
| Violations | 0 | 1 | 2 | 0 | 0 | 0 |

The start's violations are all epochs that never covered every healthy cloudlet. Epochs of 60 s hide keep-alives, so the 4.0 KB does not show that the goal is met.

The daily case ran the same way at f1b54120 and bae676ac, with the seed 882102, three hubs and epochs of 20 s. No run had a violation. Cores and disk were saturated for both builds.

| | start 1 | start 2 | start 3 | new 1 | new 2 | new 3 |
|---|---|---|---|---|---|---|
| Warm-up epoch, s | 2.57 | 2.13 | 1.50 | 2.40 | 2.36 | 2.86 |
| Steady, s | 1.54 | 1.27 | 1.19 | 1.54 | 1.34 | 1.91 |
| answers, rank, commit, read, ms | 566, 136, 807, 34 | 592, 131, 524, 21 | 539, 130, 476, 44 | 834, 95, 594, 17 | 615, 141, 555, 28 | 1170, 172, 505, 61 |
| Leader killed, s | 5.56 | 5.49 | 5.38 | 2.27 | 2.11 | 2.32 |
| Bytes per cloudlet and epoch, both | 15889 | 16054 | 15949 | 13275 | 11322 | 14288 |
| of which up | 12784 | 12856 | 12871 | 7353 | 7239 | 7785 |
| so down | 3105 | 3198 | 3078 | 5922 | 4083 | 6503 |
| Leader's CPU an epoch, lesser; greater, s | 13.6; 15.9 | 13.2; 15.6 | 13.4; 15.2 | 8.3; 11.6 | 8.2; 10.5 | 8.7; 11.4 |
| Hub's peak memory, MB | 788 | 758 | 784 | 721 | 703 | 719 |
| Hub's disk; growth an epoch, MB | 28.9; 7.15 | 28.9; 10.5 | 29.7; 10.9 | 27.6; 10.1 | 28.2; 10.2 | 29.3; 8.3 |
| Cloudlet's memory, median; worst, MB | 40.7; 95.1 | 39.9; 85.6 | 39.4; 87.3 | 48.5; 91.4 | 48.4; 87.5 | 49.3; 93.4 |

A cloudlet's memory, the bytes down and the steady delay got worse. That is not traced.

## A difference that was the simulator's

With 1,000 cloudlets and a failover, `crest-bench simulate` found a district's `unresolved` to differ from the centralized one. The first guess was the parts of the catalog, but it also showed with whole catalogs, and at f1b54120.
The simulation's ledger passes the state through JSON at a failover, which dropped the register of retired events. The real ledger puts it back. That shows only with over 500 faded events. With the register kept, two runs were equal in all 12 epochs. `rounds/memledger` now keeps it.

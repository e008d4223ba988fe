# The baseline

The baseline is commit 8a10c3b6e7df86559dc040ec08c2354580dd1d0f: one hub, and the whole main job
plainly done. Later versions are timed against it.

It was chosen once both acceptance runs had passed on it.

**The daily case.** `crest-bench generate daily --duration 70m --seed 11`, then `crest-bench run daily
--epoch 30s --warmup 2 --epochs 12 --photo-share 0`: 400 cloudlet processes, 2,333,333 reports, links of
64 to 512 kbps with a 600 ms round trip and 2% loss. All 14 rankings were complete and verified. The delay
had a median of 1.51 s and a worst of 2.36 s, on 3,283 bytes per cloudlet per epoch. That was one run, on
32 cores that other work kept at a load average near 300.

An earlier try with 20 s epochs and photos also verified, but the sender fell up to 49 s behind on the
shared disk, so its figures were not kept.

**Real input.** The Haiti and Houston files, imported into a cluster of seven cloudlets with
`--window all`, each gave nine verified rankings. Haiti's leaders were water, food, shelter and building
damage in Delmas, Léogâne, Port-au-Prince and Jacmel. Houston's were flooding around single streets and
neighbourhoods. Several Haiti titles took their place from one rare phrase.

## A first comparison, which proved nothing

The daily case without photos, six timed epochs of 20 s, alternately on a 32-core machine:

| Seed | Baseline: median / worst delay, mean bytes | Commit 301d84c |
|---|---|---|
| 701 | 1.00 / 2.11 s, 3,137 | 1.16 / 1.37 s, 3,043 |
| 702 | 1.57 / 3.64 s, 3,443 | 1.11 / 3.40 s, 3,103 |
| 703 | 1.57 / 2.20 s, 3,100 | 0.97 / 2.03 s, 3,038 |

The machine was short of processor time, and the sender fell behind in all three baseline runs. On a busy machine 301d84c gave,
as median / worst: daily with photos 0.76 / 3.58 s over 12 epochs; and over six, flat 0.82 / 1.63, surge 1.42 / 3.82, and a tenth faulty 4.07 / 7.40.

## On an idle machine

The same commands as in [performance.md](figures-at-e62e221.md#real-processes), alternately, on 32 idle cores. One harness and one
generator, the newer, drove both binaries. The sender kept up, and no run had a violation.

| Seed | Baseline: median / worst, bytes | Epochs of 12 over 1 s | 2de4a58 | Over 1 s | First ranking with reports: baseline, 2de4a58 |
|---|---|---|---|---|---|
| 5501 | 0.71 / 2.05 s, 3,023 | 2 | 0.58 / 0.62 s, 2,350 | 0 | 0.73, 2.98 s |
| 5502 | 1.34 / 2.14 s, 3,237 | 7 | 0.59 / 1.27 s, 2,550 | 1 | 1.25, 3.05 s |
| 5503 | 0.71 / 2.29 s, 3,164 | 5 | 0.57 / 0.60 s, 2,410 | 0 | 0.63, 2.79 s |

The gain is in the tail: 14 epochs of 36 took over a second, and now one does. Bytes fell by 22%. The price is a hub of 208 to 219 MB
instead of 169 to 173, with a tenth more processor time, and a first ranking about 2 s later, which was [traced afterwards](light-loads.md#the-first-busy-epoch).
Only the daily case was timed on both.

## What the replay hid

`compare` gave a p99 of 0.43 s, while one real daily epoch of 60 took 3.27 s: an event rose after the learning cut. The replay has only 12
different epochs, so it might simply have missed such epochs. But in 416 different five-minute epochs of `simulate`, none took over 1.05 s.
So we put the slow epoch down to replaying five minutes in 20 s. No long run of real processes with five-minute epochs has confirmed that.

## Against the state release

Commit 2c41a584 and the baseline ran alternately on 32 idle cores, under the newer harness: seed 94301, three timed epochs of 20 s a run, and no violation.

| | Median delay, s | Worst, s | Bytes | Hub's CPU | Hub's memory |
|---|---|---|---|---|---|
| 8a10c3b | 0.77, 0.75, 0.67 | 0.79, 1.23, 0.74 | 3.0 KB | 1.1 to 1.2 s | 165 to 168 MB |
| 2c41a584 | 0.79, 0.47, 0.51 | 1.00, 0.65, 0.54 | 8.6 KB | 10.0 to 10.7 s | 608 to 638 MB |

A ranking is a third sooner in two runs of three, and no sooner in the first. The hub costs nine times the CPU, and the links nearly three times the bytes. The baseline has no calls, and reads by a word list.

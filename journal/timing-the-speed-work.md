# Timing the speed work

Each pair of commits ran alternately, three times each, on an idle virtual AMD EPYC of 32 cores. Each ran under its own benchmark, on new seeds. Every ranking was checked, no run had a violation, and the sender kept up. Cells list the runs in order.

## The region: 725e5f9c against e376f1dc

725e5f9c is the first commit whose benchmark gives the hubs real TCP with loss. It has no `--hub-queue-bytes`, so both generators were edited to give the same queue of 32 KiB.

```sh
sed -i 's/QueueBytes: 256 << 10/QueueBytes: 32 << 10/' internal/workload/generate/options.go
go build -o bin/ ./cmd/crest ./cmd/crest-bench
bin/crest-bench generate region --case region --cloudlets 800 --districts 300 --reports-per-hour 80000 --dark 0 --duration 20m --seed 790142
bin/crest-bench run region --crest bin/crest --epoch 36s --warmup 0 --epochs 4 --settle 18s --district-k 10 --photo-share 0.25 \
  --hubs 3 --hub-cores 4 --hub-rtt 600ms --hub-loss 0.01 --fail-leader lose --fail-every 4 --seed 790142
```

| | 725e5f9c | e376f1dc |
|---|---|---|
| The first epoch's delay, s | 3.98, 3.30, 3.16 | 2.86, 2.89, 3.12 |
| The second's | 2.15, 2.21, 3.67 | 1.72, 1.73, 1.70 |
| The third's | 2.67, 2.50, 2.77 | 2.23, 2.18, 2.14 |
| The fourth's, as the leader's site is lost | 5.05, 13.45, 6.80 | 5.67, 3.23, 3.06 |
| With every district, median, s | 3.17, 2.95, 3.59 | 2.29, 2.25, 2.21 |
| Healthy cloudlets that a ranking lacked | 0 | 0 |
| Every event has a photo, median, s | 9.3, 8.5, 8.6 | 8.5, 10.3, 10.0 |
| Events without their first photo after 18 s | 0, 3, 0 | 3, 3, 3 |
| Photos shown | 69, 59, 70 | 61, 60, 60 |
| A district's row has a photo, median, s | 5.9, 9.8, 7.6 | 6.1, 4.0, 3.7 |
| The busiest hub's CPU an epoch, median, s | 15.0, 16.7, 16.2 | 11.7, 12.7, 12.9 |
| The same, worst | 28.4, 28.5, 28.4 | 14.3, 17.0, 15.7 |
| The hub's memory, MB | 832, 863, 908 | 778, 772, 758 |
| KB a cloudlet and epoch, with photos | 4.13, 4.30, 4.21 | 4.11, 4.06, 4.24 |
| MB between hubs an epoch, median | 4.57, 4.44, 4.39 | 4.99, 5.09, 5.02 |
| Overflow of the hubs' lines, KB | 196, 426, 270 | 378, 209, 335 |

**The steady delay's median fell from 2.67 s to 2.18, and the failover's from 6.8 s to 3.2.** In each steady epoch, every new run beat every old one. The failovers overlap: in the new build's worst, half of the fleet was heard by 3.3 s and the last at 5.6. In the old build's worst, half was heard only by 12.5 s. Neither is traced.

**The board's first photos are no better, and may be worse.** Three events lacked theirs after 18 s in every new run, and in one old run. We did not record in which epoch, and have not traced it. The hubs also send each other 13% more.

This is two fifths of a region, with no dark districts and no added calls. Epochs of 36 s put eight times the load on each line, and hide keep-alives. Processes queued for cores 17% to 33% of the time around the cuts.

## The daily case: 5effa317 against 2fd17800

[Earlier runs](the-daily-hub.md), on different seeds and not side by side, suggested that the delay had grown after 5effa317.

```sh
bin/crest-bench generate daily --duration 25m --seed 790141
bin/crest-bench run daily --crest bin/crest --photo-share 0 --settle 5s --epoch 20s --warmup 1 --epochs 4 --seed 790141 --keep
```

| | 5effa317 | 2fd17800 |
|---|---|---|
| The second epoch's delay, s | 4.49, 2.63, 3.56 | 2.84, 3.16, 3.34 |
| The third's | 1.35, 1.05, 1.35 | 1.06, 0.97, 0.88 |
| The fourth's | 1.36, 1.09, 1.23 | 1.04, 1.21, 0.89 |
| The fifth's | 0.93, 1.18, 1.10 | 0.87, 0.55, 0.54 |
| `ranking_delay_median_s` | 1.36, 1.09, 1.23 | 1.04, 0.97, 0.88 |
| The hub's CPU an epoch, median, s | 22.3, 18.6, 19.3 | 19.4, 19.4, 20.1 |
| Its memory, MB | 707, 703, 691 | 685, 662, 691 |
| KB a cloudlet and epoch | 13.8, 13.7, 14.0 | 13.3, 13.3, 13.2 |

**That guess was wrong: the newer build is faster on the same seed,** so nothing was changed. In the third to fifth epochs, its last answer came by 0.49 to 0.90 s, and the older build's by 0.75 to 1.12. The likely cause is e1b0bbb7, which sends spare pieces at once. It was not timed alone.
Going on without a cloudlet at 1.0 s is not new: the older build logged `without:p079:1.02s` in a fifth epoch. The hub's waits were printed for only three of the six runs.

**Both builds miss the goal of 0.7 s.** Their second epoch took a second exchange in all three logs, such as `push:p158:0.89s,push:p248:2.61s`. Why is not traced.
At every cut but the last, processes queued about 70% of the time for cores and 96% for the disk, and a commit took 0.2 to 0.4 s. At the last, where no reports follow, it took 15 ms. True epochs were not timed.

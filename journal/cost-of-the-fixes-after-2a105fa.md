# What the fixes after 2a105fa cost

2a105fa and a1517bcb ran alternately on an idle 32-core machine, three times each, with no violation:

```sh
crest-bench generate daily --duration 20m --seed 52301
crest-bench run daily --crest bin/crest --epoch 15s --warmup 2 --photo-share 0
```

| What | 2a105fa | a1517bcb |
|---|---|---|
| Delay, median | 0.51, 0.54, 0.61 s | 0.52, 0.55, 0.51 s |
| Delay, worst | 0.77, 0.90, 0.91 s | 0.85, 0.85, 0.88 s |
| Bytes per cloudlet and epoch | 11.7, 11.5, 11.4 KB | 10.8, 10.8, 10.8 KB |
| The hub's CPU an epoch | 13.5, 12.5, 12.3 s | 12.5, 12.5, 12.3 s |
| The hub's memory | 740 to 782 MB | 593 to 599 MB |
| A receipt, median | 100, 114, 95 ms | 119, 113, 95 ms |

This is the sum of the fixes and of the speed work in 596c2c18, which may hide their cost. No fix was timed by itself.
The case has no handled incident and no carried report, so the new work for those did not run. The later fixes to grouping are not in it.

## At 2c4be35a

The same method, with seed 53301 and no violation. Each run times two epochs.

| What | 2a105fa | 2c4be35a |
|---|---|---|
| Delay of the quiet epoch | 0.89, 0.52, 0.58 s | 0.56, 0.48, 0.49 s |
| Delay of the epoch under load | 1.10, 0.95, 0.80 s | 1.60, 2.38, 2.40 s |
| Bytes per cloudlet and epoch | 11.5, 11.3, 11.2 KB | 10.8, 11.7, 11.6 KB |
| The hub's CPU an epoch | 13.0, 12.5, 12.0 s | 13.5, 13.1, 12.7 s |
| A receipt, median | 101, 103, 89 ms | 146, 117, 109 ms |

The loaded epoch took a second exchange in all three runs, and in none at 2a105fa. The cause is the reader that was trained again in 596c2c18.

The simulator repeats it, with the workload's times divided by 20. A bisection found that commit, and 2a105fa with only that reader takes the exchange too.
An event at a crane rises after the learning cut. Its unmatched votes weigh 80% of the threshold by the old reader, and 96% by the new one. From seven eighths on, the step founds the event and counts again, which is right.

Five more seeds had further exchanges in 3 of 20 epochs, and in 3 at 2a105fa. A 15 s epoch leaves 120 s of the workload after the learning cut. With five-minute epochs, seed 53301 takes no second exchange.

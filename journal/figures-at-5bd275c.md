# Figures at 5bd275c

The daily case on seed 9811, for 20 minutes, by `crest-bench run --epoch 20s --warmup 2 --photo-share 0` on an idle 32-core machine. Commits 5bd275c and 62bce8a ran
alternately, three times each. A run has two timed epochs, and all four of its rankings were checked. The last row is `BenchmarkText/senders=64` in `./test`, on that machine.

| What | 5bd275c | 62bce8a |
|---|---|---|
| Delay, median | 0.79, 0.78, 0.72 s | 0.47, 0.46, 0.54 s |
| Delay, worst | 1.28, 1.16, 1.13 s | 0.80, 0.58, 0.59 s |
| IP bytes per cloudlet and epoch, both ways, with calls | 11.6, 11.6, 11.5 KB | 7.0, 7.0, 6.9 KB |
| The hub's CPU an epoch, worst | 28.9, 25.9, 25.6 s | 7.1, 6.2, 6.1 s |
| The hub's memory | 340, 348, 346 MB | 296, 291, 282 MB |
| A receipt in that replay, median | 297, 250, 220 ms | 67, 57, 56 ms |
| A cloudlet's text reports a second | 4,200, 4,300, 4,500 | 8,000, 8,700, 8,300 |

The board gets over twice the rows of calls, since strangers do not share one. No speed has been measured on code later than 5bd275c, nor the other tables on code later than 62bce8a.

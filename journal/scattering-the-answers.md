# Scattering a fleet's answers

**The problem.** First rankings of a region [lacked healthy cloudlets](bugs/bug-spares-overflow-the-hubs-line.md). With `queue_bytes` taken out of a generated region's `hub_line`, virtual time shows it too, and worse than the real run did, since all clocks agree there.

F is the time that the hub's line needs to acknowledge the whole fleet, which the hub already tells each cloudlet: 0.45 s for 2,000 on 2 Mbit/s.

## The options

Real links in a model: 500 cloudlets with 2% loss, behind a quarter of a region's line and queue. They answer within 60 ms, with a mean of 60, 150 or 300 bytes. One run each. A cell has the answers that took over 1.25 s, and over 2 s.

| First piece after | Spares after, over | Repeat at 0.85 s | 60 B | 150 B | 300 B |
|---|---|---|---|---|---|
| At once (before) | 0.4 s, 60 ms | Once | 18, 18 | 210, 207 | 417, 390 (at 400 B) |
| At once | Up to F, F/2 | Once | 0, 0 | 16, 16 | 241, 230 |
| At once | Up to F, F/2 | Up to F earlier | 0, 0 | 22, 22 | 155, 155 |
| At once | Up to F, F/2 | Up to F later | 0, 0 | 36, 0 | 256, 11 |
| At once | Up to F, F/2 | Up to F later, and timeouts scattered | 0, 0 | 24, 0 | 273, 8 |
| Up to F/2 | Up to F, F/2 | Once | 0, 0 | 2, 2 | 165, 157 |
| Up to F/2 | Up to F, F/2 | Up to F later | 0, 0 | 3, 0 | 178, 2 |
| **Up to F/2** | **Up to F, F/2** | **Once, and again F/4 to 5F/4 later** | **0, 0** | **1, 0** | **160, 2** |

- Scattering the spares alone, as was proposed, is enough for the shortest answers. Other splits of the same time between pause and spread (F/2 and F, 0.7 and 0.7, F and F) did no better.
- The first pieces overflow too. Holding them back costs the median 60 ms at 60 bytes, and takes 300 ms off the slowest 1%, since the line needs that time anyway.
- **A wrong guess:** that repeating earlier would help. Before the acknowledgements are back, every cloudlet repeats, and that is one more burst. A late repeat works because few are left.
- The late repeat alone saves a tenth of the bytes. But a lone answer that is lost with all its spares would then miss the 1.25 s, so the first repeat stays.
- Scattered timeouts gained nothing, and were left out.

## At full size

```sh
crest-bench generate region --case region --dark 0 --duration 15m --seed 700555   # then remove hub_line's queue_bytes
crest-bench run region --virtual --epoch 5m --hubs 3 --hub-rtt 600ms --district-k 10 --photo-share 0 --warmup 0 --epochs 3
```

| | Epoch 1 | Epoch 2 | Epoch 3 |
|---|---|---|---|
| Before: first ranking, and healthy cloudlets that it lacked | 3.46 s, 294 | 3.72 s, 255 | 3.86 s, 270 |
| Before: with every healthy cloudlet | 5.86 s | 5.97 s | 6.28 s |
| Now: first ranking, which lacks no healthy cloudlet | 2.45 s | 2.02 s | 1.95 s |

One run each, in virtual time, where computing is free. Neither had a violation. A cloudlet took 4,550 bytes an epoch, and now 4,494. The hub's line still drops 2.2 MB over the run and its start, where it dropped 3.5. It has not been run on real machines.

## What is left

At a mean of 300 bytes, the answers alone take the line 0.6 s, and a third come between 1.25 and 2 s. The hub then waits as long as over a tenth of the fleet keeps coming late. Between a few and a tenth, a revision takes them in.

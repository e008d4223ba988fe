# The length of CI

## The problem

CI took 23 minutes on 32 cores. Six went to the simulator's seeds, and then `go test` ran eight packages at a time by the alphabet. It ended on its longest ones, and those that only compute ran beside clusters with epochs of a second, at the same priority.

## What was changed

| Change | Alone |
|---|---|
| crest is linked once, by `go run`, which keeps it in Go's cache. Each test of `test/hubs` had linked it twice | That package: 2,650 to 1,150 CPU-seconds, on a loaded machine |
| One program has all five planted panics | One build of about 150 CPU-seconds, and not five |
| What only computes runs under `SCHED_IDLE` from the start. Two lanes of three packages run the rest, the longest first | Not measured apart |
| A seed's watchdog counts CPU time | None. On idle cores, real time says nothing of a loop |
| Each part's failures are printed last, 25 lines of each | None |

One run on a quiet machine took 15.4 minutes, without the timed tortures, which follow only a pass. The lanes of the real clock ended after 10.4 minutes, the simulator after 13.2, and `internal/lab/sim` last. `test/hubs` took 174 s, where it had taken 492, and `test/outage` 331, where it had taken 406.

## What stands in the way

The cores were over 95% busy for 11 of those minutes. So only less computing can gain more than about two minutes: the simulator's 124 seeds, and `internal/lab/sim`, which takes over 2,400 CPU-seconds. The timed tortures must run alone.

## Not done

- **Clusters in memory.** No `fsync` would stall, but the tests would no longer meet a disk.
- **Quicker patches.** No one step takes a third of their 6 to 8 CPU-seconds.

# A report from its socket to its receipt

## The roofline

15,000 reports a second on two cores leave 133 µs for each. In `BenchmarkText` every report is a call from a new reporter, with a word never seen before.
The last column has shares of a profile on a loaded machine. Floors are estimates, but for the first two.

| Stage | Floor, µs | Share now |
|---|---|---|
| Socket and `net/http`, measured with an empty handler | 21 | 13% |
| JSON, by `BenchmarkParse` | 8 | 5% |
| The pin's warning, and the receipt | 5 | 13% |
| The store: hashes, lookups, and a share of three syncs | 10 | 16% |
| Reading it once | 60 | 25% |
| Queueing and sending its call | 15 | 14% |
| The collector | 10 | 7% |

The receipt's own path, the first four rows, could give 45,000 a second. With the reading and the call the floor is about 130 µs, so the goal lies at the roofline, and not beyond it.

## What we got

Alternating runs on an idle machine, in reports a second. They include changes to the reader. **The goal is missed.**

| Senders | 068a042 | faf33e0a |
|---|---|---|
| 256 | 4,554; 4,584; 4,288 | 6,191; 6,250; 6,606 |
| 16 | 3,035; 2,881; 2,865 | 3,638; 4,062; 3,908 |

Each change by itself, in single runs on a loaded machine, where repeats differ by a fifth:

- [The new log](report-tape.md) took the writer from 14% of the CPU to 11%.
- Lending the heap a second's garbage during a flood, up to 128 MB, took the collector from 35% to 8%, and a report from 364 to 283 µs. The memory budget had it run almost without pause.
- A faster JSON library took parsing from 14 to 8 µs. It read `27670116110564327420` as another seq, so whole numbers stay with the standard one. A million fuzzed inputs then agreed.

No stage is over a quarter now. We guessed that sharing one reading between calls and votes was still to do, but `feature/handover.go` does that, unless one of them lags by thousands of reports.
The pin's warning skims a report on the receipt's path, since the receipt must carry it.

## Photos

`BenchmarkPhotos` misses both goals, of 50 ms and 150 MB, and is no better than before. Its window holds 90,000 calls, each with a new name.
Of 132 MB of live heap, 36 are callers and their queue, 28 phrases and 23 votes. A third of the CPU is counting, which reads each name again. Taking the photos is a fifth.

We guessed that receipts wait for Go's scheduler while counting fills both cores, and gave the cloudlet two more threads (9513a153, taken back).

| | p99, ms | Peak, MB |
|---|---|---|
| 068a042 | 352; 147; 132 | 236 to 248 |
| Now | 284; 173; 257 | 248 to 270 |
| With spare threads | 209; 166; 253 | 259 to 281 |

The last two rows ran at once on one disk, so they compare only with each other. The gain is less than the runs differ.

## The other interfaces

CPU seconds of the command, in one run each, with a generated call log of 100,000 rows. With 10 rows, each takes 0.1.

| | 0a6588fe | Now | |
|---|---|---|---|
| `import --dry-run` | 28 | 17 | Reading a phone number once, with two shortcuts, gave 23.6 to 18.5 by itself |
| `import` | 33 | 23 | The cloudlet's part fell from 63 to 32 |
| The same again | 36 | 22 | The cloudlet's part is 54 to 78, and has not clearly changed |
| `export` of a stopped cloudlet | 10 | 6 | Reading on all cores took it from 5.6 s to 3.0 s of waiting |
| A cloudlet's start | 0.42 | 0.09 | |
| `backup` of a new hub | 0.16 | 0.09 | No large ledger was tried |

The form takes 1 to 3 ms to show, and about 4 ms with its sending.
The worst that is left is the second import. Three tenths of the cloudlet's CPU then go to `alarm.wordsOfVisitors`, which scans the log again and again.

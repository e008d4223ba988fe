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

### Later

With a cheaper reader and [spare threads](slow-receipts.md), 256 senders got 9,861, 9,104 and 8,881 receipts a second, in turn with 4,599, 4,725 and 4,881 at 068a042. **The goal is still missed.**
The threads by themselves gave 8,596 against 5,651, in one run each on a loaded machine, where the senders had two threads in the second as well.

A counter then showed that the guess above had been right after all. Reading ahead slept for 2 s, in which a flood overflows the handover, so a report was read 1.55, 1.51 and 1.25 times.
It now sleeps for 0.1 s after a backlog, which gave 1.29 and 1.15, and 1.12 over a minute. The rest is probably calls, which are read again as they are sent. The gain in CPU was less than the runs differ.
In that minute, at 9,400 reports a second, the search for calls was 7,600 reports behind after 5 s, and then at most 2,300 in any sample.

Not built: taking the pin's warning from the shared reading. Its skim is 6%, and a third of that fills the cache of words for the reading.
On an Intel machine the first SHA-256 after parsing takes 3%, and the later ones nearly nothing. We suspect that the JSON library leaves the vector registers dirty.

## Photos

`BenchmarkPhotos` misses both goals, of 50 ms and 150 MB, and is no better than before. Its window holds 90,000 calls, each with a new name.
Of 132 MB of live heap, 36 are callers and their queue, 28 phrases and 23 votes. A third of the CPU is counting, which reads each name again. Taking the photos is a fifth.

We guessed that receipts wait for Go's scheduler while counting fills both cores, and gave the cloudlet two more threads (9513a153, taken back).

| | p99, ms | Peak, MB |
|---|---|---|
| 068a042 | 352; 147; 132 | 236 to 248 |
| Now | 284; 173; 257 | 248 to 270 |
| With spare threads | 209; 166; 253 | 259 to 281 |

The last two rows ran at once on one disk, so they compare only with each other. The gain is less than the runs differ. [A second attempt](slow-receipts.md) found the cause.

[Import, export and the rest](other-interfaces.md) have their own entry.

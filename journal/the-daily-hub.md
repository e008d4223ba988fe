# The daily case's hub

## The problem

The daily hub took 22 CPU-s an epoch at 2ba0398e, and 12 at release 2664c3bb. The goal is 8. **It now takes 16.5, so it is still a third dearer than the release.**

## Method

The programs ran alternately, three times each, on an idle virtual AMD EPYC of 32 cores. Every ranking was checked, and no run had a violation.

```sh
crest-bench generate daily --duration 15m --seed SEED
crest-bench run daily --crest bin/crest --photo-share 0 --settle 10s --epoch 20s --warmup 1 --epochs 2 --seed SEED
```

Epochs of 20 s fill that machine: at the second cut, processes queue 70% of the time for cores, and 96% for the disk. They also hide bytes. True epochs were not timed.
The profiles are of 40 to 160 real cloudlets on a busy machine. No hub of 400 was profiled.

| | 2ba0398e (seed 790121) | 5effa317 | 2664c3bb (seed 790131) | 374c6fd4 |
|---|---|---|---|---|
| The hub's CPU in the cheaper epoch, s | 21.6, 22.2, 23.2 | 17.0, 17.3, 16.2 | 13.1, 12.2, 11.9 | 16.6, 17.1, 16.2 |
| In the dearer one | 23.6, 24.5, 25.1 | 18.2, 18.4, 17.3 | 14.4, 13.4, 13.3 | 18.1, 17.7, 17.4 |
| Delay of the second epoch, s | 2.23, 0.81, 0.86 | 0.95, 0.93, 0.85 | 0.79, 0.76, 0.76 | 0.99, 1.00, 1.25 |
| Of the third | 1.23, 0.60, 0.55 | 0.52, 0.55, 0.83 | 0.88, 0.51, 0.51 | 1.19, 1.19, 0.58 |
| KB a cloudlet and epoch | 17.9, 15.7, 15.7 | 14.2, 13.8, 13.3 | 13.5, 10.2, 10.3 | 12.8, 15.3, 12.9 |
| The hub's memory, MB | 813 to 825 | 560 to 578 | 526 to 542 | 575 to 689 |
| Its disk an epoch, MB | 35 to 44 | 43 to 45 | 27 | 40 to 44 |

**The delay misses its goal of 0.7 s, and is longer at 374c6fd4 than at 5effa317.** In both epochs of 1.19 s, the hub had begun to rank without one healthy cloudlet at 1.0 s. The two had different seeds. [Side by side](timing-the-speed-work.md), a later build was faster than 5effa317.

## What each change gains alone

The first two were taken out of 5effa317, one at a time (seed 790111). With both, that commit took 16.2 to 17.3 s on another such machine.

| Change | Without it | Gain | Cost |
|---|---|---|---|
| A leader groups scenes only from their first reader on | 24.4, 23.0, 20.3 s | About 5 s, and 130 MB | The first reader waits about 20 µs for each open row: 1 s in a region, 4 s at most |
| An empty ranking turns no cloudlet quiet | 19.9, 17.5, 17.6 s | About 0.7 s, near the runs' spread | An idle fleet without districts is asked for its empty sums |
| An entry of calls is copied and hashed less | | 9% of `BenchmarkAJournal`'s allocations | |
| The linker keeps the bundles that it has met as bits | | Not timed. The list took 1% of a hub's profile | |
| The matcher has the events' kinds in one array | | Not timed. Loading them took 1% of a region's `crest rank` | 16 bytes an event |
| A call's words are split without a regular expression | | Not timed. It took 1% of a hub's profile | |
| The steward reads the clock only for what it records | | Not timed. It took 1 s an epoch at a region's leader | |

**The largest gain is gone once a board or a webhook reads the leader's scenes.** The benchmark has neither, and a commander has.
Followers still group for nobody. One that waited for a reader would read every row just when the boards come over in a failover, and when it may have to rank.

Before the second change, 358 to 399 of the 400 cloudlets turned quiet after the ranking of an empty epoch, and the hub did their work in the first busy one. The rule goes by whether the catalog has an event. So a fleet still turns quiet after a first few reports, and a light fleet with districts does so at once.

## What stands in the way

| Share of a hub of 150 cloudlets, at 2ba0398e | What |
|---|---|
| 25% | The index of calls, with its compactions |
| 12% | Scenes |
| 11% | The garbage collector |
| 7% | Decoding calls |
| The rest | `Learn`, the rounds, the links and the ledger's JSON |

- **There are more calls.** A cloudlet's epoch has 127 messages and 83 stubs, so the hub takes 51,000 messages. At 120 to 140 µs each, the index and the ledger take over 6 s. That profile is flat, and [no store could do much better](calls-index.md#the-roofline).
- **The rounds are no dearer.** In `crest-bench simulate`, the hub computed for 7.8 s over three epochs, and the release for 8.3 s. Their bytes are within 9%.
- **The extra bytes are calls'.** Slots of 15 s would save [4.3 KB in a true epoch](calls-in-few-bytes.md#beats-of-3-s), but a call would wait 15 s where 3 are promised. The beat stays.
- **The disk is the index,** at 640 bytes a message.

## Wrong guesses

- **That the quiet cloudlets caused the extra bytes down.** With none quiet, those still ranged from 2.4 to 6.3 KB, and the release once had 4.9. The likely cause is that the first catalog of 4.7 KB often leaves after the warm-up's cut. Warm up for two epochs.
- **That a profile-guided build would help a flat profile.** One run each, side by side on a busy machine, took 68.7 CPU-s against 64.2 for daily reports, and 18.9 against 23.3 for a region's. The noise is as large, and the build took 9 CPU-minutes. Dropped.
- **That zstd would shrink the index.** Pebble's balanced setting took 625 bytes a message in place of 641. Dropped.

## `crest rank` and a cloudlet's intake

Both hours ran at once, each on 8 cores (seeds 790122 and 790123). The output is the same to the byte, and **neither is faster.**

| | Goal | 2ba0398e | 5effa317 |
|---|---|---|---|
| 2 million reports, s | 12 | 24.4, 24.7, 20.4 | 21.0, 21.3, 21.8 |
| The region's peak hour, s | 15 | 32.9, 34.7, 26.9 | 24.7, 25.2, 27.7 |

The last pair shows no gain, so we put the others down to the host. Reading is 62% of the first row, and its largest function 7%. In the second, matching takes 23% and linking about a fifth, and a seventh of all CPU is on one goroutine, in dozens of small steps.

The intake was profiled and not changed. Reading takes 36% of a flooded cloudlet, and a receipt waits for that so that it can ask a sender who may be in danger.

## A call's way to the board in a region

In virtual time, 1,514 ticks at 200 cloudlets took 1.6 s at the median, and 3.3 s at the p99. The five that took over 5 s were all saved within 1.5 s of the loss of the leader's site.
With 800 cloudlets on a line of 800 kbps, the calls of the eight seconds around that loss took up to 9.6 s, and the others up to 5.0.
A call then waits for the election, up to 2 s for the new leader's first ranking, the hub's cursor, and a commit. Asking the whole fleet for its calls sooner would put 2,000 questions before that ranking's commit, so nothing was changed.
**These runs do not repeat the full size,** where calls took 15 to 30 s for half a minute after a failover at 2ba0398e. That is not traced.

# What reading costs: NEON, a cloudlet's memory, and `crest rank`

## NEON

Cloudlets are arm64, and ran the network in plain Go. `lanes_arm64.s` keeps the weights' layout: each column has a sum for each of a pair's two inputs, and those are added at the end. That needs two passes over a block, and no shuffling.

Times under qemu mean little, so we counted instructions from its log of blocks (`-d in_asm,exec,nochain`, with `-dfilter` on the network's functions), over 100 region reports with warm caches.

| Instructions for a report | Plain Go | NEON |
|---|---|---|
| The network and its table of wordings | 1,941,000 | 118,000 |
| Of those, weighing | 1,497,000 | 91,000 |

Sixteen of the 21 instructions in the inner loop multiply, so little is left without 8-bit weights. The lexicon's part was not counted: a log of the whole program had not finished after five minutes.
`crest read` prints the same bytes for 10,000 reports on both sorts of processor. No real arm64 machine was timed.

## A quiet cloudlet's memory

The goal is 25 MB of its own memory in the region. With 20 cloudlets of that case in 10 s epochs, the median was 59 MB, of which about 21 MB was live: 7 MB that packages build at start, 6 MB of glossaries and 4 MB of vocabulary. The collector let that double.

| Change | Gain |
|---|---|
| A glossary's phrases are parsed when a text first needs them | About 5 MB live, until all three languages have come |
| The heap's budget is 24 MB, and rises to the former 96 MB with the last minute's reports | With the first, 59 MB to 24 MB |
| The ledger no longer starts its compressor in every process | 1.4 MB live |
| The reader forgets its words every ten minutes | None in a short run. By their sizes, the caches could reach 20 MB over days |

The last run had a median of 24.0 MB, and its worst cloudlet had 28.8 MB. The price is more collections: about 0.6 CPU-seconds for each quiet cloudlet over its start and six epochs. A flood took 310 and 322 µs a report, against 335 and 266, on shared cores.
The run had 110 places and six districts, so a whole region's gazetteer and catalog come on top.

**With `--window all`, memory is still not level.** A cloudlet with a week's 840,000 reports had 255 MB live. We had expected votes, but those already go to disk. Half was the calls' side: 48 MB for each sender's history, and 34 MB of calls that waited for the link. `BenchmarkWeekUnfaded`, which gave those figures, then failed on a late ranking, as it did at e4060a76 on the same two busy cores.

## `crest rank`

Eight cores of an otherwise idle AMD EPYC, three alternating runs. This machine is slower than the one that gave 16 to 18 s.

| | Goal | e4060a76 | 2959f557 |
|---|---|---|---|
| 2 million reports | 12 s | 24.0, 24.3 and 24.4 s | 19.8, 21.5 and 24.4 s |
| The region's peak hour | 15 s | 39, 42 and 47 s | 27, 28 and 29 s |

Both goals are missed. The second row's gain is from changes to learning, and only 3.3 cores are busy in it, mostly because `learn` reconciles on one.

For the first row, votes now slide on all cores, reading ahead no longer keeps one free, and the screen adds four weights at once. Those were 2.9 and 2.7 of 125 CPU-seconds in a profile, and were not timed apart.
But 7 of the 8 cores were already busy, so idle cores were a wrong guess: the goal needs about 40% less work. Reading is half of it, and none of its functions has over 4% of the whole.
A cache of whole readings was not tried, since it would gain mainly from the generator's repeated sentences.

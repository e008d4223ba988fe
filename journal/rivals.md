# Rivals worth beating

## The problem

"Sooner, on fewer bytes" means nothing against a weak opponent, and it is easy to build one by
accident. A p99 also needs 300 epochs, and one daily epoch of all five methods takes about half a
minute of processor time.

## Replay, and why not the others

| Way to get 300 epochs | Verdict |
|---|---|
| Real processes and kernel TCP | 25 hours a method at 5 minutes. Used only for the checks below. |
| QUIC under `testing/synctest` | Works only inside `go test`, and is not repeatable. Not tried. |
| Live in `sim`, with rivals added | 18 daily epochs of crest alone, checked, took 160 s of processor time. |
| **Rank each epoch once, and replay the messages' sizes** | Chosen. |

Every method here is a series of rounds that each wait for all cloudlets, so a message's content does
not depend on when it arrives. Links then meet only at the start of a round, and need no shared event queue.

Checked against real processes at 96c52e2 plus work in progress: 40 cloudlets, 2 million reports an
hour, 30 s epochs, seed 5, the same 20 epochs.

| | Median | Slowest | IP bytes, mean | Busiest link |
|---|---|---|---|---|
| `crest-bench run` | 0.58 s | 4.62 s | 5,690 | 8,403 |
| `crest-bench compare`, 600 replays | 0.55 s | 4.35 s (p99), 4.89 s | 5,579 | 8,281 |

Rivals ride crest's own lane, with its copies and without. Giving them only a plain stream would credit
the algorithm with what the transport does: the copies alone halve TPUT's median.

## Is the lane a fair stand-in for TCP?

Textbook TPUT runs over TCP and TLS, and `tput_once` runs over our lane without its spare packets. If the lane were the slower,
our headline would be inflated. So the same scripts were played in real time over Linux's TCP and TLS 1.3, between two network
namespaces joined by TUN devices and 400 of `netem`'s links. Connections stayed open, with `TCP_NODELAY`, and settled for 12 epochs.

The daily case with seed 71: six epochs' scripts, played in turn 3 s apart. Each TCP row pools two runs of 40 epochs.

| TPUT over | Epochs | Median | Slowest | IP bytes |
|---|---|---|---|---|
| TCP with CUBIC | 80 | 5.89 s | 8.17 s | 1,547 |
| TCP with BBR | 80 | 5.89 s | 9.10 s | 1,547 |
| The lane, once (`tput_once`) | 600 | 4.93 s | 6.31 s | 1,941 |
| The lane, with spare packets (`tput`) | 600 | 1.96 s | 2.68 s | 3,565 |

**The stand-in is kind to TPUT on delay,** by a second at the median, so ratios against it are safe. **It is unkind on bytes:** these TCP
connections sent no keep-alives, and the lane's bytes include them. The relay delivered no packet more than 30 ms late.

The test needs root and ten minutes, so it lives only in f3adde8: `go test ./internal/rival -run OverTCP -v -timeout 30m -tcp WORKLOAD_DIR`.

## Making each rival strong

All are bytes per cloudlet per epoch in the daily case (seeds 31 and 32), over one to four epochs.

**TPUT's α.** Its threshold is ατ/m. The first guess, that the textbook's plain τ/m would do, would
have made it sixteen times dearer than it need be: nearly every guard heard of stays a candidate.

| α | Ordinary: bytes | Pulled | Median | Flat: bytes | Pulled | Median |
|---|---|---|---|---|---|---|
| 0.25 | 2,039 | 6,064 | 3.43 s | 2,938 | 4,433 | 4.15 s |
| 0.5 | 1,165 | 9,994 | 2.61 s | 2,610 | 21,853 | 4.06 s |
| 0.6 | 1,054 | 12,319 | 2.53 s | 2,532 | 28,607 | 4.01 s |
| 0.75 | 1,111 | 44,562 | 2.51 s | 2,211 | 57,082 | 3.75 s |
| 0.9 | 4,435 | 544,152 | 3.96 s | 2,038 | 69,081 | 3.71 s |
| 1 | 17,145 | 2,671,837 | 5.89 s | 1,864 | 79,118 | 3.44 s |

After seeing the ordinary column I narrowed the choice to 0.4 to 0.8 (8936e58). That handicapped it on flat
scores, where 1 is best. It now gets the cheapest of seven values in each epoch, in hindsight. The
cheapest is also about the quickest.

**Counts.** A mean cloudlet has 430 keys with new votes, and 413 of them are guards with 32-bit hashes.

| Encoding | Bytes |
|---|---|
| Varint gaps and counts | 1,880 |
| The same, deflated | 1,597 |
| Rice or Elias codes by column, guards by bucket | 1,363 |
| **Those, with keys that the hub holds named by position, and renewed votes added** | **783** |
| For comparison, the whole window's sums in those codes | 4,209 |

New votes alone do not give exact scores, since a reporter who repeats moves a vote from an older epoch.
So the message gives the ages of renewed votes. A change of the catalog would also need corrections;
those are waived. `counts_ahead` exists because anyone who cared about delay would send most counts before the cut.

**Text,** in bytes a report, on every tenth cloudlet.

| Encoding | Bytes |
|---|---|
| JSON, deflated once an epoch | 44.1 |
| JSON, in one zstd stream | 34.1 |
| Columns, numbered reporters, no ID or phone time | 25.0 |
| **The same, with a block for each large column** | **24.4** |

That is 9.4 KB an epoch, a third of the 27 KB first estimated. Generated prose is repetitive.

## What came out

At d1c232c, 12 measured epochs and 600 replays; at ten times the reports, 2 and 300. Delays are with
copies. "Scores" leaves out crest's evidence and catalog.

| | Ordinary: median, p99 | Scores | IP | Flat: median, p99 | Scores | IP | Tenfold: median, p99 | Scores | IP |
|---|---|---|---|---|---|---|---|---|---|
| crest | 0.52, 1.55 | 770 | 3,721 | 0.70, 2.40 | 1,329 | 5,272 | 0.52, 1.42 | 802 | 3,910 |
| TPUT | 2.49, 3.95 | 986 | 4,217 | 3.58, 5.03 | 1,971 | 5,840 | 2.63, 4.26 | 1,226 | 4,705 |
| TPUT without copies | 5.42, 6.80 | 986 | 2,320 | 6.18, 8.45 | 1,971 | 3,421 | 5.70, 7.62 | 1,226 | 2,589 |
| Counts | 0.85, 2.32 | 771 | 2,571 | 0.77, 2.50 | 571 | 2,158 | 2.94, 4.31 | 3,497 | 6,131 |
| Counts ahead | 0.42, 1.26 | 810 | 2,189 | 0.41, 0.51 | 596 | 1,937 | 0.49, 1.78 | 3,725 | 5,570 |
| Text | 0.42, 1.28 | 9,418 | 12,264 | 0.43, 2.17 | 11,313 | 14,380 | 0.59, 2.24 | 83,277 | 95,788 |

- **Streaming wins on delay at the daily size.** Its tail is a few reports, and up to 120 bytes are sent
  three times. crest's push is sent twice, and 400 links at 2% should lose both copies in one epoch in seven.
- **Counts win on bytes at the daily size,** given a catalog. Pruning pays only at higher loads: at ten times
  the reports crest's whole payload grew by a tenth, and theirs 4.5 times.
- **A p99 is coarse here.** Delays come in steps of one timeout, so it jumps when a step's chance is near 1%:
  the text's was 0.52 s over 300 replays and 1.28 s over 600.

A second ordinary workload with 36 measured epochs (seed 33) agreed: crest 0.52 and 1.48 s, TPUT 2.65 and
4.40 s, and no epoch in which crest needed a second round.

## Bursts are timed

Bursts were first counted in packets, as in `netem` (d1c232c). At 5% loss in runs of three, every method's
median was 7 to 58 s and its p99 over 200 s. Such a burst ends only when packets are sent, and a lane
that backs off sends few, so that measured the model. With fades of 300 ms instead, crest took 1.96 s (p99 4.43),
TPUT 7.20 (9.98), counts 2.16 (4.26) and the text 1.97 (4.60). Copies 100 ms apart bought crest nothing there.

## 120 GB for one number

A comparison of 400 cloudlets took over 120 GB. I expected something that grows with the square of the fleet, but 400 cloudlets with few reports took 1.3 GB, and 40 at the daily load 1.2 GB.
A heap profile of the daily case, taken every 2 s under `ulimit -v`, was flat until the counts rival, and then one slice grew in `BitWriter.unary`.

That rival splits a key's new voters into first-timers and those who renew, by adding and subtracting counts of sets. Since forwards replace each other, the sets no longer nest. A count went to −1, which is 2^64 − 1,
the cost of its code overflowed, and unary looked cheapest. It needs two returning reporters whose forwards a third replaces, so only a large workload had one. The split is now clamped, and the corrections that the rival sends anyway make it exact.
The daily case of 40 minutes takes 3.7 GB. The rivals that keep no state also skip the warm-up now.

## The second comparison

[The figures](../docs/comparison.md) are from seeds 521 (daily and fades, 6 measured epochs), 511 (surges, 6), 523 (flat, 4) and 524 (ten times, 2). Ten times the load on 400 cloudlets would need about 25 GB, so it ran on 100.
That gives each link its true load, but a shorter tail, and each of crest's cloudlets a larger share of the evidence.

With crest's spare packets, TPUT took 2.34 s (p99 2.98) and 3,675 bytes daily, 3.11 (3.43) on flat scores, and 5.22 (7.12) in fades. So about half of crest's lead over the textbook is the transport's.

crest's lead of 0.04 s over the streaming rivals comes from sending a draft nearer to the cut than their last early batch. They could do the same, so I count it as a tie.
A replay cannot hold a failure, since a message's content would then depend on time. The rivals were not built into the simulator, so that case has only their best bound.

## Districts, and crest run live

Each rival now gives every district's top 10. The text and the counts needed only a check, since their hub has everything. TPUT got a threshold for each district, in the same three phases. One TPUT for each district, run in turn, would have been a straw man.

crest's row used to come from a script too: its coordinator was recorded over perfect links, and the messages were replayed in lockstep. That was first taught about quiet cloudlets, and it worked up to the region's peak. At the daily load with districts and slow links it gave a median of 5.9 s, where `crest-bench simulate` gave 1.2 s. The real coordinator measures each link, and learns without one that is too slow. Over perfect links it sees none, so every replayed round waited for the 22 kbps ones. The recorder is deleted, and crest's row comes from live runs over the same lanes. The price is fewer samples: 12 epochs, not 300.

| At the region's peak, top 25 alone | IP bytes |
|---|---|
| Every cloudlet busy (60 cloudlets, by the old recorder) | 3,127 |
| With quiet cloudlets (100 cloudlets, live) | 2,000 |
| The text | 1,501 |

So the goal of fewer bytes than the text at that load is missed. In a lull crest's payload is 92 bytes against the text's 16, and its IP bytes 420 more. It speaks at the learning cut as well as at the end, gets results back, and is charged a whole idle link's keep-alives although its own packets would replace some.

A run of 100 cloudlets at ten times the daily load held 13 GB and was stopped, so that row has 20.

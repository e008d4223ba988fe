# The ranking lane

## The problem

A ranking waits for the slowest of 400 links. At 2% loss about eight pushes are lost in every epoch,
so the median delay is whatever one lost packet costs. All ranking traffic should also stay under
4 KB a cloudlet an epoch.

## Copies or a code

Two copies were the first answer (below). With 400 links at 2% loss, some link lost both in about one epoch of seven, so the p99 was a
timer's. The lane now cuts an urgent segment into pieces and adds spare ones by Reed and Solomon's code.

`crest-bench compare`'s replay of crest's own messages: the daily case with seed 31, six epochs whose pushes have a mean of 288 bytes,
600 replays, one run each. Cells are the median / p99 delay in seconds, and the IP bytes of a link in an epoch. Fades last a mean of 300 ms.

| The push goes | 2% loss | 5% | 10% | 5% in fades | 10% in fades |
|---|---|---|---|---|---|
| twice, in the old lane and headers (481f85f) | 0.45 / 1.25, 2,886 | 1.10 / 1.40, 2,995 | 1.22 / 2.10, 3,188 | 1.94 / 3.94, 3,065 | 2.12 / 4.73, 3,306 |
| once | 1.07 / 1.80, 2,196 | 1.68 / 2.49, 2,305 | 1.79 / 4.48, 2,510 | 1.77 / 3.87, 2,321 | 2.40 / 5.01, 2,538 |
| twice, 60 ms apart | 0.41 / 1.13, 2,553 | 1.06 / 1.37, 2,676 | 1.13 / 1.60, 2,902 | 1.58 / 3.27, 2,736 | 1.86 / 3.86, 3,022 |
| three times | 0.39 / 0.45, 2,897 | 0.41 / 1.16, 3,018 | 0.44 / 1.40, 3,237 | 1.58 / 2.98, 3,082 | 1.84 / 3.73, 3,369 |
| coded for 2% | 0.40 / 0.43, 2,747 | 0.41 / 1.15, 2,868 | 1.05 / 1.54, 3,089 | 1.57 / 3.26, 2,943 | 1.89 / 3.58, 3,240 |
| **coded for the measured loss** | 0.40 / 0.43, 2,747 | 0.41 / 1.06, 2,921 | 0.42 / 1.14, 3,348 | 1.57 / 3.02, 3,006 | 1.91 / 3.54, 3,502 |

All but the first row are at 7f8eb36. `choose` in `lane.New` is the one line that differs: `code{1, 1}` is twice, `code{1, 2}` three times, and
`fit(size, 0.02)` the fixed code.

At this size a third copy is nearly as good as the code, for 150 bytes more. The code's lead grows with the message. On the earlier pushes of
760 bytes, in a draft with 4 bytes less of header and the old keep-alives, twice gave 0.53 / 1.36 s for 3,648 bytes, three times 0.52 / 0.61 s for 4,465, and the code
0.49 / 0.56 s for 3,649. Fitting it to the measured loss costs nothing at 2%, and keeps the median at 0.4 s up to 10%. The estimate leaves out two standard
deviations, since a link sees only a few dozen packets an epoch.

**No code helps against a fade,** which takes all the pieces, and fitting then wastes up to 260 bytes. There the retries decide. With two copies at the first timeout
the p99 was 4.02 s at 5% and 4.79 s at 10%. Repeating the retry every 250 ms, up to 2,700 bytes or until it is acknowledged, gave the table's figures for 9 bytes an epoch at 2%.

**The bytes.** Each piece pays 48 bytes of headers, so the code needed room. Most sealed packets now name their session in two bytes, not nine; a keep-alive is 37 bytes, not
56; a coded segment draws one acknowledgement, not one for each copy; and a quiet cloudlet asks for an answer after five keep-alives, not three. What remains, beside 1,130 bytes of payload, is
mostly keep-alives and spare pieces. Keep-alives further apart than 25 s were not tried, since many NATs forget in 30.

## A stream or the lane

`go test ./internal/link -run CompareWays -compare -v`: the real code in virtual time, 400 links of
64 to 512 kbps and 600 ms, 300 epochs of 5 minutes, one run. Each epoch has two requests of 60 bytes
and two replies of 200 to 900, and the second reply is the push. Delay is from the epoch's end to the
last push, median / p99 in seconds. Bytes are IP bytes both ways for a link and epoch, keep-alives
included. Bursts are outages of 300 ms.

| The push goes | 2% loss | 5% | 10% | 5% in bursts | Bytes at 2% |
|---|---|---|---|---|---|
| on a QUIC stream | 1.20 / 1.40 | 1.28 / 2.79 | 1.43 / 7.91 | 2.41 / 5.70 | 2,836 |
| on the lane, once | 1.30 / 2.28 | 1.73 / 2.90 | 2.23 / 4.45 | 1.72 / 3.00 | 2,541 |
| twice, 100 ms apart | 0.50 / 1.39 | 1.12 / 1.50 | 1.35 / 2.24 | 1.48 / 2.64 | 3,188 |
| twice, 200 ms apart | 0.60 / 1.49 | 1.22 / 1.59 | 1.47 / 2.44 | 1.54 / 2.81 | 3,188 |
| twice, 400 ms apart | 0.80 / 1.74 | | | 1.44 / 2.08 | 3,188 |

These are at 481f85f. The first three rows are variants in its `fleet_test.go`; the others change `repeatGap`. The stream runs
inside the same envelope, with the same keep-alives.

A stream is better than expected: at 2% its p99 equals that of two copies, because quic-go sends two
probes at each timeout. It cannot reach a median of 1 s, and its tail is two to three times longer
under heavy or bursty loss. The copy costs 650 bytes an epoch, so only the push is repeated.

200 ms was the first guess, as a compromise with bursts. It lost to 100 ms everywhere: with 400
links, some link loses both copies to a 300 ms outage at either spacing. Only a gap longer than the
outage helps, and that costs 0.3 s in every ordinary epoch.

## Fades, again

A fade's length is exponential, so the p99 over 400 links is the longest of some 2,000 fades: 2.3 s at 5% and 2.5 s at 10%, and then one way. The retries stopped after 2,700 bytes, which for a
push of 900 is two copies. They may now take an eighth of the budget, up to 9,000 bytes, so a small budget is spared as before. `CompareWays` with fades of a mean 300 ms, one run each:

| Retries | 5% in fades: median / p90 / p99, s | Bytes | 10% | Bytes |
|---|---|---|---|---|
| 2,700 bytes | 1.57 / 2.52 / 3.26 | 3,507 | 2.21 / 2.96 / 4.25 | 4,132 |
| **By the budget** | 1.58 / 2.15 / 2.80 | 3,539 | 1.90 / 2.55 / 3.17 | 4,203 |

At 10% that misses the goal of 3 s, and the floor is 2.8. At 2% without fades the same test gives 0.47 / 0.48 / 0.51 s on 3,152 bytes.

## Why the lane was never inside QUIC

Copies could have been QUIC datagrams. But those share the congestion window with photos, whose probe timer backs off as far as 60 s after a partition. The application cannot tell when a packet
left, which a clock reading needs. And QUIC's timers keep running while a packet waits for the budget. So the lane is a small protocol of our own, which does no I/O, and which a property test drives through loss,
duplication, reordering, partitions and small MTUs. It [now carries the photos too](link-handshake.md#photos-do-not-need-quic).

## What failed

Backoff began at the second timeout. At 10% loss that gave a p99 of 7.5 s (at 605b5f2, 200 ms
apart). Five probes at a steady interval gave 2.44 s for the same bytes. Only three of them carry
data, so a partition cannot eat a small budget.

# The ranking lane

## The problem

A ranking waits for the slowest of 400 links. At 2% loss about eight pushes are lost in every epoch,
so the median delay is whatever one lost packet costs. All ranking traffic should also stay under
4 KB a cloudlet an epoch.

## What was measured

`go test ./internal/link -run CompareWays -compare -v`: the real code in virtual time, 400 links of
64 to 512 kbps and 600 ms, 300 epochs of 5 minutes, one run. Each epoch has two requests of 60 bytes
and two replies of 200 to 900, and the second reply is the push. Delay is from the epoch's end to the
last push, median / p99 in seconds. Bytes are IP bytes both ways for a link and epoch, keep-alives
included. Bursts are outages of 300 ms.

| The push goes | 2% loss | 5% | 10% | 5% in bursts | Bytes at 2% |
|---|---|---|---|---|---|
| on a QUIC stream | 1.20 / 1.40 | 1.28 / 2.79 | 1.43 / 7.91 | 2.41 / 5.70 | 2,836 |
| on the lane, once | 1.30 / 2.28 | 1.73 / 2.90 | 2.23 / 4.45 | 1.72 / 3.00 | 2,541 |
| **twice, 100 ms apart** | 0.50 / 1.39 | 1.12 / 1.50 | 1.35 / 2.24 | 1.48 / 2.64 | 3,188 |
| twice, 200 ms apart | 0.60 / 1.49 | 1.22 / 1.59 | 1.47 / 2.44 | 1.54 / 2.81 | 3,188 |
| twice, 400 ms apart | 0.80 / 1.74 | | | 1.44 / 2.08 | 3,188 |

The first three rows are variants in `fleet_test.go`; the others change `repeatGap`. The stream runs
inside the same envelope, with the same keep-alives.

A stream is better than expected: at 2% its p99 equals the winner's, because quic-go sends two
probes at each timeout. It cannot reach a median of 1 s, and its tail is two to three times longer
under heavy or bursty loss. The copy costs 650 bytes an epoch, so only the push is repeated.

200 ms was the first guess, as a compromise with bursts. It lost to 100 ms everywhere: with 400
links, some link loses both copies to a 300 ms outage at either spacing. Only a gap longer than the
outage helps, and that costs 0.3 s in every ordinary epoch.

## Why the lane is beside QUIC and not inside it

Copies could have been QUIC datagrams. That was not built, for reasons found in quic-go's source:

- Datagrams share the congestion window with photos. After a partition the window is full of lost
  packets, and the probe timer has backed off as far as 60 s, with no way to reset it.
- The application cannot tell when a packet left, which a clock reading needs.
- QUIC's timers keep running while a packet waits for the budget. That did livelock the photo lane
  (see `link-budget.md`).

So QUIC does the handshake and the photos, and the lane uses keys exported from TLS, as SRTP does
with DTLS. The price is a small reliability protocol of our own. It does no I/O, and a property test
drives it through loss, duplication, reordering and partitions.

## What failed

Backoff began at the second timeout. At 10% loss that gave a p99 of 7.5 s (at 605b5f2, 200 ms
apart). Five probes at a steady interval gave 2.44 s for the same bytes. Only three of them carry
data, so a partition cannot eat a small budget.

# One handshake and one session

## The problem

A budget may be 12,000 bytes an epoch, handshakes included. A new leader needs a session with every cloudlet before it
can rank. A hub has to charge its reply to a cloudlet before it knows for sure who is calling. Every enrolled key is Ed25519.

At e62e221 a link had two handshakes and two reliable transports: a signed Diffie-Hellman exchange of our own for the
ranking lane, and QUIC with TLS for photos. Its keys never changed.

## Four designs

| 600 ms, no loss | Until the link is open | IP bytes up / down |
|---|---|---|
| quic-go as it comes (at 512 kbps, by its own counters) | | 8,545 / 3,706 |
| QUIC's three datagrams, resent by the link (481f85f), at 20 kbps | 3.1 s | 2,426 / 2,230 |
| Signed Diffie-Hellman, with QUIC behind it (e62e221) | 1.35 s at 20 kbps; photos 3.6 s later | 189 / 194 at 64 kbps; 2,598 / 2,406 with photos |
| **Noise KX, and nothing else** | 1.35 s at 20 kbps, photos included | 177 / 193 at 64 kbps |

Noise had been turned down once, as KK with the hub as the initiator. Each reason had an answer.

| Reason | Answer |
|---|---|
| Noise has no signatures, and the keys are Ed25519 | filippo.io/edwards25519 maps a key to X25519 in one call. Nobody enrols again. |
| A stranger's packets could displace a pending handshake | A cloudlet has eight slots, and replies to unproven packets were already limited to six in a burst. |
| A forged reply spoils flynn/noise's state, since `ReadMessage` does not roll back a failed exchange | The cloudlet keeps only its ephemeral secret, and builds the state afresh for each reply. |

**Why KX.** KK and IK need the hub's key in the first message. A cloudlet has a list of keys and a list of addresses, and does not know which
goes with which. Guessing by position would fail in silence at a follower, which never replies. One hello for each key would be 179 bytes a visit, not 70.
In KX the hub sends its key. The price is that a hello proves nothing, as a knock did not before, and that what a hub says before the proof has weak forward secrecy.

The library makes a public key inside every exchange, so a hub's half takes 0.6 ms. Followers do it when a hello arrives, and not at the election.

**Keys expire.** Every 30 to 60 minutes the same handshake runs again as two messages inside the session. Packet numbers go on, and each end opens with two
keys until the other has changed. A new connection would have been less code, but it costs the rounds their state. Noise's `Rekey` would not heal a leaked key.

## Photos do not need QUIC

Photos are now a second instance of the ranking lane, with streams framed on it. `go test ./internal/link -run ComparePhotos -compare -v`, in virtual time: 600 ms, 2% loss,
500 fetches of 14 KB and of 42 KB from one link, from the request. Cells are median / p99 in seconds. The QUIC rows are the same test on the parent of "Carry the whole link on one Noise session".

| Real kbps, of declared | One preview, QUIC | Lane | Three, QUIC | Lane | kbps of a megabyte, QUIC | Lane |
|---|---|---|---|---|---|---|
| 512 | 2.18 / 3.04 | 1.96 / 2.64 | 3.94 / 5.44 | 3.29 / 3.98 | 147 | 325 |
| 256 | 2.18 / 3.18 | 1.97 / 2.65 | 3.93 / 5.54 | 3.34 / 4.19 | 142 | 205 |
| 128 | 2.22 / 3.15 | 1.99 / 2.68 | 4.51 / 6.12 | 4.08 / 4.82 | 94 | 107 |
| 64 | 2.97 / 3.93 | 2.65 / 3.48 | 7.42 / 10.78 | 6.83 / 7.61 | 41 | 54 |
| 64 of 512 | 2.65 / 3.85 | 2.81 / 3.69 | 8.65 / 10.45 | 7.17 / 8.53 | 40 | 51 |
| 20 of 512 | 7.56 / 10.94 | 7.49 / 8.90 | 22.2 / 31.0 | 28.0 / 30.4 | 14 | 16 |

The lane's p99 is better in every row, since it does not take a random loss for congestion. Its median is worse in two cells, on links far slower than declared. At 64 kbps three previews take 5.3 s
on the wire alone, so they must come from several cloudlets. [The pacer's entry](link-budget.md#pacing) has the ranking's delay beside them.

On real processes (`crest-bench run`, 60 cloudlets, 300,000 reports an hour, eight epochs of 20 s, one run of each side by side at a load of 30 to 60), the first photo of every event took a median of 7.5 s
with QUIC and 5.0 s without, and at worst 14.3 and 13.5 s. Three took 6.1 and 6.8 s. Both miss the goal by far more than a fetch takes, and the cause was not traced.

What is lost is QUIC's independent streams: a lost packet now holds up a cloudlet's other photos for a round trip. A lane also has at most 64 packets under way, which is 740 kbps on 600 ms.
The binary is 2.1 MB smaller. The package is not: it went from 3,170 lines to about 4,070, of which some 900 serve [difficult networks](difficult-networks.md).

## A new leader

`-run CompareFailovers`: 400 links of 64 to 512 kbps, 600 ms, 2% loss, behind NATs that forget in 30 s. The leader dies at the cut, 100 times, and the election takes 1.16 s. Each cloudlet then sends
100 bytes and a push of 900. Delay is from the cut to the last push. Bytes are both ways, for 10 s from the cut, and include the push that went to the dead leader.

| Design | Median / p90 / worst, s | Bytes | An idle link of three hubs, in 5 minutes |
|---|---|---|---|
| e62e221's link; the push rides on the call | 2.12 / 2.16 / 2.60 | 10,306 | 828 |
| The same; the hub asks first | 2.63 / 2.67 / 2.80 | 10,615 | |
| Noise begun when an answer is overdue; the push rides on the first packet | 2.86 / 3.46 / 4.03 | 5,329 | not measured |
| **Followers hold the handshake; the cloudlet pushes unasked** | 1.99 / 2.03 / 2.58 | 5,260 | 1,076 |
| The same; the hub's question rides on the welcome | 2.04 / 2.07 / 2.61 | 5,968 | |
| Open sessions with all hubs | 1.99 / 1.99 / 2.02 | 3,607 | about 2,370 |

The floor is the election and a round trip, 1.76 s, and then 0.15 s for the bytes at 64 kbps. The last row is a bound and was not built whole: the hub asks on a link that never broke, with no push lost, and its idle
cost is three times a lone hub's 790. It gains nothing at the median. It would also have followers sending, so each budget and daily cap would have to be split among hubs, and kept
across their restarts. Holding half a handshake keeps one sender. Its worst case is a cloudlet whose hellos or welcomes were all lost. A hello that is new now goes twice; the table is from before that.

Of the 248 idle bytes more, 190 buy an answer to every third keep-alive, so that a dead hub shows in 80 s and not 4 minutes.

On real processes (as above, three hubs, the leader killed at eight cuts, the same rounds on both sides) the median went from 2.43 to 2.23 s, and the bytes of such an epoch from 18.7 to 13.3 KB. The worst was 6.3 and 6.6 s, in the
same epoch; the new link's log shows four rounds for it. An earlier run of the new link, at a load of up to 130, had three epochs of 11 to 17 s; the pair above was run to check that.

## Ten thousand links

10,000 pushes of 300 bytes are 70,000 datagrams. The kernel counts nearly a kilobyte for each, and grants one socket 0.4 MB by default. At e62e221 one goroutine copied them to a queue of 16,384, and one more opened
them all. Each link had a QUIC transport: 45 KB and five goroutines.

A hub now opens as many sockets on its port as hold 128 MB together, up to 320, each with one goroutine that reads in batches and does the work. The kernel's buffers are the only queue. A link has a timer and no goroutine.
`SO_REUSEPORT` is set after the first bind, so a second hub still fails to get the port.

`go test ./internal/link -run '^$' -bench TenThousand -benchtime 1x` with `GOMAXPROCS=8`, real sockets and `rmem_max` of 4 MB, four runs at a load of 15 to 40. The readers are held until every datagram is in the kernel.

| | Wall | CPU | Estimated limit on 8 cores |
|---|---|---|---|
| A follower takes 10,000 new hellos | 1.2 to 2.2 s | 6.2 to 6.8 s | 0.25 s, at four multiplications of 50 µs each; it is off the critical path |
| From the election to the last welcome | 0.21 to 0.28 s | 1.2 to 1.3 s | 0.03 s: 10,000 sends, which take 23 µs each here. The copies and the setting up are the rest. |
| All pushes read, opened, decoded and delivered | 0.09 to 0.14 s | 0.69 to 0.85 s | 0.05 s: 2 µs a datagram, and 10,000 acknowledgements |

None was dropped. The links took 80 to 87 MB, with a waiting reader for each. Those runs had 64 MB of buffers. With each socket held to the default 208 KB of `rmem_max`, that failed, and 128 MB passed three runs of three: 315 sockets,
90 to 96 MB, a takeover in 0.18 to 0.23 s, and the pushes in 0.07 to 0.08 s. The hub's other packages still keep three more goroutines for each link.

## What failed

**quic-go on a satellite link.** It assumes a round trip of 100 ms until it has measured one, with no setting for that, and pads its first datagrams to 1,200 bytes. The link had to parse its packets and resend three of them itself.
Two ends that began together could also probe for ever, each resetting the other's backoff: 2 of 3,000 links spent 2 MB in ten minutes.

**A 12-byte tag corrupted the heap.** It would have saved four bytes a packet. In Go 1.26.8 on amd64, `Seal` of `cipher.NewGCMWithTagSize(block, 12)` writes up to three zeros past its output, if the plaintext
ends 1 to 3 bytes into a block. The cipher is now ChaCha20-Poly1305, since a Raspberry Pi 4 has no AES instructions.

**Replies to what proves nothing.** Ten knocks a second once took a third of a budget, and the replies that a restarting cloudlet needed. Ten bare challenges a second took all of a cloudlet's. Each now has a limit, and a test in `unproven_test.go`.
Signing a hello would not help, since it could be replayed, and a cloudlet has no clock to date it with.

## Coming back

With resets sent only in reply to keep-alives, a cloudlet on 5-minute epochs came back 18.5 s after a hub's restart. The hub keeps an unsynced list of sessions and addresses, and tells them as it starts. That took 0.8 s
when the notice was also a signed offer, and takes 1.2 s now that the cloudlet must begin the handshake.

## A hello too many

Hellos were 612 to 700 ms apart, and a welcome takes 625 ms at 64 kbps, so one connection in seven paid for two. They are now 700 to 800 ms apart.

That second hello had also shifted the random losses of the test of photos under jitter, which took 50% of the link with it and 32% without. An early delay, before the jitter is known, passed for a queue and held the rest of the burst
to 6% a round. The pacer now speeds up freely again once it is a tenth above the rate at which it met the queue. Over 24 seeds the worst share went from 18% to 25%, and those under 35% from nine to four.

# Budgets and photo pacing

## A budget with no clock

The cloudlet may not know the time, and must still never exceed its budget in an observer's epoch.
A sliding window a little longer than an epoch needs no agreement about where epochs begin.

To survive a crash, spending has to be on disk before it happens, yet the ranking must not wait for
a sync. So the file holds a lease, renewed in the background when a quarter of it is gone; photos
may not use its last quarter. A crash forfeits the lease. The simpler rule, silence for an epoch
after any restart, would lose a cloudlet from a ranking for each restart.

Recorded spending ages by the machine's monotonic clock. That needs no boot ID: after a reboot the
present uptime, less the recorded one, is still a lower bound on the time that has passed.

Every simulated test ends by summing what the network was offered in each sliding epoch. With real
processes, a budget of 12,000 bytes a second, a flood on both lanes, two pauses and five kills, the
link emulator's busiest second was 11,256 bytes.

## Holding photo packets was wrong

The plan was to hold packets at the cap, because dropping them leaves QUIC in backoff. At 12,000
bytes in 5 minutes, holding delivered 5,750 photo bytes in 20 epochs. A trace showed the budget
spent in full each epoch, and nothing new arriving. quic-go declares a packet lost when it probes
for it, so each held packet was already written off, its acknowledgement was ignored, and more copies
queued behind it.

Now writers wait above QUIC until there is room, the socket drops the rare resend that meets the
cap, and QUIC measures a round trip before the first large write. Together these deliver 68,050
bytes in the same test. The ranking lane does not have the problem: it builds a packet only when
there is room for it.

## Pacing

A message of 200 bytes every 1.5 s beside an endless photo, with 600 ms round trips and no loss
(`TestPhotosBarelyDelayTheRanking`). One way is 300 ms.

| Real rate, of declared | Median | p95 | Worst | Photos' share of the link |
|---|---|---|---|---|
| 512 of 512 kbps | 315 ms | 317 ms | 317 ms | 75% |
| 64 of 64 | 408 ms | 418 ms | 467 ms | 74% |
| 64 of 512 | 397 ms | 557 ms | 651 ms | 73% |
| 20 of 512 | 564 ms | 888 ms | 2.29 s | 67% |

The first controller (54bd1e8) doubled its rate each round trip, and looked at delay only when it
was due to change the rate. At 64 of 512 it overshot, and a message took 2.7 s. Growing by half and
reacting to each sample fixed that, but 20 of 512 still reached 5.8 s (both with 500-byte messages).
Pausing at every high sample, not only the first, and measuring QUIC's round trip beforehand gave
the last row. Its worst case is the first second of a burst, before any acknowledgement.

Each burst starts again at 56 kbps, since the link may have slowed while idle. A preview of 15 KB
therefore takes a median of 2.0 s at 512 kbps, 2.0 s at 128 and 2.7 s at 64. Sustained, a link of 512 kbps
carries 393 kbps of photos, and 183 at 2% loss, where QUIC's congestion control is the limit.

One case remains. When a link fell from 512 to 20 kbps under a full-rate photo, one message took
13.4 s (4.2 s at 2% loss, where the photo was slower). A round trip's worth of bytes is under way
before any sender can know, and it fills the link's 32 KB queue.

After a partition QUIC's backoff stalled photos although messages flowed. The link now repeats
QUIC's last datagram when the ranking lane hears the peer again. At first that datagram could be a
bare acknowledgement, which draws no reply; the last large one is now kept as well.

## Where a cloudlet keeps the record

It was in `dir`, so a cloudlet that was emptied or rolled back came back with a full budget in the
same epoch. It now lies beside the key. The price is that a small budget stays spent through such a
fault. One torture of emptied, cloned and crash-looping cloudlets (seed 6, 5 s epochs) had 3 rankings
later than 5 s with the record in `dir`, and 8 with it beside the key. Those are single runs.

## The daily cap

It is a second sliding window in the same account and record, so restarts and failovers needed nothing
new. Calendar days were not used, since a cloudlet may have no clock. The hard part is the reason
`budget`. The flag in each packet needs an open link, and an idle one costs 861 to 1,349 bytes in five
minutes, or 250 to 390 KB a day, which is more than a small cap. So a spent cloudlet hangs up, and
sends a signed 101-byte notice at a pace that a sixteenth of the cap pays for. It resumes only when
12,000 bytes are back, or each slot that expired would go on one more handshake.

Restoring a record used to round every charge up by a slot. That is harmless in an epoch, but would
have added 22 minutes to a day's charges at every restart.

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

## Leases among several hubs

Each renewal once wrote every account through Raft, and a new leader wrote them all before its first packet. Now a renewal holds only the accounts that run low, until
the changes are as long as a whole record. The empty entry that every new leader commits anyway stands for "all leases end, and each account has a new one", so it speaks without another
commit. A standing allowance that needs no entry at all cannot work: a third leader could not tell whether the second had spent it.

The first record of each reign is whole. A hub that restarts knows no entry's age, and would otherwise forfeit a lease for every takeover in its log.

## Holding QUIC's packets was wrong

While photos went by QUIC, holding its packets at the cap delivered 5,750 bytes in 20 epochs of 12,000: quic-go wrote each held packet off, and queued more copies behind it.
Making writers wait above it gave 68,050. A lane builds a packet only when there is room for it, and gives 71,712.

## Pacing

A message of 200 bytes every 1.5 s beside an endless photo, with 600 ms round trips and no loss (`TestPhotosBarelyDelayTheRanking`). One way is 300 ms.
Cells are median / p95 / worst in ms, and the photos' share of the link.

| Real rate, of declared | Over QUIC | On a lane |
|---|---|---|
| 512 of 512 kbps | 319 / 322 / 322, 74% | 308 / 317 / 317, 80% |
| 64 of 64 | 438 / 448 / 450, 72% | 351 / 356 / 363, 82% |
| 64 of 512 | 384 / 574 / 686, 68% | 416 / 546 / 546, 72% |
| 20 of 512 | 605 / 901 / 1,980, 61% | 647 / 803 / 2,322, 64% |
| 64 of 512, behind a token bucket of 3 KB | 300 / 511 / 991, 77% | 300 / 431 / 696, 77% |
| 20 of 512, the same | 300 / 1,037 / 3,447, 75% | 300 / 998 / 3,508, 75% |

The worst cases are the first second of a burst, before any acknowledgement. Each burst starts at 60 kbps, since the link may have slowed while idle. The delay of one full packet
shows the link's capacity, and the rate goes toward that. What was tried on the way:

| Rule | Result |
|---|---|
| A queue takes two slow packets in a row, to allow for jitter | 3.8 s at 20 of 512, and only 14% of a link with 150 ms of jitter. The falls in delay now measure the jitter, which gives 50%. |
| Triple the rate on each quick packet | A preview took 1.76 s at 512 kbps, not 1.96. But a token bucket makes every first packet quick, and a message waited 3.2 s at 64 of 512. |
| Double it, and again after six quick packets | A message still waited 1.8 s. Ten packets gave the table's figure. |
| Time a lost tail from the last acknowledgement | The p99 of a preview at 128 kbps was 3.3 s. Timing it from the last packet sent gave 2.8 s. |

If a link falls from 512 to 20 kbps under a full-rate photo, a round trip's worth of bytes is under way before any sender can know. Over QUIC one message then took 13.4 s. That was not measured again, and the cause remains.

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

## Any number of leaders

Each new leader may send a *grace* of up to 16 KiB without a claim, and the budget kept room for three. A fourth overspent: 1,016,250 bytes of 1,000,000.

| Option | Result |
|---|---|
| Count the leaders, and stop the fourth | Tried earlier. A forfeited lease looks spent, so [idle links heard no plea](bugs/bug-fourth-leader-hears-no-plea.md). |
| Halve each leader's grace | By arithmetic, the fourth has 150 bytes on the smallest budget, which is no greeting. |
| Record unanswered grace at four times its bytes ("Keep any number of leaders within a link's budget") | The budget held. But a takeover's lease of 3,000 bytes then paid for only 750, so a new leader waited for a commit: 1.55 s to the last push, where the test allows 1.1. |
| The same at three times | Both held. But seed 5 of the simulator then left a link of 12,000 bytes silent for six minutes after two changes of leader, and passed without the surcharge. |
| The same, less the grace that the forfeited lease already pays for | Chosen. A third leader on 12,000 bytes can greet, as before. A crash costs at most 400 bytes more there, and nothing more on a large budget with no daily cap. |

The argument: let the window hold F free bytes, and G of earlier leaders' graces. The record then holds at least F + 3G, which cannot pass the limit. The part kept for earlier graces is a third of all that lies above the free bytes, so G fits. A lease L that is forfeit pays for a third of itself in grace, so only the rest of a grace is surcharged: with u of g used, the record holds u + 2·min(u, g − L/3) + L, which is at least three times what can have been spent. A claim that is answered clears the surcharge, so an idle or healthy link pays nothing.
The price is that claims begin sooner: at 19% of a budget of 12,000 in place of 26%, and at 32% of 1,000,000 in place of 51%. A cloudlet that has seen a claim takes no link aside for an epoch.
`TestNoNumberOfLeadersExceedsABudget` has up to 40 leaders, which crash or stop, and passes 5,000 draws. Without the surcharge it fails at the 29th.
Hubs that have lost every record of a budget under 64,000 still assume only three graces before the loss.

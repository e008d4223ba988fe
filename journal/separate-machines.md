# Power loss and partitions on separate machines

## The problem

On one machine a killed process keeps what it had not synced, all nodes share a clock, and a partition
is a relay that drops packets. So the [torture](history-checker.md) could not see a missing fsync, and
had never moved a wall clock.

## The set-up

Fourteen virtual machines: three hubs of 2 cores, eight cloudlets and two mirrors of 1 core, and a client
that was never faulted. It ran `crest-bench torture --attach --rate 100 --skew 100ms`, with 10 s epochs,
a window of 4 and k = 15. Between hubs and cloudlets the round trip was 600 ms, with 2% loss each way and an MTU
of 1,500. Six cloudlets had a budget of 64,000 bytes, and two of 12,000.

The kernel's `tbf` held each cloudlet's packets to the hubs to 64 kbps. On the whole interface it would
also have held the receipts and the mirror's traffic, so it hung under an `htb` class for the hubs'
addresses. The way down had no limit of rate.

A power cut killed a machine's processes and dropped its unsynced writes, the witnesses' included. It
did not tear a block or restart the kernel, so the monotonic clock ran on: a true reboot is untested here.
The machines' speeds vary, and their traffic is tunnelled, so the seconds are rough. Each of the two main runs was made once.

## What held

| | Power and network, at 749d598 | Clocks and replacement, at e084006 |
|---|---|---|
| Power cuts, one for each machine struck | 35: cloudlets, mirrors, the leader, all hubs, and all 13 nodes within a second | 13 |
| Partitions | 9, of which 4 one-way: cloudlets, a mirror, each hub, and the leader twice | 1 |
| Other faults | 3 pauses, a full disk, a mirrored cloudlet emptied | 12 clocks set, a full disk, the leader killed, the leader's machine replaced |
| Acknowledged reports, none lost or doubled | 48,349 | 46,522 |
| Rankings, all recomputed and equal | 70, of which 16 partial | 55, of which 9 partial |
| Rulings | 18 | 18 |
| From an epoch's end to its first reading, median | 0.7 s, of 49 | 0.4 s, of 47 |
| Over 5 s | 5 | 0 |

- Three of the five slow epochs fell while all hubs were down. One took 10.3 s, when the leader's packets
  stopped reaching the other hubs just after the cut. One took 7.5 s, with five cloudlets restarting, healing or cut.
- Cloudlets and a mirror ran and restarted in 1970 and 2037, two of them while cut off. The leader's clock went to
  2037 and then to 1970. A hub that was 10 minutes behind took over in 3.6 s from the cut, and the epochs went on.
- The replacement hub had no disk and no witness. It was ready 0.5 s after it started, and later led.
- A full disk answered 507, stayed in the rankings, and recovered unaided. Both times the power cut freed 17 to
  37 MB of the filler, so a start on a disk with no room at all is untested here.
- By the kernel's count, sampled about four times a second, the most that a cloudlet sent in 10 s was 56,689 of
  64,000 bytes, and 11,197 of 12,000. The queue dropped nothing.

## The test has teeth

A build of 749d598 with bbolt's `NoSync` at the cloudlets met the first run's first two power cuts, with the same
seed. The judge found 187 violations of `saved`: 148 of 19,180 acknowledged reports had been lost. The hub listed both
cloudlets as `data-lost` and never called a ranking complete again, so even this build gave no wrong ranking.

## What a mistake found

The script that was to put the clocks right had a typing error, and did nothing. The second run was therefore
harsher than planned: from its third minute at least two of the three hubs had wrong clocks, and it still passed.

The first try of the `NoSync` build then started with one hub in 2037, one right and one in 1970, and **the fleet
went to 2037**, which cannot be undone. A hub counted the clocks that it had heard before it left out the implausible ones.
The hub in 2037 heard the one in 1970 first, took the two for a majority, and was left with only its own. With the same
three clocks a restart in the second run had survived. That try also showed 220
violations of `saved`, but among 604 others, so it was made again with the clocks right.

## Setting it up by hand

`crest init` writes loopback addresses and a port for each node. Moving to real machines took edits to 14 files: `http`,
`link`, `peer` and the three `hubs` addresses at each hub; `http` at each cloudlet; a mirror's address at both of its ends;
each `url` in `cluster.json`; and `--hubs` in each command. Host names worked everywhere, and the relative paths let
`config/` be copied as it was. But that copy gives every machine every private key and the token.

# A ranking one round trip after an election

## The problem

When the leader died at the cut, e62e221 took 5.5 to 9.3 s. The floor is the election, 1.2 s, and one round trip, since only the leader
may send on a link and a cloudlet must first hear that it leads: 1.8 s, and the push's own bytes. The rest was a handshake, a question,
the whole sample, learning, and a second push.

## Changes, each by itself

| Change | Round trips after the election | Why |
|---|---|---|
| e62e221 | 4 or more | |
| The catalog is committed before the cut, and a new leader counts without a sample unless a guard is heavy ([learn-and-rank.md](learn-and-rank.md)) | 2, after the handshake | Hello, then question and push. |
| The cloudlet repeats the old leader's question in its Hello, and answers unasked | 1 | The push rides behind the new leader's handshake. |

`crest-bench simulate --fail-at 0s` on the daily case (seed 6101) then gives 2.00 to 2.06 s, and about 500 more bytes of sums and requests in that epoch. The sample is sent again
for the next Learn, 470 bytes more than usual, where nobody waits for it.

## Three designs

`crest-bench simulate --fail-at 0s --handover NAME`, last in 17ca3f32: 400 cloudlets, 150,000 reports an hour, seed 31, three failovers each. The election takes 1.2 s.
Bytes are IP bytes of a mean cloudlet in the epoch of the failover, both ways, without handshakes, keep-alives or calls. An epoch without one takes 2.5 to 3.1 KB.

| `--handover` | Design | Delay, s | Bytes |
|---|---|---|---|
| `ask` | The new leader asks once it has the Hello | 2.58 | 3,560 to 4,030 |
| **`resume`** | The push rides on the handshake | 1.95 to 1.97 | 3,430 to 3,930 |
| `standby` | A follower holds a link and the push already | 1.20 | 3,430 to 3,950 |

Standby is simulated only in the epoch of the failover. It would have to pay in every epoch, and for two followers: each copy is the 0.6 to 1 KB by which
a failover exceeds its neighbours, which takes the daily case past its 4 KB. Followers would also send, so each budget would have to be split among hubs.
Resume meets the goal of 2.5 s for nothing. Standby is the design to build if the goal falls below 2 s, or must hold with a pull.
[link-handshake.md](link-handshake.md#a-new-leader) compares the handshakes under these, and finds that links alone, without the pushes, gain nothing.

One more was not built. **The new leader asks first, before the Hello.** It is as quick. But a question names slots of the cloudlet's catalogs, which only the Hello tells,
so it would have to carry digests and a way to say "I lack that".

## When the push is not enough

A new leader has no samples, so a heavy guard costs it a pull, the whole sample and a recount: 5.5 s for a surge among 40 cloudlets, of which the sample took 2.2 s.
Sending for the sample along with the pull gives 4.9 s. Even a single extra round trip would miss the goal.

A small load has no push to resume, since cloudlets send their votes instead. A new leader asked for the sample and then for the rest, which took 3.1 s. It now asks once.

## Safety

The hub takes the unasked answer only if the scheme, the rules and the vocabulary are those that it would ask by, and if the Hello shows the log to pass through the ledger's mark.
A bound holds whatever floors the old leader chose. Otherwise it drops the answer and asks as usual.

## Waiting for the fleet

A new leader waited for 1.5 s without a new call before it gave up on the rest. That now shrinks with the share that is still awaited, to 0.2 s, since a latecomer costs only a revision.

## When to publish without a cloudlet

With a tenth of the fleet struck at every cut, publishing 0.4 s after a cloudlet began to lag gave 1.30 to 1.50 s, since slow links are given time for their bytes. At 0.2 s, a fast link's lost
push came 20 to 40 ms too late in 4 epochs of 12 at 10% loss. So the wait is 0.2 s, and never ends before 1.25 s after the cut.

Cloudlets that healed one by one brought up to eight revisions of an epoch in seven seconds. Only in the first 4 s after the cut does each bring its own; later ones are 3 s apart.

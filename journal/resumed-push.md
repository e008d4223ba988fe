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

## Options that were not built

- **The new leader asks first, before the Hello.** It is as quick. But a question names slots of the cloudlet's catalogs, which only the Hello tells,
  so it would have to carry digests and a way to say "I lack that".
- **Cloudlets push to all three hubs.** The floor would fall to the election alone, 1.2 s, for three times the push's bytes in every epoch and a follower that
  takes part in sessions. The goal is 2.5 s.

## Safety

The hub takes the unasked answer only if the scheme, the rules and the vocabulary are those that it would ask by, and if the Hello shows the log to pass through the ledger's mark.
A bound holds whatever floors the old leader chose. Otherwise it drops the answer and asks as usual.

## Waiting for the fleet

A new leader waited for 1.5 s without a new call before it gave up on the rest. With nine in ten linked it now waits 0.2 s, since a latecomer costs only a revision.

## When to publish without a cloudlet

With a tenth of the fleet struck at every cut, publishing 0.4 s after a cloudlet began to lag gave 1.30 to 1.50 s, since slow links are given time for their bytes. At 0.2 s, a fast link's lost
push came 20 to 40 ms too late in 4 epochs of 12 at 10% loss. So the wait is 0.2 s, and never ends before 1.25 s after the cut.

Cloudlets that healed one by one brought up to eight revisions of an epoch in seven seconds. Only in the first 4 s after the cut does each bring its own; later ones are 3 s apart.

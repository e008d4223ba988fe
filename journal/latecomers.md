# A latecomer costs one exchange

## The problem

[On 13 machines](state-on-many-machines.md), a new leader's first ranking came 8 s after the cut, and lacked four healthy cloudlets. They counted after 60 s. The leader used 241 CPU-s an epoch.
Its log and a profile gave four causes.

1. With districts, each revision wanted a sample from *every* producer. A new leader has none, so it fetched 60,000 votes through the terminals.
2. A revision keeps every earlier producer, so each one that failed meanwhile stopped it until that one was back. Among 1,000 cloudlets, one failed every 7 s.
3. The step asks one thing at a time, so even a lone latecomer took four exchanges: sums, two samples, and the votes since the learning cut.
4. Then the step grouped the whole sample again, which was 36% of the CPU. It nearly always threw the result away, since light changes wait for the next `Learn`.

The roofline is one round trip on the latecomer's own link, 0.65 s and its bytes. For a failover it is the election (1.2 s), a round trip, and 20 pushes of 1.3 KB through a terminal of 128 kbps: 3.4 s, or 5 s with spare packets.

## The design

A ranking leaves a *script*: its scheme, a push that needs no pull, and the samples that it took. A latecomer gets all of that at once, outside any attempt, and joins only when it has answered.
The revision then runs as the first ranking did, and learns only if a guard is heavy. If it still needs something of a producer that has gone, it goes without samples, and then without guards.
The step's definition hardly changed, so `crest verify` and both checkers needed no change.

## What each change gained

Virtual time, with a fifth of the state case: 200 cloudlets, 16 districts, a fifth of the load and of the hub's line, and a tenth failing. The leader dies at the second cut. Cells are seconds until the first ranking, and until one had every healthy cloudlet.

| Changes, adding up | Seed 5 | Seed 6 | Seed 7 |
|---|---|---|---|
| None | 9.0, 19.5 | 4.7, 21.1 | 4.7, 14.2 |
| The script | 6.0, 6.6 | not run | not run |
| A new leader's 4 s for queues run from its own start, and it sends for no samples along with a pull on shared lines | 5.1, 5.5 | 4.8, 4.8 | 4.5, 4.5 |

The last two were not run apart. They explain the healthy cloudlets that the first ranking lacked: a resumed push has no draft before it, so it is 1,280 bytes and not 100, and it was still in its terminal's queue at 4 s.

So the resumed push was made shorter. On seeds 21 to 24, without other faults, each change by itself:

| The resumed push | Until every cloudlet counted, s |
|---|---|
| As the old leader had asked for it | 8.2, 4.7, 5.5, 6.9 |
| Without spare packets | 5.3, 5.4, 6.8, 6.6 |
| **Without the districts' latest votes,** which are useless without the earlier samples | 4.2, 3.9, 4.2, 4.2 |

Those votes had been guessed at 150 bytes, and not worth the try.

With 12 cloudlets and a producer that is dead for 100 s, a latecomer counted 97 s after its return, and now does after 1.1 s (`TestALatecomerCostsOneExchangeOnItsOwnLinkWhoeverFails`).

**Full links.** A past epoch's job started only if a link had 6,000 bytes to spare, or else one job in three epochs for the whole fleet. Calls fill a link of 12,000, so recent epochs closed unrevised.
The script is far smaller than a whole job, so a full link now carries one in each epoch (`TestAFullLinkCatchesUpWithOneRecentRankingInEachEpoch`).
A later torture (seed 92500) still left one recent epoch unrevised, amid the backlog after a restore. Its job seems to have closed at 30 s with the late answer in hand, so such a job now stays for 30 s more. That cause is not proved.

**On 13 machines** (cfccd3b9, seed 93101, one run), a new leader's first ranking came after 7.8 s, and one with every healthy cloudlet after 10.4 s. The goal of 8 s is still missed, and the leader still used 152 CPU-s in four minutes.

## Options that lost

| Option | Why not |
|---|---|
| No samples in any revision | The least code and CPU. But a state's newest ranking is nearly always a revision, so every district would always say `unexamined`. |
| Carry each district's `unresolved` over, and add the latecomer's weight | That bound passes the threshold in every district that the latecomer touches. |
| A new leader fetches the samples in the background | They fill the terminals just when stragglers need them, and one dead producer makes them useless. |
| A quick revision, and a thorough one later | Readers are promised that a later revision counts more cloudlets. |

None of these was built.

## Wrong guesses

- A third of all revisions come after the next `Learn`, since its lead is 120 s. They seemed covered, but each asked the whole fleet again: hindsight gave the events their newer names, and so changed the scheme. A prepared revision now takes hindsight only when it must learn.
- The hub's loop looks at every cloudlet for each message, which took 24 s of a simulated failover. A real hub takes messages in batches, and the loop was 1.3% of its profile. It was left alone.
- Giving every straggler its own revision made 13 in two seconds. They are now 0.15 s further apart each time.

## What stays

- After a failover, that epoch's districts say `unexamined`, since the new leader has no samples. So they do in the revisions after a second count, once any producer is away.
- If a latecomer brings a new top event while an earlier producer is dead, the revision says `unexamined`, and the event waits for the next epoch. It used to wait for the dead producer.
- A leader that did not make a ranking has no script for it, and needs all of its producers to revise it.
- Reports that were held up for over half a window still cost the whole fleet a sample and a recount, [or a long wait](bugs/bug-producers-away-by-turns.md).

## The bottleneck moved

Cheap revisions came more often: 30 an epoch in the full state case. A trace showed two costs that four exchanges had hidden.

- Some district gains an event in nearly every revision, so each one sent a note to every cloudlet, which then matched its whole window again. Only those with a share of a new event get one now. With 200 cloudlets and 25 revisions an epoch, 1,711 notes became 281.
- Each revision changes the state, so it began the next `Learn` anew, even while that one's draft of the catalog was crossing the line. Revisions now wait for that part of a `Learn` with a long lead. That is 5 s for 200 cloudlets and about 25 s for 1,000, during which a healed cloudlet misses its goal of 10 s. The CPU that it saves was not measured apart.

# Rankings on demand

## The problem

Nothing beyond the top 25 could be reached. A quiet district's leaders score a hundredth of the global threshold, so
they are in no catalog and in no sample. Filtering the published ranking, or the catalog, would give an empty answer.

## Where the filter lives

| Option | Why not, or why |
|---|---|
| In each question, or in the rules that a cloudlet reads by | Every cache of votes, pool and answer would need another key, and a new reading sends the sample again. |
| **In the scheme, as one more entry** | Answers are filed by the scheme's digest already, so no message changed. A hub that holds a cloudlet's whole window answers by itself. |

Only the second was built. `sim.TestRoundsEqualStep`, with random queries added, passed at its first run.

The filter acts on ballots, not on reports. Leaving out whatever lacks the kind would have left out "we are safe now", and
revived the vote that it withdrew. And a report lies where its event does: by its own pin, an event would lose the reports
that only name it, and turn up in the shelter's district.

## What it samples

The epoch's uniform sample is still at the hub, so it costs nothing to estimate the query's unmatched weight and threshold. One exchange
then fetches up to 20,000 unmatched votes (more past k = 250), and a second counts. Each cloudlet gives at most a second of its link.

Daily case, seed 42, third epoch, global threshold 7,719. "True" events are the generator's, scored under the same filter:

| Query | Threshold | True top k shown | Of them twice |
|---|---|---|---|
| Top 50, 100 and 300 | 3,372; 1,667; 479 | 47, 95 and 278 | 0 or 1 |
| Top 1,000 | 151 | 913 | 16 |
| Top 25 of six kinds | 267 to 695 | 20 to 24 | 0 to 3 |
| Top 25 of seven boxes of 10 km | 247 to 645 | 21 to 24 | 0 or 1 |
| Top 10 of seven boxes of 2 km | 88 to 140 | 7 to 10 | 0 or 1 |

**A kind alone misleads learning.** An area is ground where one kind outweighs the others. With the others filtered out, every town's
scattered households became one, and three kinds showed only 11 or 12 of their true 25. Learning now founds no area from one kind.
Sampling the other kinds thinly beside it would be better, at more bytes and time, and was not built.

## How long it takes

| Setting | Queries | Time |
|---|---|---|
| 400 cloudlets, virtual time, where computing is free (`crest-bench simulate --asks 30`) | 30 at random, k up to 120 | median 2.7 s; the worst two 5.0 and 5.1 s, at k of 100 and 120 |
| 100 real cloudlets at the daily load of each, behind emulated links, on a busy machine | 9 of a kind or a box | 2.4 to 3.9 s |
| The same | k = 50, 75, 100, 200 | 3.6, 4.2, 5.1 and 6.1 s |
| The same | A box, 5 s before a cut | 5.7 s, since it rested for the ranking |

The regular ranking that followed those 14 queries took 0.51 s, as did the one before them. A query costs a cloudlet about 9 KB down and 2 KB up.

## The closer look, built and removed

The first version examined heavy guards, as a regular ranking does. Over 24 queries it ran in 6, changed the true events shown in one
(22 of 25 with it, 23 without), and resolved no guard: they were placeholder points, which no sample resolves. It took two more
exchanges and doubled the hub's time, so the slowest query took 5.8 s in virtual time. It is gone.

## Staying out of the way

Three things would have leaked into the regular ranking, and are kept apart for filtered schemes: the summary that the next push is written
against, the four slots in which a cloudlet holds schemes (a new leader would have had to send the whole catalog), and the counts by which
a cloudlet finds photos. Each question is priced against the link's budget before it is sent.

## Who may ask

Only commanders. A viewer could have shrunk a box until it gave away a position that redaction blurs, and a wall screen's token could have
spent the links. Snapping a viewer's box to the coarse grid would cure only the first.

## In the torture

The simulator compares an answer with `step.Ask`, which shares the filter's code. The torture's judge shares none, and recomputes each answer from the receipts.
In its first four runs, of 141 recomputed answers, it found one bug: a merged event whose survivor was known only by name had no centre, so a box
counted its pinned part alone, 58 for 66. The judge was wrong twice. A gazetteer may place a scene that has no pins. And a `Q-` event founded on one pin
may lack a report that came by the form with only a landmark, so one of under five reporters is checked only to count no more than there are.

Queries stop with the faults. With one always waiting, at 5 s epochs, late epochs came at their least rate of one in three, and recovery took two
to three minutes. How much of that the queries caused was not measured.

## What is left

- A faded event that a query finds again gets a `Q-` ID, since a snapshot keeps no faded events.
- The hub learns on the goroutine that runs the rounds, for up to a second or two. That is why requests rest before the cut.

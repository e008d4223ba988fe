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

### Where the time went

A trace of each exchange, in virtual time with 400 cloudlets (seed 42, third epoch), put most of it in the scheme's crossing of a 64 kbps link. The wrong guess was that
the scheme was its events. Taking back those under half the threshold saved only a fifth. Over half was guards, divided with the margin that a regular ranking keeps for later epochs.

| Version | Top 100: scheme, time | Top 200 | Top 500 | A kind, 3 s before a cut |
|---|---|---|---|---|
| First | 12.4 KB, 3.8 s | 17.5 KB, 5.1 s | 28.0 KB, 6.6 s | 7.1 s |
| Only contenders, guards divided from 70% and not 40%, and rests by price | 6.2 KB, 3.5 s, now with a pull | 10.4 KB, 4.2 s | 19.6 KB, 6.0 s | 5.6 s |
| **And no guards below their resolution** | 3.9 KB, 2.2 s | 7.9 KB, 2.8 s | 21.2 KB, 5.2 s | 5.7 s |

On 80 real cloudlets, at a load average of 130 to 220 on 32 cores, the last version took 3.4 and 4.2 s for a kind and a box, and 7.2 and 6.1 s for the top 100 and 200.
Asked 2 s before a cut, they took 4.5 to 8.8 s. In a trace under like load, learning alone took about 3 s of the long ones.

Learning adds 1 to 2 s of the hub's CPU, which virtual time leaves out. Keeping only contenders lost none of the true top 100 or 200 on two seeds, and 3 of 480 in the top 500.
For a kind it saved 0.6 KB and raised false `unresolved`, so it begins past 100 new events. Dividing from 84% raised five or so false ones. Half the sample
lost 1 of the top 100, 2 of the top 200 and 51 of the top 500, and was dropped. Without guards, the reply repeats what the regular ranking has proved, which is weaker.

A flat rest of 3 s was both too long for a pull and too short for a long scheme, which could still be crossing at the cut. Each exchange now waits only if it would not end in time.
**A query in the last seconds before a cut still misses 5 s.** Its count takes 2.3 s, and cannot begin until the ranking is out without risking that. Not built: sending
the scheme down ahead and holding the answers at the cloudlets, and opening the guards that the sample shows warm, to spare the pull.

### What a long answer lacks

Seed 913, third epoch, by `crest rank --top --labels` against the generator's truth. The regular threshold was 7,594.

| Query | True ones shown | Heaviest true ones missed, by rank | It says |
|---|---|---|---|
| Top 70 | 67 | 61, 65, 68 | Six guards |
| Top 85 | 80 | 61, 65, 68 | Three guards, and `unexamined` 2,234 |
| Top 100 | 94 | 61, 65, 84 | `unexamined` 7,594 |
| Top 300 | 282 | 108, 213 | `unexamined` 7,594 |
| A regular ranking with k = 100 | 95 | 65, 67 | `unexamined` 1,911 |

So leaving out the guards costs proof, and hardly any events. Ranks 61, 65 and 68 are thin events that cover ground, of about 3,000 each. The guards prove nothing about those,
so the top 85 lacked them above its stated bound. Keeping every new event, and not only contenders, found none of them. A box of 10 km around each found all three.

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

## Many requests in one epoch

Each request asked every cloudlet, so 64 commanders cost each link 389 KB. The aim was to ask only the cloudlets that could matter.

**That cannot be known from a push.** A report with no pin can name an event of the area from any shelter, and a denial anywhere counts in `disputed`. A summary proves neither absent.
Leaving out the cloudlets that have no report of the area under the known catalog would be cheap, but then the scores of new events would be short. It was not built.

So requests share *votes* instead. The hub adds up what an epoch's requests have cost each link. Once all of a cloudlet's votes would cost no more, it fetches them, and answers for that cloudlet
in every later request, by the code that serves small loads. That at most doubles a lone request's bytes. The votes stay in the link's pool, so the next epoch fetches only new ones.
It holds 250,000 at most, and takes from a cloudlet only what crosses its link in a second.

Sixteen boxes in one epoch, with 40 cloudlets and 40,000 reports in the window, in virtual time (`TestRankingsOnDemandShareTheVotesThatTheyFetch`):

| Design | Payload of that epoch, per link | The slowest request |
|---|---|---|
| Every request asks all | 35.4 KB | 2.7 s |
| Fetch in place of a request's first sample | 19.3 to 21.4 KB | 3.6 to 3.8 s, and 7.0 s for one near a cut |
| **Fetch after a request has been answered** | 21.1 KB | 2.7 s |

The first design put a long answer without spare packets on a request's path. No request is quicker either way, since the busiest cloudlets are still asked.
At the daily load a mean window has 2,500 votes, so the limit of 250,000 covers only the quieter cloudlets. That was not measured. Requests still run one at a time.

## A second count that pulled twice

After other changes, a request for one kind took 6.1 s against its test's 5. A trace showed seven exchanges: its forecast expected no guards, so each of its two counts had to lower the floors and then open buckets.
A request's second count now asks at once for the guards that its first one needed, and the test passes unchanged. Only lowering the forecast threshold changed nothing.

## A test that depended on the machine

`TestRankingsOnDemandLeaveASmallBudgetToTheRegularOnes` failed once under load. Four copies on one busy core showed it again, twice: "the budget never ran short". Slow requests
spend a budget no faster than it refills, so the product was right and the test's premise was not. Sharing votes would also have spared its cloudlet, which has two reports.
The simulator's test of that name now makes the budget run short, and fails if the reserve is taken out. The test of real processes keeps only its check that every ranking is complete.

## What is left

- A faded event that a query finds again gets a `Q-` ID, since a snapshot keeps no faded events.
- Requests then still ran one at a time. [many-requests.md](many-requests.md) has what followed.

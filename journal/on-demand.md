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
TABLE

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

## What is left

- A faded event that a query finds again gets a `Q-` ID, since a snapshot keeps no faded events.
- The hub learns on the goroutine that runs the rounds, for up to a second or two. That is why requests rest before the cut.

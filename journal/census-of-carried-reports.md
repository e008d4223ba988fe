# A census gains the reports that are carried in

## The problem

A cloudlet's census says which of its reports a ruling closed, and who sent them. It was taken once. Copies that came later were matched against today's events, and their senders were unknown.
So a namesake that had grown [took 15 closed reports](bugs/bug-neighbour-takes-carried-closed-reports.md), and 12 earlier reporters [brought a resolved fire back](bugs/bug-carry-lifts-resolve.md).

## Options

| Option | Result |
|---|---|
| Keep lapsed copies as votes that score nothing | Tried earlier. They entered samples, and founded events. |
| Match copies against closed entries alone | Tried earlier. It closed a live gas leak beside a resolved one. |
| The export carries its cloudlet's census | Not built. A site that is cut off has not heard of the ruling, which is the usual case. |
| Take the whole census again when copies come | Not built. The carrier's own reports would be read by newer words, and could open again. |
| The census gains a part for late reports | Chosen. |

The late part has each report that entered the log late and was first saved in the census's time, whether it counts there or has lapsed. The carrier asks for the ruling's scope only if it has such a report.
The step records how far the part reaches and how it was read, so `crest verify` takes it again.

## One count under any version of the census

A census can now change between a push and a pull, or between two revisions. The hub drops a cloudlet whose answers disagree.
So a late report bears only on late votes that are no earlier in the log, and a count needs a census that reaches its last late vote. Any census that reaches further gives the same sums.
The cloudlet checks that again after the cut. The hub checks it before it counts a small cloudlet's votes by itself.

## Results

| Case | Before | After |
|---|---|---|
| The namesake of a resolved bridge has 103 reporters, and the bridge's reports are carried | 118 | 103 |
| Earlier reporters write again a window after the resolve, by export (real processes) | Back with 12 | Stays out |
| The same, by a bundle through the hub | Back with 12 | Stays out |

`tally.TestACarrierCountsUnderAClosingAsTheFirstCloudletDoes` holds a carrier's sums to those of the first cloudlet.
`sim.TestRoundsEqualStepWhileCensusesGainCarriedReports` makes a third of all reports late, and passed on 50 seeds.

## Wrong guesses

- *A scope can be dropped once its census is taken.* A report that came between the learning cut and the cut needed it again, and the hub took the second request for a contradiction. Seed 2 of the simulation found that. A question now keeps its scopes until it is answered.
- *Lapsed copies reach every carrier.* Bundles and the hub's errands left them out, to save bytes. They now go along if their sender has a report that counts.
- *Carrying a log changes no row.* That property failed after 52 cases. A mark-false is harder to lift while a cloudlet that had the event is missing, with or without copies. The property now compares sums.

## Cost

About 8 bytes a late report in each census that covers it. When late votes arrive while a closing stands, the carrier reads its late reports since the oldest such closing once more.
A log without late reports pays one pass over its window's seqs for each question, and only while there are closings.

# Deadlines that follow measured delay

## The problem

An answer was overdue 2.5 s after its bytes' time at the declared rate, whatever the link had shown. On a congested beam, with 3 to 5 s of queue up and 1.5 s down, every answer was overdue.
Three first rankings of four then had no cloudlet and no event. Once the hub kept its own queue for a [shared line](shared-lines.md), a question could also be overdue before it had left.

## The rules

| Rule | Why |
|---|---|
| A deadline runs from when the question leaves the hub's queue. | That wait is no fault of the cloudlet. Only a first sending counts, or resends to a dead link would put it off for ever. |
| An answer is overdue no sooner than two of its link's round trips. | The round trip is the quickest of the last three. The highest recent one was considered, but a hub that pauses for 14 s gives every link one such sample. |
| It *lags* later only if its link is at most twice as slow as the fleet's median. | A ranking goes on without a lagging minority, and waits for a majority until that is overdue. So a slow fleet is waited for, and a slow few are not. |
| A link that cannot answer within 2.5 s lags at once, if the fleet is quicker. | With 4 links of 12 at a round trip of 12 s, the first ranking came after 0.8 s, not 2.5. |
| While more than three late cloudlets share lines, and their packets still come less than 1 s apart, the step waits: for a minority, until 4 s after the cut. | Answers cross a terminal one after another. The first version waited 8 s, and for as long as a question stood in a terminal's queue. Both broke the promise of a ranking in 5 s. |

## What they gained

| Case | Before | After |
|---|---|---|
| The congested beam, 20 real processes, four epochs | 3 first rankings were empty | None was. They were complete after 5, 15, 8 and 5 s |
| A fifth of the state case in virtual time, with 300,000 reports an hour (seed 101): its worst epoch | Eight revisions, the last after 5.3 s | One, after 3.65 s |

## Wrong guesses

Looking at the link only when a deadline came seemed enough, and cheaper. But a silent link is given up early, before its bytes' time has passed, and an idle slow link is always silent. The link is now asked when the question leaves, and before each such verdict.

A link that is up for 30 s in ten minutes needed nothing new in the rounds: in virtual time it brings its revisions within seconds. What it needed was to notice sooner. A connection that had outlasted the cut probed only every 25 s, which is most of the half minute.
A cloudlet now probes every 4 s, where that takes no more than a fiftieth of its budget and it has no daily cap.

## A new link's first sample

After a failover in a surge, a ranking went without four healthy cloudlets of 40 (`sim.TestANewLeaderAsksForSamplesWithItsPull`). The newest rules for stragglers were suspected, but the test passes at a03391aa and at 33d50a0e, which have them.

The fault was older. The five busiest cloudlets' samples, of 13 to 21 kB, outgrow a new link's first window, so they take two round trips. Only links slower than 0.8 s were allowed for that. These lagged at 3.09 s, and answered by 3.22 s.
Luck had hidden it: a sixth sample, of 11.5 kB, came at 3.07 s, and the hub waits for 250 ms after any answer. When the reader changed, that sample shrank to 11.3 kB and fitted one window.

A link's first long sample now gets a round trip more, if the link has been heard since the answer could first have come. So a dead cloudlet costs no more time, and neither does a link that has carried a sample. The ranking is complete at 3.84 s; it was partial at 4.32 s.

## What is left

A fleet that turns slow between its last exchange and the cut looks like a blackout, and that one ranking comes without it after 4 s.

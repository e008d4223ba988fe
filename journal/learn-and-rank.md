# Learn and Rank as separate steps

## The problem

One attempt both learnt the catalog and scored it, over one set of producers. Two kinds of fault came from that.

- **Slow tails.** A cloudlet that dropped out took its evidence with it, so the catalog changed and everybody's push was void.
  Each further round was another chance to meet a death: 10.2 s with a tenth of the fleet failing ([fallback.md](fallback.md)).
- **Wrong identities.** To the learner, a missing cloudlet looked like events that had ended. They faded, and came back merged,
  renamed or with their rulings lapsed. `test/outage` reproduces each case on e62e221.

## Options

1. **Keep one step, and patch the learner** so that partial steps change less. e62e221 had begun to: no merges after half of the
   producers vanish. It does nothing for one cloudlet, or for the tail.
2. **Keep one step, with a dropped cloudlet's evidence in it.** The catalog stands, but a step's record then has two lists of
   producers, the catalog is not durable when the pushes are made, and a new leader must learn again.
3. **Two ledger steps.** Chosen. It costs a second commit in each epoch, which is off the critical path, and about twice as many ledger entries.

## What was hard

**Rank still has to learn a little.** An event that erupts after the learning cut trips a guard, and Rank must found it. Rank's
outcome must depend only on its own producers, or `crest verify` could not replay it. So Rank draws the same uniform sample as Learn did, by a
`Plan` that Learn leaves in the state. The hub already holds those answers, so they cost nothing. A step's record says whether it
did so before counting (`prepares`), since a new leader has no samples and should not fetch them unless a guard is heavy.

**A revision must obey its own epoch.** It used to start from the newest catalog, so a later merge or resolve changed an earlier ranking.
Each ranking now keeps a snapshot of its catalog. A revision rewinds to it, and whatever it founds is adopted into today's catalog under the one
ID counter. Keeping only a delta was considered; a snapshot holds only the live events, and compresses well, so it was not worth it.

**Announcements.** Learn's merges are true only from the ranking that follows, and that one may never be published. They wait in the state, and get
their numbers from the next regular ranking.

**Trends.** A trend compared two scores, so a cloudlet's leaving read as "falling". Each snapshot now keeps every ranked score by producer, and a trend
compares the shared producers. Recounting the earlier epoch without the missing cloudlet would be as exact, but takes a round.

**When a ruling holds.** A ruling that came after Learn had committed could void the catalog that the pushes were being counted under. It now holds from the next
epoch. That loses at most the last 10 s of an epoch, and no ruling can delay a ranking.

## Publishing early

With a dropout free and a revision costing one answer, waiting 2.5 s buys little. A cloudlet *lags* after 0.8 s. The ranking is then worked out without it,
and published 0.4 s later unless it has answered. In the simulation, deaths one after another went from a chain of fallbacks to at most 1.5 s.

## What went wrong

The simulation passed 600 seeds, and the first torture run on real processes then gave 529 violations.

| Cause | Why the simulation missed it |
|---|---|
| The form's list of landmarks sorted the gazetteer in place. That had been a copy, and was now shared. Evidence names a place by its position in the list, so the hub read other names. | It has no form. We reread the whole delivery of vocabularies three times before printing both ends' votes, which showed it in a minute: two different names became one, which no mix-up of versions can do. |
| A closing ruling's cut was clipped to the learning cut, so for one epoch the last reports before a ruling counted as new. | It shares that function with its judge. The torture's judge uses receipts. |
| A hub stopped when an absent cloudlet was retired during a step. | Its fleet never changes. |
| Reports of a cut that spanned a restore were never counted ([counting-every-report.md](counting-every-report.md)). | It has no restore. |

## On real processes

The first run of 400 processes had a median of 2.35 s, where the simulation with five-minute epochs had 0.44 s. With 20 s epochs the lead hides two minutes of reports, and any guard that
gained a third of the *forecast* threshold set off a second push: 5 epochs of 9. Rank now counts first, and looks again only if a guard's estimate reaches seven eighths of the *exact* threshold.
That alone gave 2 of 9, one of which needed it. We should have simulated the benchmark's own epochs from the start.

Calls then took the daily case from about 4 to 25 KB a cloudlet and 0.82 s, until they were batched ([calls.md](calls.md)). What is left against e62e221 is 0.1 s of median, and a second push
that takes 1.3 s on shared cores where the links need 0.75 s. That was not traced further.

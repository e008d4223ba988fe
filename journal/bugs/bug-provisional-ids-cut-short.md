# Provisional IDs were cut to 32 bits in the books

## What showed it

`crest-bench torture --apart --districts`, seed 92024, at b6344e5e. In two provisional rankings of a hub in a minority, the trend of P-CPPMJ33N-8 differed from that of `crest rank --steps`. Scores, order and totals were equal.

The first suspects were the newest changes, Rank's precomputation and the new revisions. They were not the cause. The record's `moved` was the clue: it had reports moving to P-CPPMJ33N-8 from E-3346006024, which never existed. That number is the low 32 bits of the provisional ID.

## Cause

A book labels each report with the event that a ranking last counted it for. Both `tally.Book` and the replay in `ops/central` kept a label in 32 bits, and a provisional ID has 61. So each report of a provisional event seemed to move in every ranking after its first. Three such reports were enough to announce a split, and a split makes the trend unknown.

Both sides made the same mistake, so they mostly agreed: 24 of the run's 46 provisional rankings had such a move, and only two failed. They differ in a revision. The hub knows that reports which it has just ranked no longer move, and does not ask again. The replay reads its labels, found the false move, and announced the split one ranking sooner than the hub.

## Fix

A label is a `catalog.ID` in both places. Stored and sent books already had labels of any length, so their format is the same. A label takes 4 bytes more in a book's memory, and 8 more in the replay's: by calculation, 16 MB for 2 million reports.

`TestCountingAgainMovesNoReportOfAProvisionalEvent` (`step/tally`) and `TestAProvisionalEventThatStaysAsItWasIsSteady` (`ops/central`) both failed before the fix. After it, a shorter run of the same seed (45 s of faults) kept every promise. Of its 42 provisional rankings, 36 had a provisional event, and none had such a move.

## What is still not checked

The judge compares a provisional ranking's events and producers with the replay's. It does not check that ranking's moves or announcements, which would have shown this at once.

# A plea that is corrected or taken back during a hold stays a live call

- **Found by** a model tester of the pages. 62bce8a was right.
- **It showed** so: A cloudlet with a new disk waited for its mirror. A plea that was corrected meanwhile kept an open row at its old address, and one that was taken back was not marked.
- **Cause:** The held message travels without what it corrects, which is on the mirror alone, and the hub does not mend the row when it comes again with that.
- **Fix:** When the log's copy names what it corrects, the hub sorts it again under another key, as a twin, which takes the held copy's place if that is in the same row. Whatever corrects it later corrects its twin too.
  The test also showed that a correction which stood for a call could leave its row, and then nothing ended that call. It now stays there.
- **Tests:** `alarm.TestACallThatIsCorrectedDuringAHoldEndsAsWithoutOne`, seeded; `TestAHeldWithdrawalMarksItsCallOnceTheLogIsBack`.
- **Cost:** A held plea with a new address keeps the row that it got, so that household has two, with the same words.
- **Rejected:** Marking the old row all clear, since a boat may be on its way there. Keeping a correction back until the mirror answers, since it may have the address.

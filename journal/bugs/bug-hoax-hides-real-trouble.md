# A hoax that was marked false hid other trouble at its place

**Found by.** A model tester of the operator's tools.

**How it showed.** After `mark-false` of an explosion, twelve reports of trapped people there were in no ranking for a window.

**Cause.** They matched the closed event by a related kind, and it stayed barred until they outnumbered the hoax.

**Fix.** A closed event takes new reports only of the main kinds that it had at the ruling (`Closing.Only`), and learning makes a group of the others
(`partOtherTrouble`).

**Test.** `rulings.TestAClosingHidesNoOtherTrouble`.

**Cost.** Another kind of trouble at a resolved event has a new ID.

**Tried and failed.** Freezing the kinds outright lost an event of no known kind once the lexicon learnt its word, so such an event follows its entry.

# A carrier forgot a caller's words

A model tester found it with `pleas/bundle_forgets_words_at_carrier`. An address that was written at the carrier did not join the call that a bundle brought two hours later.

**Cause.** The table of unsent messages had been pruned.

**Fix.** A call's earlier words [come from the log](bug-earlier-words-dropped.md).

**Test.** `TestACarriedCallFindsWhatItsSenderWroteAtTheCarrier`. It also passes without the fix, so only the script shows the bug.

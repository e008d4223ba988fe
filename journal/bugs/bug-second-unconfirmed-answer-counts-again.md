# A report counts again after one lost answer and one unconfirmed answer

- **Found by** reading [the fix for unconfirmed revisions](bug-counted-copies-count-again.md), of which it is the remainder.
- **It would show** so: A cloudlet's answer is lost. Its answer at a later cut is ranked, but the link fails before it hears that. Its reports fade, are carried, and count again.
- **Cause:** An exported report has the hash of only one cut.
- **Fix:** None. "Let carried reports lapse if an unconfirmed revision counted them" covers only the first answer. A list of hashes in each copy was not tried.
- **Test:** `carrier.TestAnExportNamesEachAnswerThatMayHaveCountedAReport`, marked `second-unconfirmed-answer-counts-again`.

**Later.** A copy now has the hash of every answer that may have counted it (`carrier.TestACarrierNamesEachAnswerThatMayHaveCountedAReport`). See [carried-replica.md](../carried-replica.md).

# A carried correction without a time undid a later withdrawal

**Found by** a model tester, with `carried_old_correction_beats_withdrawal`. Its cloudlet had heard no hub since it booted.

**Cause.** The copy has no time, so the carrier orders it by its import. Nothing judges the family again once the first cloudlet learns the time.

**Open.** No fix was tried. To put such a copy first would instead let an old withdrawal end a newer correction.

**Test.** `TestACarriedCorrectionWithoutATimeUndoesNoLaterWithdrawal`, marked as a known bug.

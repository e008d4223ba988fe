# A carried correction without a time undid a later withdrawal

**Found by** a model tester, with `carried_old_correction_beats_withdrawal`. Its cloudlet had heard no hub since it booted.

**Cause.** The copy has no time, so the carrier orders it by its import. Nothing judges the family again once the first cloudlet learns the time.

**Fix.** A carrier whose own version has lost to a copy that may be older names that version as the copy's `Rival`, and the family stays open. The first cloudlet's claim brings the true time, and the hub then has both yield if the rival is newer.
To put such a copy first would instead let an old withdrawal end a newer correction.

**Tests.** `strays.TestACarriedCorrectionWithoutATimeUndoesNoLaterWithdrawal` and `TestTheNewerCorrectionWinsThoughACopyLacksItsTime`.

**Cost.** A few bytes in each claim. The copy stands until its first cloudlet has a link.

# A remembered correction withdrew the only copy of its report

- **Found by** a model tester, with `remembered_correction_ends_last_copy`. [An earlier fix](bug-copies-miss-their-correction.md) caused it.
- **It showed** so: Senders added to their reports, and their cloudlet was destroyed. The first versions were imported or resent elsewhere, and the fire was in no ranking.
- **Cause:** A late copy was withdrawn at once, although its correction was gone.
- **Fix:** Only a sender's withdrawal ends a late copy at once. Otherwise the copy's claim seeks the correction, and the copy counts until a cloudlet answers for that.
- **Test:** `strays.TestALateCopyYieldsOnlyToACorrectionThatIsStillThere`.
- **Cost:** One byte in each ending. A late copy counts while its correction's cloudlet is away. That includes a withdrawal that was sent to another cloudlet than its report, since a note does not say what replaced it.

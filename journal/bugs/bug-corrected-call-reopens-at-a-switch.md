# A closed call is open after a switch, at the address that its caller had corrected

- **Found by** a model tester, with no fault. e18de01c has it too.
- **It shows so:** Ana pleads for 6 Ash Street at p0, and corrects that to 66 at p1, or withdraws it there. The call is closed. The next operation has an open call for 6 Ash Street, unless p0 has sent another call since.
- **Cause:** p0's own note of the replacement is never sent, so it lies past the cursor. `keepUnsent` takes it for an unheard correction, and recalls the plea.
- **Open.** It was found too late to test a fix, and none was tried. Passing over such notes, as the alarm's `isMessage` does, should mend it.
- **Test:** `store.TestAClosedPleaThatWasCorrectedElsewhereStaysWithItsOperation`, marked `corrected-call-reopens-at-a-switch`.

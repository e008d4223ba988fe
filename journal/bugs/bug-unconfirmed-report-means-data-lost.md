# A report without a receipt made a restored cloudlet `data-lost`

**Found by.** A model tester of the store.

**How it showed.** The power failed with a report at the mirror and no receipt sent. The cloudlet restored everything to a new disk, and was `data-lost`.

**Cause.** The witness knew only the acknowledged seq, so a mirror beyond it looked like the sign of an old witness.

**Fix.** The witness also keeps the highest seq that the mirror can have. A mirror up to there raises no doubt.

**Test.** `store.TestTheWitnessAccountsForAReportThatWasOnItsWayToTheMirror`.

**Cost.** A mirrored cloudlet syncs its witness once more for each commit, beside the folder's own.

**Tried and failed.** Trusting any mirror that is ahead was rejected: it would hide a witness that was put back from an image.

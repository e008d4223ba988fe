# A hub refused the bundle of a machine that had been replaced

- **Found** while fixing [its dropped decisions](bug-bundle-decisions-dropped-after-new-key.md).
- **Cause:** `crest bundle load` checked the manifest against the present key alone.
- **Fix:** The fleet lists each cloudlet's `replaced_keys`, back to its last revocation, and the command takes those too.
- **Test:** `outage.TestABundleBringsAnOldCallsPhotoFromAMachineThatHasBeenReplaced`.
- **Cost:** None beyond that entry's.

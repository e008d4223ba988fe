# Removing a hub with one damaged file lost all of its sound ones

- **Found by** a model tester, with `members/remove_loses_sound_history`.
- **It showed** so: About 10,000 of 12,012 calls stayed on the removed machine.
- **Cause:** Each hub told one bit, that it had everything. Only a hub with that bit was guarded, so a damaged or restarting hub was not.
- **Fix:** At a removal the leader asks each hub which files it lacks, and compares file by file. A sound file that only the leaving hub has is always waited for. A damaged one, or one that a silent hub may have, goes only with `--force`, since most of a damaged file can still be read.
- **Test:** `consensus.TestARemovalIsRefusedJustIfItMayLoseHistory`. Its first model let one damaged file stand for another, which may lack other parts.
- **Cost:** Removing a hub that hangs takes 2.5 s longer.
- **Not covered:** The check reads no file. Damage at a staying hub counts once a reader or the background check has met it.

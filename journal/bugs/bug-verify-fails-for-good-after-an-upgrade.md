# After an upgrade, `crest verify` could never pass again

- **It showed** so: It named the earlier release's steps as skipped, and exited with 1, just as for a ranking that differs. A nightly check was red for the rest of the operation.
- **What is promised:** Exit 0 only if every ranking was checked. A release can recompute only its own rankings, since the reader's model and the grouping are part of the program.
- **Rejected: exit 0 with a note.** A reviewer's script would take unchecked rankings for checked.
- **Rejected, untried: run the earlier program.** It cannot open converted folders, so it would need exports and steps in its own format, and it has no checkpoint to start from after a second upgrade or a loss.
- **Fix:** `--since-upgrade` asks about this release's rankings alone, and exits with 0 if all are equal. Without it, the message says that nothing differs, and names the flag.
- **Test:** `deploy.verifyUpgraded`, on the fixtures of earlier releases.
- **Then it called a ranking different.** A cloudlet was cut off across an upgrade, and a new revision of an old epoch had one moved report that the recomputation lacked. All scores agreed. Moves are counted from where the last ranking put each report, and this release cannot work out where the earlier one did. That is the likely cause; the one report was not traced.
  So a ranking whose window reaches before the upgrade, and that differs only in its moves, is named and not counted as checked. That cluster then verified its other 69 rankings (`verify.TestMovesAreExcusedOnlyWhileTheWindowReachesBeforeAnUpgrade`).

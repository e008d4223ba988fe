# A restore gave events new IDs, called them late, and missed a loss

- **Found by** model testers of the operator's tools and the clients.
- **It showed** so: Events from after the backup came back under new IDs or as `late`, a rolled-back cloudlet passed as complete, and live CAP messages were not
  replaced. A backup without a checksum loaded with a damaged name.
- **Cause:** The witness kept only counters. Nothing checked the names in such a backup.
- **Fix:** After each ranking a hub writes a trace beside its witness: the published events, the marks and the last rankings. A restore adds the events as faded
  ones, and moves the marks on with a gap, so that the reports are counted again. The next step records what was remembered, for `crest verify`. A copy's
  records must come in the order in which they are written.
- **Tests:** `TestHubs`, "... starts again from a backup", "a restore announces nothing as late ...", "a restore notices a cloudlet that was rolled back";
  `ledger.TestARankingAfterARestoreSupersedesTheLostOnes`, `TestACopyWithoutAChecksumIsRefusedOrReadRightWithAnyBitChanged`.
- **Cost:** One more file write after each ranking, off its path. Rulings, rules, tokens and decisions on calls since the backup are still lost, and so is the
  trace with the witness.

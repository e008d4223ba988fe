# One damaged ranking ended a lone hub's backups

**Found by.** A model, reading the limits of the fix of damaged backups.

**How it showed.** After one flipped bit in an old ranking, no later ruling or call could be backed up. Owing that epoch a revision also ended the hub's rounds.

**Cause.** A copy failed at any value that could not be mended, and the rounds at any error of the ledger.

**Fix.** A lone hub's backup has a tombstone for each damaged part of a past step. `crest backup` says how many, and keeps an earlier file that has fewer. The rounds leave such an epoch's debt in the backlog.

**Test.** `hubs.TestALoneHubWithADamagedRankingGivesABackupOfTheRest`, `rounds.TestADebtInAnUnreadableEpochStopsNoRanking`.

**Cost.** A ledger restored from it cannot serve or verify that step. Damage to a fact, a call's entry or the first rules still gives no backup, since nothing can be replayed without them.

**Tried and failed.** Nothing.

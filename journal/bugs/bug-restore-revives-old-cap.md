# After a restore, the CAP feed went back, or forgot its live messages

**Found by.** A model tester, in two ways.

**How it showed.** Until the next ranking, `alerts.atom` linked to the backup's last message, which a lost one had replaced. And after two restores with no ranking between, the next message did not replace the lost ones.

**Cause.** The index took the ledger's latest ranking, although the witness had told of later ones. The restored hub then wrote a trace without those.

**Fix.** The index is empty while the latest ranking is known to be replaced. The trace keeps the rankings that earlier restores lost.

**Test.** `api.TestTheIndexRevivesNoMessageThatALostOneReplaced`, `ledger.TestTheLostRankingsOutlastRestoresWithNoRankingBetween`.

**Cost.** For up to an epoch the index lists nothing, since the live message itself is lost. The board and `rankings/latest` show the backup's last ranking meanwhile, with its time.

# After a lost log, an event was announced as split from a far stranger

- **Found by** torture 63007, on real processes: `ids`.
- **It showed** so: A fire was announced as split into itself and a gas leak 80 km away, which already had its ID. Both kept their reports and their IDs, so only the announcement was wrong.
- **Cause:** The trail knows a report by its cloudlet, seq and sender. A cloudlet had been rolled back, and gave the same seqs again. Two of them went to the same sender as before, or to none, and told of the leak. The leak had faded while that cloudlet was missing, so it seemed to return with the fire's reports.
- **Fix:** A sampled report is not the trail's if its kind, pin or first name differs under the same vocabulary. If none differs, both belong to one event anyway.
- **Not chosen:** A key that names the log. A step does not know its producers' logs, and stored trails would lose their meaning.
- **Tests:** `learn.TestAReportInThePlaceOfALostOneHasNotMoved`.
- **Left:** The two cannot be told apart if the vocabulary has changed between them.

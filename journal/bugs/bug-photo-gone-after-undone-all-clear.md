# A photo did not come back with its vote

- **Found by** a model tester of the clients.
- **Showed as:** after an all-clear was taken back, its sender counted again, without her photo and text.
- **Cause:** a withdrawal held from its cut on for good, and the ledger dropped an item that was fetched again as a repeat.
- **Fix:** an item that is fetched again is recorded as a confirmation at its cut, and the last word up to a ranking's cut decides. See bug-photo-of-ended-report.md.
- **Test:** `ledger.TestAWithdrawnItemShowsAgainFromTheCutAtWhichItCountsAgain`.
- **Cost:** none of its own.

# An accepted loss was forgotten at a restart

- **Found by** a model tester of the core.
- **It showed** so: The cloudlet came back as `data-lost` again.
- **Cause:** A mark without gaps was deleted, so the next leader saw a damaged log that nobody had accepted.
- **Fix:** The mark stays, as accepted.
- **Tests:** `ledger.TestALossWithoutGapsStaysAcceptedThroughARestart`.
- **Cost:** None.

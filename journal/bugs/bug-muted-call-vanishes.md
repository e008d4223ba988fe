# A muted sender's call vanished if they corrected it

- **Found by** a model tester of the calls.
- **It showed** so: No row ever came.
- **Cause:** The correction was folded over the call, and the hub dropped a word with no row.
- **Fix:** A muted sender's first eight messages travel whole. A fold holds one sort of message, with one contact and address. Each sender's messages keep their order, and a word with no row gets one.
- **Tests:** `alarm.TestAMutedSendersCallOutlastsItsCorrection`.
- **Cost:** A muted device that varies its pin is slowed as a flood, and not folded.

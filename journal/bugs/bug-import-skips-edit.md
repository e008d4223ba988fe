# An edited row was skipped as saved before

- **Found by** a model tester of the connectors.
- **It showed** so: A row changed to "life in danger" gave "0 saved", and no call.
- **Cause:** The row was looked up as the first release read it, which overlooks that column, and matched its own earlier import.
- **Fix:** Imported reports are marked `relayed`, so an earlier release's form never matches them. A row that an earlier release did save is saved again if it has become a call, and otherwise gets a note.
- **Tests:** `importer.TestAnEditInAnyColumnIsSaved`, `importer.TestRowsThatTheSecondReleaseSavedAreSavedAgainOnlyForACall`.
- **Cost:** Up to five look-ups a row before it is sent.

# After the upgrade, corrections missed their calls

Found by a model tester of the calls.

- **How it showed:** A withdrawn call was not marked, and a corrected one kept its wrong address.
- **Cause:** Format 4's corrections never counted a call as replaced, and a call without an ID has another key there.
- **Fix:** They do, and a correction of a report without an ID carries both keys.
- **Test:** `alarm.TestCorrectionsReachTheCallsOfFormat4`.
- **Cost:** Eight bytes for such a correction.

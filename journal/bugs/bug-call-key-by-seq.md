# A call without an id was dropped or doubled

- **Found by** a model tester of the calls.
- **It showed** so: A reused seq hid a second person's call. A merge with the mirror gave four calls five rows.
- **Cause:** Its key held its seq.
- **Fix:** The key holds the report's lasting identity. The hub also compares the contact, and knows format 4's calls by their receipts.
- **Tests:** `alarm.TestACallWithoutAnIDKeepsNoKeyOfAnotherLog`.
- **Cost:** One more lookup a call.

# After a second plea, an address filled no row

Found by a model tester of the calls.

- **How it showed:** Two pleas made two rows, and the address, pin and phone that followed were only in a history.
- **Cause:** A word was plainly about a row only if its device had one.
- **Fix:** What no row can take heads a row without a call (`hub/calls/doubt.go`). Giving it to the newest row was rejected: on a shared tablet that mixes households.
- **Test:** `alarm.TestWhatFindsACallerIsOnARow`, and the seeded model.
- **Cost:** Such a caller has three rows, and the word is in two histories.

# A call whose correction came first stood unmarked

Found by a model tester of the calls.

- **How it showed:** The withdrawn call was open and unmarked, and so was one at a corrected address.
- **Cause:** The correction had nothing to correct when it was read.
- **Fix:** It travels again behind the call, in the same batch (`cloudlet/alarm/overtaken.go`).
- **Test:** `alarm.TestWhatFindsACallerIsOnARow`.
- **Cost:** The log is read back to the correction, which may then be in two histories.

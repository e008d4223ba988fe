# A ruling that the board called unrecorded could still be recorded

- **Found by** reading the code; the journal had admitted it.
- **It showed** so: A hub froze after reading its clock. The board's retry was refused as expired, and the frozen hub's copy was then accepted.
- **Cause:** Each copy was judged by its own hub's time of receipt, and a refusal left no trace.
- **Fix:** The ledger records the key of a ruling that it refuses as expired, and refuses every later copy.
- **Tests:** `ledger.TestARulingThatWasRefusedAsExpiredIsNeverRecorded`.
- **Cost:** One small fact for each such refusal, in ledger format 4.

# A request for a full-size photo never ended

- **Found by** a model tester of the calls.
- **It showed** so: The cloudlet that had sent the file last was retired, while another had it.
- **Cause:** Only the newest item was asked, and nothing failed a request.
- **Fix:** Any linked holder is asked. A request whose holders are all retired or revoked fails, and says so.
- **Tests:** `test.TestAFullSizePhotoComesFromAnyHolderOrFailsWithTheLast`.
- **Cost:** None.

# A restore left a later cloudlet out of complete rankings

- **Found by** a model tester of the operator's tools.
- **It showed** so: A cloudlet that was enrolled, or enrolled again, after the backup was in no list, and what it saved meanwhile never counted.
- **Cause:** The witness and the memo kept only its ID, from which the restore invented a term.
- **Fix:** The witness keeps each member whole, with a version that rises across restores. The cloudlets' memo keeps its terms and version. With the witness,
  the cloudlet is counted again unaided; with the memo alone it is missing until it is enrolled again, and its gaps are then filled.
- **Tests:** `ledger.TestARestoreFromAnyPointKeepsTheFleetAndWhatWasShut`; `TestHubs`, "a cloudlet enrolled after the backup is listed ...".
- **Cost:** Witness and memo formats 2. About 15 more bytes in the memo for each enrolment.

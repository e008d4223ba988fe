# A row can stay all clear after its sender has written again

- **Found by** a model tester of the calls.
- **It showed** so: An address was taken back and given again, or an all-clear was corrected to a plea with another pin. The row with the address stayed marked, beside an unmarked one.
- **Cause:** A repeated address is not shown again although its word was taken back, and a replaced all-clear still counts. A third way ended with [the fix for corrected calls](bug-corrected-remark-takes-over-call.md), by reading.
- **Fix:** An address that is given again opens its row and takes the mark off, and a row that stands for two such words outlasts the withdrawal of one. A replaced word leaves no row marked. Nor does a word that may be about any of its device's rows.
  A seeded test then showed that taking back a corrected remark marked a row whose call had once been taken back. Only a version of the call now does.
- **Tests:** `alarm.TestOnlyASendersLastWordOnTheirCallMarksItsRow`, seeded; `TestNoRowStaysMarkedOnceItsSenderWritesOn`, `TestAnAddressThatIsGivenAgainIsNoLongerTakenBack`.
- **Cost:** Fewer rows stay marked on a device with several.

# A correction's retry got 409 after a switch

- **Found by** a model tester, with `retry_of_correction_conflicts_after_switch`.
- **It showed** once its target had stayed in the ended operation.
- **Cause:** The retry's target was named as unknown, and compared with the saved name.
- **Fix:** The same seq is then enough.
- **Test:** `store.TestARetryOfACorrectionIsARepeatAfterItsTargetHasStayedBehind`.

# Retries got the wrong status

**Found by.** Model testers of the store and the operator's tools.

**How it showed.** `/v1/reports/saved` gave 409 for saved corrections. Another `photo_location` got 200. A retry across an upgrade got 409.

**Cause.** There were two comparisons, and neither knew what the release that saved the report had kept.

**Fix.** There is one. The state records which reports earlier formats saved, and those are compared by the fields that were kept.

**Test.** `intake.TestARetryAndAQuestionGetTheSameStatus`; `store.TestTheLogsOfReleasesOpenWhole`.

**Cost.** A folder that went from e62e221 through 62bce8a no longer says which reports are the former's, and still gives 409.

**Tried and failed.** Nothing.

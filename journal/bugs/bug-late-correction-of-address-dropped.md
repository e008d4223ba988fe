# A late correction of an address was dropped

A model tester found it with `pleas/late_correction_of_address_dropped`. After four hours, the open row kept the wrong house number.

**Cause.** The cloudlet had stopped following the caller.

**Fix.** Callers [come from the whole log](bug-restart-marks-trapped-family-safe.md).

**Test.** `TestConversationsEndAlikeByLinkRestartCutAndCarrier`.

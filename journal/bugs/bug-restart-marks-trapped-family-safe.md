# A restart marked a trapped woman safe

A model tester found it with `pleas/restart_marks_trapped_family_safe`. Four hours after her plea, "The fire is out" cleared her row.

**Cause.** A starting cloudlet recalled three hours of callers.

**Fix.** `alarm/history.go` chains each sender's messages through the whole log, and reads them when that sender writes again. A word that comes over three hours after a call travels as `Late`. The hub leaves it out only if all of the sender's rows were closed. An all-clear also [names what it ends](bug-all-clear-by-name-marks-trapped-family.md). At other cloudlets the three hours still hold.

**Test.** `TestConversationsEndAlikeByLinkRestartCutAndCarrier`.

**Cost.** One pass over the log for each process, before its first call. By the types' sizes, 4 bytes of memory for each report and about 50 for each device. Callers are no longer forgotten, and all their later reports travel.

# Staff never heard some decisions

A model tester found it, with the script `pleas/staff_never_hear_decisions`. `pleas/staff_miss_reopening`, `record/staff_stop_hearing_decisions` and `record/staff_miss_decision_after_restore` show the same fault. The staff's page kept old states for good.

**Cause.** A cloudlet sent a count of decisions for the first messages of its list. The hubs answered with the newest that fitted, which were often the same again.

**Fix.** The hubs number the decisions on each cloudlet's messages. The cloudlet says which runs of numbers it has, and gets the newest that it lacks. A restore starts a new numbering, and the cloudlet sends home all that it knows.

**Test.** `calls.TestEachHolderHearsEveryDecisionAndThatItsCallWasSeen`. `outbox.TestDecisionsGoHomeWithinTheirShareAndAgainAfterARestore`.

**Cost.** One key in the index for each decided message. A question takes about 30 bytes, in place of 9 for each message.

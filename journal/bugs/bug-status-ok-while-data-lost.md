# `crest status` said ok for a `data-lost` cloudlet whose reports waited

**Found by.** A model tester of the operator's tools.

**How it showed.** Nine reports waited for seven epochs, and both the cloudlet's status and `crest status --dir` exited with 0.

**Cause.** The cloudlet looked only at the next seq, which was a lost report's. Across machines only silence was a fault.

**Fix.** It looks at the next report that it has, and a `data-lost` cloudlet is a fault across machines.

**Test.** `checkup.TestWhatEachAnswerMeans` has the hub's part. The cloudlet's was checked only by the tester's script.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.

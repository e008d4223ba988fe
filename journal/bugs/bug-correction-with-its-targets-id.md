# A correction with its target's id replaced nothing

**Found by** a model tester, with `correction_with_its_targets_id`. Another cloudlet answered 201.

**Cause.** That cloudlet took the correction for its own target.

**Fix.** It gets 409, as at the report's own cloudlet.

**Test.** `TestACorrectionWithItsTargetsIDIsRefusedAtAnyCloudlet`.

**Cost.** None.

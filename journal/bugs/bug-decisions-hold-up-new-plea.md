# Decisions held up a plea

A model tester found it, with the script `pleas/decisions_hold_up_new_plea`. 36 decisions came home after a cut, and a plea waited an epoch.

**Cause.** They went unpaced, as plain JSON.

**Fix.** They are deflated, and take at most a sixth of the budget.

**Test.** `outbox.TestDecisionsGoHomeWithinTheirShareAndAgainAfterARestore`.

**Cost.** A long backlog of decisions comes home over several epochs.

# Past about ninety revocations, small links got no memo

**Found by.** A model tester of the operator's tools.

**How it showed.** With every budget at 12,000 bytes and 96 revoked tokens, a restore without the witness let the last one in again.

**Cause.** A memo of over a quarter of the budget was not sent, and nothing said so.

**Fix.** It goes in pieces of a quarter of the budget, at the same mean rate. A cloudlet replaces its memo only when the last piece has come.

**Test.** `hubs.TestAMemoOfAnyLengthCrossesTheLeastBudget`.

**Cost.** On such a link a revocation takes five epochs for each 90 before it to reach the cloudlet, and up to twice that. A broken link starts the
memo again.

**Tried and failed.** Nothing.

# Restarts of all hubs used up the budgets of quiet links

**Found by.** A model tester of the operator's tools.

**How it showed.** Three hubs were stopped and started five times, epochs apart. From the fourth start on they answered no cloudlet for a window, and a call waited as long. 62bce8a did the same.
A restart of all hubs also brought back the standby of a loss that was long over.

**Cause.** Each start records the lease that it forfeits. A quiet link never needed a new lease, so that record stood, and after a restart of all hubs its age is unknown. So the old forfeits counted again beside the new one.
A rebooted cloudlet or lone hub did the same, and so did the record of [a loss](bug-lost-witness-silences-links.md).

**Fix.** Eight times a window, a book writes an account again if half a lease or more of what its record holds has expired.

**Test.** `budget.TestWhatHasExpiredDoesNotCountAgainAfterACrash`.

**Cost.** One more write after a burst has left the window, or a few if it was long. A link with steady traffic has none.

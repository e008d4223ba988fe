# A withdrawal left the first copy of a resent report

**Found by** a model tester, with `withdrawal_leaves_resent_report`.

**Steps.** Use three cloudlets and a long window.

1. Have ten phones each send a report to p0, and again with the same `id` to p1.
2. Withdraw each at p1.

**How it showed.** Six epochs later, a complete ranking still had all ten. A withdrawal at p2 ends both copies. [The design](corrections-across-cloudlets.md) admits this limit.

**Cause,** from reading the code. `leadsAway` makes no claim for a correction whose target is in the same log.

**Open.** It has no fix or Go test yet.

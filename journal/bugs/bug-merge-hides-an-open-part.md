# A merge gave an open part the status of the whole that it was once split from

**Found by.** A model reviewer of "Rebuild an incident's history as a set of steps that only grows". No release had it.

**How it showed.** A part was split from an on-scene incident, and nobody took it on. After any later merge the whole was on-scene, although a merged incident must have the less advanced status. The property test's model had been changed to agree.

**Cause.** The rule for the undo of a split was applied to every merge.

**Fix.** Only an undo keeps the whole's status.

**Tests.** `incident.TestOnlyTheUndoOfASplitKeepsTheMoreAdvancedStatus`. `incident.TestIncidentsFollowWhatHappensToTheirEvents` has its earlier model back, and again undoes a closing at every draw that is no return.

**Cost.** An assigned incident turns open if the evidence splits it and merges it again. It keeps its owner.

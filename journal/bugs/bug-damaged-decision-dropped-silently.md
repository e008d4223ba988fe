# A damaged decision vanished

A model tester found it, with the script `pleas/damaged_decision_dropped_silently`. One flipped bit lost an assignment, and nothing said so.

**Cause.** The outbox had no checksums, and took a bad line for a torn one.

**Fix.** Records are numbered, have checksums, and go to two files. A record that both lack gives `decision-lost`.

**Test.** `outbox.TestDamageLosesNoDecisionOrShows`.

**Cost.** A second write and sync for each decision at a cut-off node.

# A minority's version closed an unseen plea

A model tester found it, with the script `pleas/minority_seen_closes_unseen_plea`. Version 2 meant an acknowledgement at one hub, and a new plea at the others. `pleas/minority_call_vanishes` is related.

**Cause.** Versions count messages and decisions, and the two sides counted different ones.

**Fix.** A hub sends home the calls that it took alone, beside its decisions, and takes no decision until the ledger has both. Each is news to its row, so the version there is higher whenever anything was unseen.

**Test.** `calls.TestAConflictAcrossACutLeavesTheCallInSightAndMarked`, `hub.TestAHubPassesOnItsOwnCallsBeforeItTakesADecision`.

**Cost.** A write for each batch of calls in a minority, and perhaps a 503 just after it. Another hub that is asked before then cannot tell.

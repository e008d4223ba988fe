# Rankings kept the old log's sums after a merge

**Found by.** A model tester of the store.

**How it showed.** A merge near a cut gave complete rankings with 1,100 and 1,400 reporters for 1,300 and 1,200.

**Cause.** The responder outlived the log, and a resumed push added to its sums.

**Fix.** `Responder.ForgetLog` keeps only rules and schemes, and each new uplink calls it. A merge also pauses the log before it asks whether a hub has counted it.

**Test.** `cloudlet.TestNoSumsOutliveTheLogThatTheyAreOf`.

**Cost.** One recount after a rewrite of the log.

**Tried and failed.** Nothing.

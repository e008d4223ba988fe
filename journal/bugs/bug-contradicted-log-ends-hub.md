# A snapshot that contradicted its log ended a hub

**Found by.** A model, reading the admitted limits.

**How it showed.** The hub dropped the log and exited, so without a supervisor it stayed down.

**Cause.** Raft remembers the end of a log that is gone, and only a new Raft forgets it.

**Fix.** The hub closes everything and starts again within its process.

**Test.** `hub.TestAHubStartsItselfAgainAfterItsLogWasContradicted`, with `consensus.TestALogThatContradictsASnapshotIsDropped`. `hubs.TestWhatAHubFromAnImageForgotIsAnnouncedWhenItsLeaderReturns` restarts a real hub in the same way.

**Cost.** Its readers' connections end, as in any restart.

**Tried and failed.** Nothing.

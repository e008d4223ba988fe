# A hub that lost its witness became a second cluster

- **Found by** a model tester, with `members/founder_runs_alone_again`, after a model's review.
- **It showed** so: One hub grew to three. The first lost its witness, and started with its first settings file. It ran alone, published other rankings under the same revisions, and confirmed a closing that the majority never got.
- **Cause:** The only copy of the roster lay with the witness. Whether a hub was alone followed from the roster and the witness, and nobody looked for a Raft log in its folder.
- **Fix:** `takeStanding` decides for a start, a restore and a recovery alike.
  - The roster lies in the state folder too. The newest of the two copies and the settings wins, and each start writes a lost copy again.
  - A folder of an earlier release has no copy, so its log and snapshot are read.
  - A hub with a log, or with a witness that has made promises, never runs alone.
  - With both lost, only cloudlets can tell. Each says which roster it knows. A hub that leads alone turns away a cloudlet that knows a later one, and so stays unconfirmed and serves nothing. A later restore outranks the cloudlet's roster.
- **Rejected:** Reading the log alone, since its last roster may be uncommitted, and a restore or a recovery leaves none there. Stopping the hub on a cloudlet's word, since one stolen cloudlet could then stop the fleet.
- **A mistake on the way:** The first version forgot that the folder's copy was damaged once it had looked for a log, and could run alone. The property test found that.
- **Tests:** `hub.TestAHubGoesByTheNewestRosterThatIsLeft`; on real processes, `hubs.TestAFounderWithItsFirstSettingsNeverRunsAloneAgain`.
- **Cost:** One more synced file for each change of hubs. Once the hubs have changed, each new link carries about 25 bytes more.
- **Not covered:** A founder that is put back from a block image with its witness still answers readers, though it gets no cloudlet. A cloudlet that has been away since before the change still vouches for an old copy of the founder.

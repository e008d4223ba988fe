# The fleet switched to a release that was cancelled

- **Found by** a model tester, with `upkeep/cancelled_upgrade_goes_on`.
- **It showed** so: `--cancel` printed "is cancelled", the hub that it had asked died, and the other two switched.
- **Cause:** One hub confirmed alone. The leader also decided from a copy of its plan, so it could overwrite a cancellation.
- **Fix:** A cancellation is confirmed only once the leader and a majority have it on disk. A leader asks a majority just before it switches, and decides under the plan's lock.
- **Test:** `rollout.TestNoLeaderSwitchesToAReleaseWhoseCancellationWasConfirmed`, a property test with changing leaders and cuts.
- **Cost:** One round trip between hubs.

**Later.** A leader that decided to switch, and died before it told anyone, still overrode a confirmed cancellation when it returned. The property test always let it tell.
Now a switch needs a majority that has pledged itself on disk. A cancellation is confirmed by a majority that had not pledged, or by every hub, and needs no leader.
If a pledged hub is down, `--cancel` says that the fleet may still switch. The test now lets leaders die silent.

# The fleet switched to a release that was cancelled

- **Found by** a model tester, with `upkeep/cancelled_upgrade_goes_on`.
- **It showed** so: `--cancel` printed "is cancelled", the hub that it had asked died, and the other two switched.
- **Cause:** One hub confirmed alone. The leader also decided from a copy of its plan, so it could overwrite a cancellation.
- **Fix:** A cancellation is confirmed only once the leader and a majority have it on disk. A leader asks a majority just before it switches, and decides under the plan's lock.
- **Test:** `rollout.TestNoLeaderSwitchesToAReleaseWhoseCancellationWasConfirmed`, a property test with changing leaders and cuts.
- **Cost:** One round trip between hubs. Without a leader, `--cancel` fails and must be repeated. A leader that decides to switch and dies before it tells anyone can still override a later cancellation when it returns.

# After an upgrade, closed cries outlasted a purge, or came back open

- **Found by** a model tester, with `purge_after_upgrade_keeps_closed_calls` and `closed_call_returns_from_old_cloudlet`.
- **Cause:** After an upgrade a cloudlet looks back for pleas that the earlier release may have missed, and takes each cry and possible plea for one.

| It showed so | Why | Fix |
|---|---|---|
| They stayed in the log after a purge, and were open after a restore across the switch | The switch kept them all. Only the hubs knew which were closed | The handover names the closed ones |
| A cloudlet that had missed a switch and the upgrade sent them into the next operation | The hubs asked its old release to look back too | Only this release is asked |

- **Rejected on paper:** Not looking back after 21001be6. This release reads pleas that it did not.
- **Wrong at first:** The handover named every closed message. A model tester showed with `closed_calls_fill_the_order` that 4,000 of them held a ticked plea for 52 s on a budget of 12,000 bytes. It now names at most 100, without the ticked ones. The hubs cannot tell a cry by its signs, which was tried. Any other cries still outlast the purge.
- **Tests:** `store.TestAPleaThatAnEarlierReleaseMayHaveMissedStaysBehindIfItWasClosed` and `calls.TestAnUpgradedCloudletIsToldOfOnlyAFewClosedCries`. Only the tester's script shows the second row, since it needs the old release.

# A hub that is restored during an outage stops the others

- **Found by** a model tester, with `t-fix3/hub_restored_in_outage_stops_all`. 2a105fa shows it too.
- **It showed** so: All three hubs were down, and one was restored alone on a new machine, against the manual. The other two elected a leader. Once the third started, no ranking or call got through for the minute of the run.
- **Cause:** [The earlier fix](bug-one-restored-hub-stops-all.md) refuses such a restore only while another hub leads. The restored hub has the Unix time as its term, so each leader stands down. Its gate answers elections with an error, so nobody learns that term.
- **Fix:** None yet, and none tried. The gate could refuse a vote with a reply that holds its term.
- **Test:** `consensus.TestAHubThatDeposesLeadersTellsThemItsTerm`, marked `hub-restored-in-outage-stops-all`. It checks the gate alone.

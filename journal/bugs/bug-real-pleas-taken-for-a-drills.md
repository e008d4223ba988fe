# Real pleas were taken for a drill's, and purged

- **Found by** model testers, on real processes.

| It showed so | Cause | Fix | Test |
|---|---|---|---|
| After `accept-clock`, an away cloudlet gave the storm's first ten minutes to the drill | Its handover allowed only for drift | A step that it may have missed is in doubt too | `operations.TestOnlyACloudletThatHasMissedAStepOfTheClockIsInDoubtByIt` |
| A cloudlet that had never linked lost its pleas to a later drill | Both ends took it to be in the first operation, a drill | The cloudlet goes by what its form said. The hubs take one that they have never heard for unwarned | `store.TestWhatASwitchKeepsOfACountedLog`, `ledger.TestACloudletThatHasNeverLinkedHasWarnedNobodyOfALaterDrill` |
| `drill` in a real hub's settings dropped the open calls | The mark reaches back to the cluster's start | It is ignored, with an error in the log, once a release with operations has taken calls | `ledger.TestTheSettingMakesNoDrillOfRealCalls` |
| Staff gave an actor's call and a real one to a team, and the hubs dropped the decision | It was judged by its first row | Only that row's message is left out | `homeward.TestWhatIsLeftOfASitesDecisionAfterASwitch` |
| A new disk said "exercise" in the storm | It has only the rules of its enrolment | A file beside the witness says that the first operation has ended | `cloudlet.TestANewDiskSaysNothingOfADrillThatIsOver` |

- **Rejected:** Stopping a hub that has the setting. That would take a real storm's rankings away for a stray line.
- **Cost:** After a step of the clock, more of a drill's last reports count as real. A decision that was made within the drill, on an actor's row and a real one together, is still dropped.

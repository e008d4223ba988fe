# A drill's calls came back, and purged reports stayed

- **Found by** model testers, on real processes.

| It showed so | Cause | Fix | Test |
|---|---|---|---|
| Twilio's log brought a drill's last texts back as real calls | The search for a text saw only the running operation | It sees all. A purged drill had every text of its time | `sms.TestTwiliosLogBringsNoTextOfADrillBack` |
| After a restore, or on an older disk, a cloudlet gave its whole log to the running operation | Its handover was zero | A restore makes one from the backup. An older disk keeps what the hashes prove | `store.TestWhatASwitchKeepsOfACountedLog` |
| One report that waited for a revision made all later ones rank again | The floor was the oldest gap | A share also lists the counted stretches beyond its floor | The same |
| Over 20,000 carried calls undid a purge | The floor was put back | The bound is 400,000 | `store.TestManyCarriedCallsLeaveTheRestBehind` |
| A fresh bundle from an away cloudlet brought a purged operation back | A carrier left out only a drill's | An export marks the calls that a commander has acted on. Those stay behind, and so does what was counted and is no plea | `carrier.TestABundleBringsOfAPurgedOperationOnlyWhatTheHubsMayLack` |
| A site's closing quoted a purged call | Only drills were left out | The closing comes without its quote | `homeward.TestWhatIsLeftOfASitesDecisionAfterASwitch` |
| An actor's repeated plea at an old release was real | A message with a count was always kept | It is the newest of them, so its time decides | `homeward.TestWhatTheHubsTakeOfADrillFromAnEarlierRelease` |
| An actor's address stayed in a provisional title | Events were kept by their epoch | A node that leaves a drill keeps none | `homeward.TestANodeThatLeavesADrillLateKeepsNoneOfItsOwnEvents` |

- **Cost:** A cloudlet writes a byte or two for each carried call with every commit. The provisional IDs that an away site gave after a drill lead nowhere.
- **Not fixed:** Such a bundle still brings a closed call back if its cloudlet never heard that anyone had acted on it, or if the operation is not purged yet.

`crest-bench whole --operations --seed 760101`, one of 24 new seeds, then showed one more. A hub was cut off, and its desk took a call. The other hubs got that call too, and closed it. After the switch the first hub came back with its copy, and the call was open again: the list of closed calls has only those that their cloudlets have yet to send. A copy that its cloudlet had sent before a switch is now left out. The test is `operation.TestWhichCallsAnEndedOperationHadGot`. The seed fails without the fix, and passes with it.

# A real victim's plea ended with the drill, at a new cloudlet or in a bundle

- **Found by** a model tester, with `real_plea_at_away_cloudlet_is_lost`.

| It showed so | Cause | Fix | Test |
|---|---|---|---|
| She pleaded at a cut-off cloudlet that no ranking had counted, and said "This is not a drill" at another. Only those words had a row | With no mark, the log passed for another than the hubs knew. The handover was then cut down, and lost its real callers | Those hold for any log | `store.TestARealCallersPleaOutlastsADrillAtACloudletThatWasNeverCounted` |
| A bundle brought those words after the switch, and left out her plea | Each line was judged alone | The carrier saves the drill's lines of anyone who says so in the same request. They stay hidden until the hubs order the fetch | `carrier.TestABundleBringsThePleaOfOneWhoSaysThatItIsNoDrill` |

- **Left:** A large bundle goes in several requests, and may have the two in different ones. Her plea then comes only with its own cloudlet.

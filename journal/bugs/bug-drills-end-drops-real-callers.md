# The end of a drill dropped people who had said that it was real

- **Found by** a model tester, on real processes, within an hour of the fix that let them say so.

The cause was one: the hubs judge a sender, and everything around a switch judged one message by the operation of that moment.

| It showed so | Fix | Test |
|---|---|---|
| "Gas leak at 15 Fir Street, this is not a drill" waited at an away cloudlet. It was sent under the storm's rules, and made no call | The words go by when they were saved: in a drill, or up to three hours after it | `cloudlet.TestSayingThatItIsNoDrillMakesACallThatIsSentAfterTheDrill` |
| A victim was told "reply REAL", and did so just after the switch. She had no row | The same rule. The reply takes along her texts from the drill | `sms.TestAReplyOfRealJustAfterADrillBringsItsTextsAlong` |
| A caller who was shown as real lost the plea that she wrote at an away cloudlet | The cloudlet judges senders, by its own log and by the hubs' list of those whose calls go on | Two cases of `store.TestWhatASwitchKeepsOfACountedLog` |
| Her "not a drill" call was closed. A second drill took her other call for an actor's | Into a drill, the message that proves her real goes along | `calls.TestARealCallerStaysRealThroughAnyNumberOfDrills` |

- **Rejected:** Taking all that a drill has from before its start for real. One real call in a staged crowd would then make every actor of that crowd real.
- **Cost:** For three hours after a drill, "this is not a drill" or a line that begins with "real" makes a call. The fact that begins an operation holds a 48-bit hash of each real caller of the drill, which a purge leaves. A cloudlet with unread reports reads the drill's log once more as it follows. That was not timed.
- **Fixed later:** [The plea is at one cloudlet, and "this is not a drill" waits at another](bug-late-word-misses-a-drills-call.md).

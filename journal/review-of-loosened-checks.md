# Review of the checks that were loosened

Between 2664c3bb and 21001be6, nineteen checks or promises were loosened, and none had an independent review. A model that wrote none of them read each commit and the code behind it.
It asked one thing: can a wrong answer or a lost plea hide behind the excuse? Lateness that is named as such is neither.

## Taken back

Each has a unit test that plants the wrong answer.

| Commit | What could hide | Now | Does crest pass? |
|---|---|---|---|
| cf9b77a7, 671ce375 | Any number of a flood's messages could vanish, if one later repeat had a row. So could a correction, a second tick, or a pin in the other half of a scene | The `more` of the later repeats must cover every message that has no row. Those three are no repeats | Yes. At 200 reports a second, with kills and cuts, 6 messages had no row, and the counts came to 6. Pins within 20 m of one scene are still not compared |
| c8b91d7c, 6caa0ee7, d577b0e4 | One report from before an upgrade excused any `moved` into its event, with exit status 0 | [Only as many as there are such reports](bugs/bug-verify-excuses-any-moves.md) | The excuse is rare, and no real cluster was tried against the bound |
| 35a009f3, f39b06ea | A caller's word at another cloudlet, if her row had been closed over three hours before and a message had reopened it since | It is owed once that message has had ten minutes without a fault | Yes, in `alarm.TestACallerIsFollowedElsewhereAgainOnceHerOwnWordHasReopenedHerRow`, which fails if the hub ignores the reopening. No simulation of over three hours was run |
| 92a4d53f, f39b06ea | A hub that stops at every start while its disk is full, and so takes no calls | It may stop once, which frees its reserve. It may stop again only if another fault of its own ended within an epoch and 10 s before | Yes, in ten seeds of full disks, eight of them with surges and other faults. With the reserve taken out of crest, the first seed fails |
| 88abb3f7 | A report that comes back to a new disk, and loses too little of its value | Its value is bounded from above too, by when it was first saved or last counted at a carrier | No fault of the torture brings that about. `custody.TestAReportThatHasCountedNeverGainsValueByComingHome` covers the product. A report that comes back with no `aged` at all still passes the judge |
| ca5de797 | The deleted test was of a function that is gone, but nothing then showed that a hub leads on by itself once the others are removed | `consensus.TestAHubGoesOnLeadingOnceEveryOtherIsRemovedAndTurnedOff`, which fails if a lone voter needs a lease | Yes |

## A wrong answer that stays

6b3275ed deleted four tests of closings. The cases of three are in `rulings.TestOnlyNewPeopleLiftAClosingWhereverTheyCorrectTheirReports`. The fourth came back in a weaker form, which *requires* that
up to twice a closing's reporters, known only by their corrections, bring nothing back. The hub cannot tell them from the earlier reporters, but it could say so, and does not.
`rulings.TestAFewWhoAreKnownOnlyByCorrectionsAreNotPassedOverInSilence` asks for a row or an announcement, and is marked `correctors-leave-event-closed`.

1cadfae3 moved six wrong answers to "cannot tell apart". That changed a list and no check. They are still wrong answers, and most have a safer side than the one that crest takes.

## Left as they are

| Commit | Excuse | Why it stays |
|---|---|---|
| 44208728 | The 5 s yield to a hub that is short of CPU | Only the promise is weaker. The judge still holds a starved leader to 10 s. No late ranking can refute the promise as it is worded |
| 92a4d53f, f39b06ea | After two reboots without a link, reports count an epoch late | It needs both power cuts, a report between them, and no ranking that counts the cloudlet meanwhile. Every ranking is still recomputed for its cuts, and `counted` still owes each report |
| 33eb27d5, 8a7a7ae5 | A ruled split is announced again | The ranking must have that very move, and no scene may take another ID by it. The announcement is needless, but true |
| 33eb27d5 | The operator accepts a clone's loss twice | A forgotten acceptance keeps the cloudlet named as `data-lost`, which is no wrong answer. `rounds.TestACloudletCountsOnlyIfItsLastLossWasAccepted` checks both ways, and `checkClones` forbids counting before the first acceptance |
| f39b06ea | A tick has no deadline on 12,000 bytes, around faults, or with slack | `called` still owes the call, so only lateness hides. **But some does:** with `--seed 2 --hubs 3 --faults hub-full-disk`, a tick on 12,000 bytes was not shown after 5 s, with no fault near. The promise names no such limit |
| e48093a4 | A second carrier's copies count only once they are brought together | Those rankings are partial, and `in_transit` is checked |
| 1f213eca | A provisional ranking follows a later epoch's ruling | Its step names the ruling, and it is recomputed by that. A hub's own ranking may not |
| e2690b3a | A tick is sought a second time | The second search wants the very receipt in the row's history. It is late only by one request, and a hub that is slow by a fault excuses the tick anyway |
| 219a767c, a9a427a7 | A planted bug removes two mechanisms | With only the first removed, `strays.TestTheNewerCorrectionWinsThoughACopyLacksItsTime` and `TestOneVersionCountsAlthoughLogsAreCarriedAbout` fail |
| bf794e7b, 51d71797, f39b06ea | A 404 for a muted sender's photo; a query that ends as its hub is killed; no `last_known` for a ranked event | Each is a refusal or is right, and each needs its very cause |
| f783a5e5, 190623da, 72c89e11 | Old probes take turns; a "no" need not zero a plea's chance; a cut ends sooner | Only a run of over 80 epochs has old probes. The answered row must still be last, and leave the count. The cut now ends while the manual still owes its revision |
| 81998120 | A briefing may leave rows out | `board.TestARegionsBriefingHasTwoPagesAndCountsTheRest` requires that the rows shown and those counted as left out add up |

## Changes to the judge from 21001be6 to d58ba414

| Change | Verdict |
|---|---|
| An attached run excuses the moves of a cloudlet that left three tries in a row unanswered | Stays. Only where faults are unknown, and the ranking itself names the cloudlet in `moved_without` |
| A retried plea may be taken for real until its cloudlet has said "exercise" | Stays. It only lets a drill's plea show as real, and excuses no missing one |
| A ranking on demand knows a closed event's earlier reporters from the whole log | Right. The regular ranking is judged so, and the two must agree |
| A crew's report may not spare a row without news; `aged` has a tighter bound | Stricter |

## Tests that the fixes after d58ba414 changed

Each was read in the diff, and the doubtful ones beside the code that they test. Those that only gained cases, or follow a new signature, are left out.

| Test | Verdict |
|---|---|
| `history.followsOn` | Looser, and right. A missed epoch is compared with its nearest ranking, as `step.Neighbours` does, and only within the window. The promise already spares what a lost ranking showed |
| `consensus.sendSnapshot`, a helper | As strict. It now takes the path that hubs take. Its stalled transfer is truly under way, since the test's write blocks until parts have been accepted |
| `ledger.asFormat6` | Stricter. It also clears the dialect, as those releases had none |
| `outage.startADrillWithoutFar` | As strict. A restore now writes the trace, so it is deleted afterwards. No check changed |
| `push.TestWhatIsNoNews` | Follows from the fix: a household that no push has named is news. The old case stays, for two that one push named |
| `alarm.TestADoubtfulMessageHoursAfterItsSendersCallWasClosedIsShown` | Follows from the fix, and now names every row |
| `alarm.TestNoPossiblePleaIsClosedWithAnotherHouseholds` | As strict. Every real text has its number as the contact |
| Two tests of earlier words in `board/earlier_test.go` | Follow from the fix: a row leaves out only what has been read, so the row is acknowledged first |
| `intake`'s mark `here-beats-a-place-in-words` | Deleted, and the same input is now a plain check in `answer_test.go` |
| `sms.TestEachMessageThatTwilioGaveUpIsSavedOnce` | As strict for texts. It passes over the calls that unanswered questions now make. Each is saved with its text, so a second saving still shows |
| `sms.TestTextsThatMayBeRetriesHaveOneTimeUnlessTheGatewayGivesTheirs` | As strict. Its text changed, and none of its checks |
| `learn.TestAVagueReportCountsOnlyWhereOneEventIsTheTalk` | Follows from the fix. It had required the bug, that many vague reports count for nothing |
| Four scenarios of `learn` with `bare` reports | **At first weaker than the fix needs.** They had required that such reports count for nothing, and then allowed either outcome, in any number of rows. Since "Require that bare reports of one kind count for one event" they are strict |
| `learn.TestTakingCountedReportsIsASplit`, `TestASplitMustShowInTwoReviewsRunning` | Follow from the fix: a split to a namesake 3 km away is a move, and hands down no owner. Still exact equality |
| `board.assign`, a helper | Follows from the fix: it scrolls through the households, as a commander now must |
| `board.TestADistrictThatFallsSilentBetweenTwoRankingsIsSilentOnEveryPage`, a new test | A little looser than when it was written: the briefing may give any number of minutes, since that grows with the machine's delay |
| `store.soon`, a new helper; `scenetest.Readings`; `incident.checkBook` | As strict. The first goes by the log's own clock. The others draw more kinds of case |
| `calls.checkSeen`, `desk`'s test of a minority, the access point's test, and the simulator's check for contained panics | Stricter |

## A second review

Another model, which wrote none of these, read the first reviewer's own changes, and the checks that changed after 6da3daba.

| Change | Verdict |
|---|---|
| "Take back the judge's excuses that could hide a wrong answer" | Stricter. Each excuse only gains conditions. A missing repeat counts itself, so it still needs a later one in a row |
| "Let verify excuse only as many moves as an upgrade left unsure" | Stricter in every count. While any event is unsure, it no longer compares the order of the other events' moves. It still prints that it skipped the step's moves |
| "Have the torture's clients read what a restore will lose" | As strict. The judge is unchanged, and learns only what the hubs had published. The hubs stop up to 1 s later. A revision that comes during that last read can still raise a false alarm |
| `sms.TestATextAnswersTheLastThingThatItsPhoneWasSent` | Follows from the fix. It had required that a yes make no call. A no is checked as before |
| Two tests of "Here" in `intake/answer_test.go` | Follow from the fix, which saves the tick. They now forbid a pin, which is what would send a crew to the station |
| `importer.TestARowWithoutRoomForItsPhotoHoldsUpNoOther` | The same checks |
| `outage.TestARetiredCloudletStillSendsTheCallsAndPossiblePleasThatWaitThere` | It gains a restart of each end, **but has become weaker.** Its backlog drains within the new grace of 15 s and an epoch, so it passes with `calls.HasMoreAt` always false. So does its earlier form, without the restarts, which also passes on the true code |
| "Test when a retired cloudlet may have calls, and list the open bugs" | Closes most of that gap, with unit tests of `HasMoreAt` and `mayHaveCallsAt`. None shows that the hub joins the two, or that unfetched texts alone keep a link |
| "Let the crowd's test wait until its event is learnt whole" | The same checks and limits, after two more rankings. **Its cause is only partly explained:** `ranked` already waited for an epoch that began after the 20 reports, and so for a later learning. The cloudlet's excerpt of the catalog may lag, which was not traced. Such a delay sends calls singly, and loses none |
| The planted bug of a crew that closes an unread call | The same bug, in the code's new form |
| Three scenarios of `learn`, at a shelter or a placeholder | Two are as at 21001be6 again. In the third, only the 20 reports of the nearby event's kind may count, and they must |
| `feature.TestATownStillPlacesAPlea` | Stricter. Every old case stays |

The tables of [the promises](../docs/promises.md) meant what they did at 21001be6. The other pages were compared with a list of that release's promises, by reading and by a search for their words. Few were tried against the code.

| Promise | What had happened | Now |
|---|---|---|
| A district's ranking is exact | Its rare miss of a new event had become a thing that the claim does not cover | It is called a bug again, and is still open |
| A failing step, quiet cloudlets, pages of calls, pushes across a failover, an away node's purge, undoing an undo, phones' probes, certificates | Gone from the shorter manual | Back among the promises, each with its test |
| Weights outlast an upgrade; a dark district in short epochs | Gone | Back on their pages |
| Every grave scene without a team is pushed | A flood's are not, so that they hold up no other | Narrower, and says so |
| A purge leaves only carried calls | It also leaves a closed row that an open one needs, and an address whose call may be away | Narrower, so that no plea loses its words |
| A split that would divide nothing is refused at once | Only if the event has 12 reports | Narrower. The next ranking says what became of it |

## Wrong guesses

- The excuse for a full disk looked unused, since a hub keeps a reserve. A hub stopped at each of ten sudden full disks: it looks at its disk every 5 s, and a write came first. It is the restart that keeps the promise.
- The first bug that was planted for the lone leader went unnoticed. It was in the time that the status shows, and not in the lease.
- The run with the flood raised `called` three times, and that was no flood. A sender's "Fire at X", from up to 33 s before her call, had a row of its own among the possible pleas, and was in no call's row, since that call was a crowd's.
  It was a new bug, of "Sort a possible plea as a household like any other", and "Show a bystander's possible plea in the crowd's row" ended it. The same seed then raised no `called`.
  It did raise two late ticks, with no fault near, at a cloudlet whose budget was 32,000 bytes for 5 s. Those are not traced. The command is
  `crest-bench whole --seed 63003 --epoch 5s --epochs 12 --reports 1000 --cloudlets 3 --hubs 1 --faults kill,cut,hub-kill,flap`.

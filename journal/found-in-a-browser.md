# What testers found in a browser

Model testers used 21001be6 in Chromium. Few of their finds had a script, so nothing showed which had been fixed. Each was then looked up among the tests. Three had neither a test nor a reason: a drill's receipt after the switch, and two wordings of the receipt. Seven more had only a reason or a line in the known issues. All ten are now fixed.

| Find | Test, or reason |
|---|---|
| Grave news at a scene with a team is silent | `board.TestGraveNewsIsAsLoudWithATeamAsWithout`, `TestAReopenedCallIsOnLiveThoughFiveScenesHaveGraverNews` |
| 19 and 19 1/2 share a scene; so do 5/1 and 300/9 | `alarm/addresses_test.go` |
| Acknowledge counts unseen messages as read | `board.TestAcknowledgingShowsEachUnreadMessageFirst` |
| A crew's report clears a conflict; one of two teams is not shown | `calls.TestTwoTeamsThatWereSentAcrossACutShowUntilACommanderHasSeenThem` |
| A scene loses the pin of a closed call | `api.TestASceneKeepsThePositionOfACallThatIsClosed` |
| The Kind filter lacks a kind | `board.TestTheKindFilterOffersAKindThatIsOnNoPage` |
| A crew's note is thrown away; its page changes in silence | `board.TestACrewsPageKeepsItsNoteAndSaysWhatHasChanged` |
| An undone possible plea counts as a call | `board.TestAPossiblePleaIsNoCallOnceItsAcknowledgeIsUndone` |
| A foreign text's first words are its place | `alarm.TestTheWordsOfAnUnknownLanguageAreNoPlace` |
| The wrong scenes are saved and printed; search finds no note | `board.TestScenesAreSavedByTheirTabAndPrintedWhole`, `api.TestASearchFindsACommandersNote` |
| One address through cloudlets 7 km apart makes two cards | Meant: the next town may have that address too. Each card names the other as nearby, and package `scene` gives the 5 km |
| Red text in the dark; "Close all" with large text | `board.TestASceneCanBeReadInTheDarkAndWithLargeText` |
| A scene's note repeats | `board.TestANoteOnAWholeSceneIsShownOnce` |
| An incident is closed unseen | `board.TestNeitherAnUpdateNorARestoreClosesAnIncidentUnseen` |
| A refused update fills another incident | `board.TestARefusedUpdateIsKeptOnlyForItsOwnIncidentAndNotForLong` |
| A dead district reads as calm, also on Status | `board.TestADistrictThatFallsSilentBetweenTwoRankingsIsSilentOnEveryPage` |
| The briefing loses or cuts teams | `board.TestTheBriefingHasEachTeamAfterAMergeOrASplit` |
| A ghost of a drill's event | `board.TestANewOperationLeadsFromAnEventsPageToLive` |
| A cancelled print; a stale "Changes since" | `board.TestAPrintThatWasCancelledKeepsItsChangesForTheNextBriefing`, `TestABriefingSaysWhatHasChanged` |
| "Add a name" is offered and refused | `board.TestADistrictsCommanderIsOfferedNoNameToAdd` |
| No event on a phone's first screen | `board.TestRankOneIsOnAPhonesFirstScreenBelowFiveScenes` |
| A real victim in a drill | The tests of [that bug](bugs/bug-real-victim-in-a-drill.md) |
| A drill's receipt after the switch | `intake.TestADrillsPageMakesNoRealCallUnasked` |
| Here overrides an address; a number is dropped | The tests of [that bug](bugs/bug-here-overrides-a-typed-address.md) |
| Yes after No is refused | `intake.TestAYesMayFollowANoFromTheSameReceipt` |
| A possible plea gets no code; a code needs its dashes | `intake.TestAPossiblePleaGetsACodeForItsAnswer` |
| Red boxes, "greeting" and "your correction" | `intake.TestAPossiblePleaIsCalledNeitherAGreetingNorACorrection` |
| A volunteer gets only the last person's answers | [Meant](bugs/bug-form-refuses-a-yes-after-a-no.md), since the device may be handed on |
| A road to a hospital is building damage | `feature.TestDamageToAWayIsNotToWhereItLeads` |
| "Fire at Ibis Elementary School" is a call | [The model's error](bugs/bug-wrong-titles-and-readings.md), on the safe side. Not fixed |
| Thanks make a call for two trapped people | The model's error, on the safe side. Four of seven new thanks for a rescue did so, such as "Thanks for rescuing the two of us". It needs training, and is not fixed |

Nobody has tried a real phone, a real print dialog, or the alarm's sound through a loudspeaker.

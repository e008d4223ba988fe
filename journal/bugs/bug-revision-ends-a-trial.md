# A revision said that an undone ruling holds again

- **Found by** the torture, on seed 81002.
- **It showed** so: A partial ranking brought a resolved event back, and the ruling was then undone. Minutes later a revision that lacked the new people's cloudlets announced "holds again".
- **Cause:** Any ranking from the return's epoch on could end its trial, by the rulings of its own epoch.
- **Fix:** Only a ranking of the newest epoch does. Nor does a partial revision start a trial again by showing what its epoch had shown, which made the two notes alternate on seed 81004.
- **Test:** `rulings.TestARevisionThatLacksTheNewPeopleEndsNoTrial` and `TestARevisionReopensNoTrialThatHasEnded`.
- **The judge** was wrong on seed 81006. It wanted a resolved event ranked by the vote of a device that had reported it 70 ms before the ruling, because that report had left the window.
  It now leaves such people out until the event is back for good: `history.TestOnlyTheSamePeopleExcuseAClosedEventsAbsence`.
  It also follows each trial, and wants "holds again" just when the newest ranking ends one: `history.TestARulingHoldsAgainJustWhenATrialFails`.
- **What remains is meant:** A partial revision that shows the event, after one of its epoch that lacked it, starts a trial again, since readers then see a closed event. So "holds again" can come twice, but only after a second return.
  In 300 random stories of cuts, missed epochs and partial revisions, the two notes always alternated.
- **Cost:** None.

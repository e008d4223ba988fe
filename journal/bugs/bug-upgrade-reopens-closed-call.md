# An upgrade from 068a042 reopened a closed call

- **Found by** a model tester, with `upkeep/upgrade_reopens_closed_call`.
- **It showed** so: Its sender had written a remark just before the plea, and that travelled after the upgrade.
- **Cause:** An earlier release's reports are to lead up to no call, but the slack for stamps let in those of the last 3 s.
- **Fix:** Their time is put back by that slack too.
- **Test:** `alarm.TestAnEarlierReleasesWordsFollowACallAndNeverLeadUpToOne`.
- **Cost:** Such a report stays where it is if it was saved at another cloudlet within a second after the call.

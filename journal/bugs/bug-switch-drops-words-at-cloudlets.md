# A switch dropped pleas, words and reports at the cloudlets

- **Found by** model testers, on real processes. The first was a listed issue.

| It showed so | Cause | Fix |
|---|---|---|
| A cloudlet that was away across an upgrade and a switch never sent the pleas that its old release had passed over | The next cursor forgot that an earlier release had read the log, and those reports fell below the floor | The handover says so. The cloudlet looks for them before it follows, and sends them afterwards |
| "It is 50 Fir Road", saved in a cut, was in no row once her call was closed. A later plea came without her address | The next operation did not know her | Her closed call goes again with the new word |
| An address at a linked cloudlet never joined a call that waited at a cut-off one | It had been counted, and was hidden | A recent address that stands alone is kept |
| A bundle's reports counted in no ranking of either operation | They lay before the last cut, though copies count only later | The handover names the copies that nobody has counted |
| A site's board forgot the team of a carried call | The switch empties its record of decisions | It asks the hubs once |

- **Tests:** `store.TestWhatASwitchKeepsOfACountedLog`, `cloudlet.TestAPleaThatAnEarlierReleasePassedOverIsSentInTheNextOperation`, `ledger.TestAClosedCallComesAgainOnlyIfItsCloudletHasRecalledIt`, `outage.TestASiteKnowsWhoHasItsCarriedCalls`.
- **Wrong at first:** Any copy with a time to lapse was taken for counted. An unconfirmed one has that too, and the case on real processes still failed. And a site asked for its decisions only if a carried call lay below the floor, so its test failed whenever no ranking had counted the call yet.
- **Cost:** A recalled call opens without its old decisions. What is kept outlasts the ended operation's purge. A cloudlet reads again each report with a digit since the oldest absence in the fleet began, before it follows.

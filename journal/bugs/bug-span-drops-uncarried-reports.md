# A ranking listed a cloudlet, and lacked the reports between its carried ones

This is a wrong ranking, the first on record in a released build.

- **Found by** `TestEveryKindOfFault`, in one run of eleven: `exact` and `asked`. The record was not kept. The only clue was that two reports of one phone were "among ten" that a carrier counted.
- **How it was traced:** The torture carries eight travellers' reports, and nobody else's. So a run of ten has two that nobody carried. Eighteen more tortures did not show it, and the simulator cannot: its travellers all send at one instant, so nothing comes between them. Reading `carriedBy` gave the cause, and a scripted story then showed it on 21001be6 in three runs of four, with five or six wrong revisions each.
- **Cause:** To keep the rules short, one entry spans all of an absent cloudlet's carried runs, and the reports between them. That is right only while no ranking lists that cloudlet. Nothing enforced it. `Returning` held a cloudlet back only while the *next* epoch had the entry, for at most 30 s, and only for some reasons of absence. Once the copies had faded, a cloudlet that came back was revised into the past epochs at once, by their old rules. `crest verify` follows the same rules, and so passed it.
- **Who meets it:** An export with gaps, as any bundle has that leaves out faded reports, and a cloudlet that returns.

| Option | |
|---|---|
| No spans | Simplest. But a bundle keeps old callers' messages and drops the plain reports between, so 100,000 reports can give 3,000 entries, about 75 KB on every link of the fleet. Estimated, not built. |
| Hold the cloudlet out of every epoch while any has a span | A healthy cloudlet would miss the newest ranking for an old epoch's sake. |
| **Mark the entry, and leave the cloudlet out of just those epochs** | Built. |

- **Fix:** The ledger marks an entry that spans. The rounds list its cloudlet as missing from each epoch that has one, with no time limit, and the ledger refuses a ranking that slips through. Once the cloudlet has said what it has, past entries are cut down to the copies that it lacked. Earlier releases' facts make the same editions as before.
- **Tests:** `outage.TestReportsBetweenCarriedOnesCountOnceTheirCloudletIsBack`, `ledger.TestNoRankingListsACloudletWhoseUncarriedReportsCountNowhere`, `rounds.TestACloudletIsMissingFromJustTheEpochsWhoseRulesSpanItsReports`.
- **Cost:** Such a revision waits one round trip and one commit longer.
- **Not proved:** That the torture's one run took this way. Its description fits, and nothing else found does.

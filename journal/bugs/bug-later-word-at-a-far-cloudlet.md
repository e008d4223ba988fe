# In a busy fleet, a later word at a far cloudlet reached no row

- **Found by** a model tester, and admitted in [bug-later-words-dropped.md](bug-later-words-dropped.md).
- **Cause:** Past 40 callers a question, a cloudlet was told only of those at its eight nearest. All of 400 cloudlets' would take 190 KB of each link an epoch.
- **Fix:** The question is turned round. A cloudlet that is not told of everyone names its own writers, the newest first, and the hub says which have called. That grows with one cloudlet's reports, and not with the fleet. The neighbours are gone.
  A word may come before its call, so the hub looks each writer up again after 11 minutes, and only then says that it is done. A call that took over 10 minutes is told to each cloudlet that was done with a later report.
- **Tests:** `calls.TestALaterWordReachesItsCallFromAnyCloudlet`, seeded, with late calls, new links and restarts; `outage.TestAnAddressFromAnotherCloudletArrivesAmongManyCallers`.
- **Cost:** 4 bytes up for a report that is no caller's, within a quarter of the budget, until three hours after the last busy moment. A new link names the last 11 minutes' writers again, and a restarted cloudlet three hours'.
- **Rejected:** Telling everyone of every late call: after an hour without hubs that is 2 MB a link. Keeping writers in the ledger: 5 GB a week.

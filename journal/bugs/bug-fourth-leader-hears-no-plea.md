# A fourth leader in one epoch hears no plea on an idle link

- **Found by** a model tester, with `fourth_leader_hears_no_plea`. It came with "Keep a fourth leader in one epoch within the budget".
- **Steps:** Run three hubs with 5-minute epochs, and an idle cloudlet with `budget_bytes` and no daily cap. Restart the leader three times, cleanly or not, and send a plea.
- **It showed** so: The plea waits 299 s on a budget of 300,000 bytes, and is also held at 30,000 to 100,000. It takes under a second at 400,000, after two restarts, or before that commit.
- **Cause,** from the code: Each change of leader forfeits a lease of a quarter of the budget. Three leases exceed what `claimRoom` lets a crowded link use, so the leader cannot even ask for a claim.
- **Test:** `budget.TestAFourthLeaderCanGreetOnAnIdleLinkWithNoDailyCap`.
- **Fix:** That commit was reverted.

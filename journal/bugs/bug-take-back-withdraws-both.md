# Taking back a report took back the next one too

**Found by** a model tester, with `take_back_withdraws_both`.

**Steps.** Send a report on the form, and open it to correct it. Write a plea, and press "Send as a new report". Go back, and press "Take back my earlier report".

**How it showed.** The plea's row had `all_clear` and no urgency, and its event left the ranking. It came with the fix in bug-broken-resend-outlives-withdrawal.md.

**Cause,** from reading the code. `withdrawBranch` cannot tell a report that broke off from one that was sent as new, since both have one ID.

**Fixed,** as [this entry](bug-broken-resend-outlives-withdrawal.md) tells. `intake.TestTakingBackTheEarlierReportLeavesTheOneThatWasSentAsNew` shows it.

# Calls stopped at three quarters of a daily cap, behind a busy ranking, and while a cloudlet waited for its mirror

- **Found by** model testers of the calls and the clients.
- **It showed** so: Calls got receipts, and no row.
- **Cause:** Dispatches had no share of a cap's last quarter, nor of a budget's last 4,000 bytes. A cloudlet that held reports opened no link.
- **Fix:** Dispatches stop a thirty-second of the cap before the ranking does, and past three quarters only floods and long calls are slowed. They may take an eighth of a budget from whatever the ranking leaves. A cloudlet that holds a call links without a hello, so that rankings still list it as missing.
- **Tests:** `budget.TestCallsGiveWayLastButForTheRankingOnADailyCap`, `TestABusyRankingLeavesRoomForACall`, `alarm.TestLateInADailyCapShortCallsPassLongOnes`, `TestHeldCallsTravelAndComeOnce`.
- **Cost:** Calls can use up a cap sooner, and take 1,500 of 12,000 bytes from a ranking that needs them all. Repeats that were folded while held are counted again.

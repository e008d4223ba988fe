# A caller's number or directions never reached her row after a switch

- **Found by** a model tester, with `words_lost_at_switch`.
- **It showed** if they were ranked before the switch, and her call came after it, or the hubs had yet to name her.
- **Cause:** Of ranked reports, only a lone address was kept.
- **Fix:** The sender of calls also reads the ended operation's recent words: see [the design](../what-a-switch-leaves-behind.md). A lone address is now kept past a purge only while a cloudlet is away.
- **Cost:** A cloudlet names only the last three hours' writers again, so older words join a late call only at its own cloudlet.
- **Test:** `outage.TestWordsThatWereRankedBeforeASwitchJoinTheirCallAfterIt`, `store.TestOnlyARealOperationGetsTheWordsOfTheLast`.

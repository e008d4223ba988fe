# A caller's number or directions never reached her row after a switch

- **Found by** a model tester, with `words_lost_at_switch`.
- **It showed** if they were ranked before the switch, and her call came after it, or the hubs had yet to name her.
- **Cause:** Of ranked reports, only a lone address was kept.
- **Fix:** The sender of calls also reads the ended operation's recent words: see [the design](../what-a-switch-leaves-behind.md). A lone address is now kept past a purge only while a cloudlet is away.
- **Cost:** A cloudlet names only the last three hours' writers again, so older words join a late call only at its own cloudlet.
- **Test:** `outage.TestWordsThatWereRankedBeforeASwitchJoinTheirCallAfterIt`, `store.TestOnlyARealOperationGetsTheWordsOfTheLast`.

## A purge then took the address of a call that waited

- **Found by** a model tester, with `address_is_purged_while_its_call_waits`.
- **It showed** so: Cy gave his address at one cloudlet, and pleaded at another that had just lost its link. After a switch and a purge, his plea came without the address.
- **Cause:** "No cloudlet is away" went by the last ranking, which is up to an epoch old.
- **Fix:** Each cloudlet must also answer at the switch, and none may have calls waiting. Otherwise the addresses are kept, as they are after a restore.
- **Rejected:** Keeping them always, which leaves addresses past every purge. Going by the links' state, which learns of a cut only after a silence.
- **Test:** `outage.TestAPurgeLeavesAnAddressWhoseCallWaitsAtACloudletThatWasJustCutOff`.
- **Cost:** A switch between real operations asks every cloudlet once, and waits up to 3 s for that. One slow cloudlet keeps all recent lone addresses until the next operation is purged. That was not tried in a large fleet.

# A fourth leader in one epoch could exceed a budget

- **Found by** a model's reading of [the fix for stand-ins](bug-stand-in-overspends-after-cut.md) (K44).
- **It showed** so: Four leaders in turn send all that they may into a cut, and a stand-in then sends its part. That is 1,016,250 bytes on a budget of 1,000,000.
- **Cause:** The budget allows for the grace of three leaders, and the shared record did not count graces.
- **Test:** `budget.TestAFourthLeaderInOneEpochKeepsToTheBudget`, with three to nine leaders. It counts what the accounts allow, and sends no packets.
- **Small budgets:** Four from 6,000 to 200,000 bytes were kept, since forfeited leases silenced the fourth leader. With a daily cap, a leader hands its lease back, and 32,950 bytes were allowed of 30,000.
- **Fix:** The record counts the changes of leader in the window. From the third, a leader without a claim stops where the record shows that all three graces may be spent.
- **Cost:** On a link that they had spent so far, a fourth leader in one epoch is silent until some of those bytes are an epoch old. Quiet links and slower changes are spared (`TestOnlyACrowdOfLeadersThatHasSpentTheGracesSilencesTheNext`).
- **What no fix can remove:** A frozen process cannot stop its kernel's resends on TCP. A node that has lost both records cannot tell a spent day from an unspent one.

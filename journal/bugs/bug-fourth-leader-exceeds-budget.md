# A fourth leader in one epoch can exceed a budget

- **Found by** a model's reading of [the fix for stand-ins](bug-stand-in-overspends-after-cut.md).
- **It shows** so: Four leaders in turn send all that they may into a cut, and a stand-in then sends its part. That is 1,016,250 bytes on a budget of 1,000,000.
- **Cause:** The budget allows for the grace of three leaders, and the shared record does not count graces.
- **Test:** `budget.TestAFourthLeaderInOneEpochKeepsToTheBudget`, marked as open. Its control has three leaders. It counts what the accounts allow, and sends no packets.
- **Small budgets:** Four from 6,000 to 200,000 bytes were kept, since forfeited leases silenced the fourth leader. With a daily cap, a leader hands its lease back, and 32,950 bytes were allowed of 30,000.
- **Failed attempt:** "Keep a fourth leader in one epoch within the budget" counted the changes of leader, and stopped a fourth where the record showed all three graces as possibly spent. The budget was kept with up to nine leaders. But the record cannot tell a forfeited lease from a spent one, so [idle links heard no plea for an epoch](bug-fourth-leader-hears-no-plea.md). That is worse, so it was reverted.
- **Fixed since:** see [the design](../link-budget.md#any-number-of-leaders).

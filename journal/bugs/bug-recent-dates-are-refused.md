# Yesterday's file was refused for its dates

- **Found by** a model tester, in [the blind test](../import-blind-test.md).
- **It showed** so: on 9 January, a file whose dates were all `01/08/2027` asked for `--dates`. A storm's file spans a few days, so up to the 12th of a month none of its dates settles the order.
- **Cause:** The guess used only the file. No report is from the future, so the doubt was not real.
- **Fix:** An order is taken if it puts all such dates in the last two weeks, and the other order puts one over two weeks ahead. The first condition guards against a field machine whose clock is far behind, where the true reading would be the one in the future.
- **What remains:** `09/08` on 9 September is still refused, since 9 August is possible. That is a real doubt.
- **Test:** `importer.TestAFileOfRecentReportsIsNotReadAsFromTheFuture`, which fails without the fix.
- **Cost:** A file that needs no flag today can need one in a month. The second import adds nothing either way.

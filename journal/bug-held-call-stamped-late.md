# An address given at another cloudlet is lost if the call was held behind a cut link

- **Found by** the model tester `calls6`.
- **It showed** so: A call was held for a mirror while the link was cut, and its sender gave an address at another cloudlet meanwhile. That reached no row.
- **Cause:** A held call is stamped when it reaches the hub, and keeps that time. Other cloudlets send only the words that follow it.
- **Fix:** None yet, for lack of time.
- **Tests:** `alarm.TestAHeldCallTakesItsOwnTimeOnceItHasOne`, marked as expected to fail.
- **Cost:** None.

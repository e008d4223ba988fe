# An address given at another cloudlet is lost if the call was held behind a cut link

- **Found by** a model tester of the calls.
- **It showed** so: A call was held for a mirror while the link was cut, and its sender gave an address at another cloudlet meanwhile. That reached no row.
- **Cause:** A held call is stamped when it reaches the hub, and keeps that time. Other cloudlets send only the words that follow it.
- **Fix:** A sender's first held message says how long it has waited, and the hub dates it back by that. Each takes the log's time once it has one, and other cloudlets are told of that time.
  While a row's last word has only the time of its arrival, one from the log can take a mark off but not put one on.
- **Tests:** `alarm.TestAHeldCallSaysHowLongItHasWaited`, `TestAHeldCallTakesItsOwnTimeOnceItHasOne`, `TestAHeldAllClearOutlastsNoPleaThatComesOnlyFromTheLog`.
- **Cost:** A few bytes for such a message. The wait leaves out any time that the machine was off.

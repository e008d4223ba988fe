# `--column lapsed=` did nothing, and exited with 0

- **Found by** reading the import.
- **It showed** so: an export was imported, and then again with `--column lapsed=`, as the first run's note suggests. Its old reports were "saved before", and still did not count.
- **Cause:** A saved report never changes, and the receipt for a repeat did not say how it had been saved.
- **Fix:** The cloudlet lists the repeats that do not count there. With the flag, each is a bad line, whose message says to use a cloudlet that lacks it. Refusing every repeat would have needed no new field, but an interrupted import could then never have ended with 0.
- **Test:** `transfer.TestCountingLapsedReportsAgainIsRefusedWhereTheyAreSavedAsLapsed`, which fails without the fix.
- **Cost:** One read of the log for each repeated line. A cloudlet that holds reports back cannot tell, and lists none.

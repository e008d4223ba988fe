# "No need for 911" is read as a plea

- **Found by** a model tester, with `waived_911.py`, on real processes.
- **It shows** so: "I'm ok, no need to call 911" makes a call. After a plea, "We are safe now, no need for 911" does not mark the row. Both are read rightly without the last clause, and at 537fd44b.
- **Cause:** Since "Hear a sender whom 911 has failed, and drop a rule that the reader now has", `asksForHelp` takes any denial in a clause with 911 for a failed attempt to call.
- **Fix:** None.
- **Test:** `alarm.TestAnAllClearThatNeedsNo911MarksItsRow`, which fails without the fix.
- **Fix:** A denial that waives a need is no failed call. It costs nothing.

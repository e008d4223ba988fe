# A day and time that staff add to an imported call is dropped

- **Found by** a model tester, with `dated_note_dropped.py`, on real processes.
- **It shows** so: Import a call whose column "Oxygen runs out" says "unknown". Change the cell to "1/9/2027 16:00" and import again. The import exits with 0, and the row never shows the time. The same holds if the cell was empty. "16:00" alone arrives. 537fd44b delivers the day and time.
- **Cause:** `HasRemarksBeyond` takes a cell that matches `dayAndClock` for a time that a program wrote, whatever it replaces.
- **Fix:** None.
- **Test:** `report.TestADayAndTimeThatReplaceWordsAreANewNote`.

**Fix.** Such a cell is a note if it was empty or had words, unless the row's marks show that it was there. A time that replaces another time is still not sent.

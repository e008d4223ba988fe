# "They rescued us, dad stayed behind" marked a call all clear

- **Found by** a model tester of the fixes.
- **It showed** so: that text, and "we got out, my brother went back in", marked the row of a trapped family.
- **Cause:** A statement about another person cast doubt only with "but", "still" or a word of trouble.
- **Fix:** One that tells of somebody, and nothing good of them, frees nobody.
- **Test:** `feature.TestARescueThatLeftSomebodyBehindEndsNothing`.
- **Cost:** "We got out, my sister drove" ends nothing.

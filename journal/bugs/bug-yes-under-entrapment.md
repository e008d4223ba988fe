# A yes under "Entrapment" or "Boat needed" made no call

- **Found by** a model tester, with `yes_under_entrapment_is_no_call`.
- **It showed** so: the import exited with 0, and no call came.
- **Cause:** The name of an unknown column of yes and no is read as a statement. The reader does not know the first word, and the second is no statement.
- **Fix:** "X needed" is read as "we need X". "Entrapment" joins the forms of "trapped", which is only one more word: another noun that the reader lacks is missed in the same way.
- **Test:** `importer.TestAYesUnderANeedIsReadAsThatNeed`, which fails without the fix.
- **Cost:** A yes under a need that is no emergency, such as water, can make a call, as those words do when typed.

# A stray noun in a correction replaced a call's address

- **Found by** a model tester, with `correction_word_replaces_address`. "The gate code is 4412" made the place "gate code".
- **Cause:** The reader guesses names generously, and a correction's name replaces an address.
- **Fix:** That of [the same noun in a later word](bug-gate-code-becomes-place.md).
- **Test:** `alarm.TestAStrayNounInACorrectionReplacesNoAddress`.
- **Cost:** "it is pelican school", in lower case and unlisted, shows in the row but does not fill its place.

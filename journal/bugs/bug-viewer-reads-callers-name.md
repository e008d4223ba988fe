# A viewer read a dispatch log's names

- **Found by** a model tester, with `viewer_reads_names_in_capitals`.
- **It showed** so: a name in capitals, with the surname first, or with an initial stood in a feed's text.
- **Cause:** A name under `Caller` was kept as a remark, and the redaction knows only names in title case.
- **Fix:** It is left out, as a name under `Name` is. Such a name within a text stays [open](bug-viewers-read-names-in-texts.md).
- **Test:** `importer.TestACallersNameIsLeftOutAsAnyNameIs`, which fails without the fix.
- **Cost:** Commanders no longer read that name either.

# A chat's first plea became the header

- **Found by** a model tester, in [the third blind test](../import-blind-test.md).
- **It showed** so: WhatsApp's text export was read as a table parted by colons. Its first message made no call, and the exit status was 0.
- **Cause:** "We are trapped in the attic" passed for a question about danger, so the line looked like a header.
- **Fix:** The import stops if a column's name begins with a date, as most of its cells do. Refusing any name that reads as a plea would refuse "If you are trapped, say where".
- **Test:** `importer.TestAChatsFirstMessageIsNoHeader`, which fails without the fix.
- **Cost:** Such a chat needs a line that names its columns.

# After an upgrade, a sender's next rows went to another cloudlet

- **Found by** the model tester `import2`.
- **It showed** so: 20 phones in a growing log were 33 reporters.
- **Cause:** New rows went by the hash, although the sender's earlier rows had just been found at the nearest cloudlet.
- **Fix:** A new row follows the last row of its sender's in the file that is found, and is looked for there and at its former cloudlet.
- **Tests:** `importer.TestASendersNewRowsJoinThoseThatAnEarlierReleaseSent`.
- **Cost:** One more look-up for most rows with a reporter. Open: a file that has none of the sender's earlier rows (`TestANewFileJoinsTheSendersThatAnEarlierReleaseSent`). A cloudlet cannot be asked for a reporter, and an open question would tell anyone who has reported.

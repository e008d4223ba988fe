# After an upgrade, a sender's next rows went to another cloudlet

- **Found by** a model tester of imports.
- **It showed** so: 20 phones in a growing log were 33 reporters.
- **Cause:** New rows went by the hash, although the sender's earlier rows had just been found at the nearest cloudlet.
- **Fix:** A new row follows the last row of its sender's in the file that is found, and is looked for there and at its former cloudlet.
- **Tests:** `importer.TestASendersNewRowsJoinThoseThatAnEarlierReleaseSent`.
- **Cost:** One more look-up for most rows with a reporter. That left out a file with none of the sender's earlier rows.
- **Second fix:** Each cloudlet is asked, by an operator only, which of the file's senders it knows, and their rows follow them. The cluster's folder notes who was followed, so that their rows wait while that cloudlet is down; holding up every sender for any dead cloudlet would stop imports in every outage. A sender who is not noted yet can still be split then. Tests: `TestANewFileJoinsTheSendersThatAnEarlierReleaseSent`, `TestASenderIsFoundWhereverTheirNewRowIsPinned`.

# After a cut, a word went to a call that was made after it

- **Found by** a model tester of the clients.
- **It showed** so: Behind a cut link a phone called, wrote "We have been rescued", and then called for a neighbour. The neighbour's row got the rescue.
- **Cause:** A call overtakes its sender's words in the queue, and a word went to the newest row.
- **Fix:** The hub leaves out the rows that began later in the same log. Such an all-clear marks nothing that the later call would have unmarked.
- **Tests:** `alarm.TestAWordThatACallOvertookGoesToTheRowBeforeIt`.
- **Cost:** One more look in the index for each of the sender's rows.

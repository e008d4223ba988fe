# The list of calls hid a held call's later messages

**Found by.** A model tester of the clients.

**How it showed.** While a cloudlet held reports for its mirror, a row showed only its first text, and Close succeeded over "my 3 kids are still trapped".

**Cause.** The board left out each message with the row's `seq`, as the one that heads it. Every held message has `seq` 0.

**Fix.** It leaves out one message at most, and only if the heading has its text, contact and place.

**Test.** `board.TestARowShowsEachMessageThatIsHeldWithoutASeq`.

**Cost.** None.

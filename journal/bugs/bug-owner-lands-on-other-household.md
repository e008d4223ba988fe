# An owner landed on another household

A model tester found it, with the script `pleas/owner_lands_on_other_household`. A late call drew a later word into its row, and the word brought the first row's owner, ticket and note.

**Cause.** A row listed every decision that named any of its messages.

**Fix.** A decision marks as incidental each message that neither began its row nor gave its address. A household's row lists a decision only if that names its first message, or one that is not incidental.

**Failed attempt.** Dropping the moved word's state too reopened rows whose every message had been closed, and failed the test against the plain model.

**Test.** `calls.TestAWordThatMovesTakesNoDecisionToAnotherHousehold`.

**Cost.** About 45 bytes in a decision on several messages.

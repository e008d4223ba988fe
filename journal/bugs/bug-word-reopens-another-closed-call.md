# A word for an open call reopens its sender's closed one

- **Found by** a model tester, with one cut link. e18de01c has it too.
- **It shows so:** Ana's call at p1 is closed, and another of hers at p0 is open. Her gate code waits at p1 across `--carry`. The closed call is then open, with no new word in it.
- **Cause:** p1 sends the closed plea again for the sake of that word, and `keepClosed` passes over a plea from its own cloudlet.
- **Open,** and on the safe side. It was found too late to test a fix, and none was tried.
- **Test:** `calls.TestAWordForAnOpenCallReopensNoClosedOneAfterASwitch`, marked `word-reopens-another-closed-call`.

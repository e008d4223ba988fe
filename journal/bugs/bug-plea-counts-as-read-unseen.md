# A message counted as read although no commander had been shown it

- **Found by** model testers, on real processes and in a browser.
- **It showed** in three ways. A reopening with a stale `seen` got 200 and marked "my father is in the shed" as read, so the crew's `rescued` closed it. A crew's `nobody-found` passed over "We are in the shed", and the scene left its page. A row in a list had only its last four messages, so one click on Acknowledge covered a grave one before them.
- **Cause:** A decision names all of a row's messages, and that is the only record of reading. Three places let a decision with the state `open` skip the check of its version, since opening a row seemed harmless. It was, until crews came to rely on the marks. A list cut the history without asking what was unread.
- **Fix:** A stale `seen` is refused for every state, also for a device's other rows and after a restore. A reply's history goes back to the oldest unread one of a household's last 50 messages. `hub/calls/shown.go` has the two predicates, `wereShown` and `needsCommander`, which scenes, news, histories and crews' reports ask.
  The same mistake was in two more places: an undo, and a program's note or ticket without `seen`, counted as a commander's reading. Neither does now, nor ends a conflict.
- **Tests:** `calls.TestNothingIsSettledThatNoCommanderWasShown`, whose model knows only which texts were in the lists that a commander decided on, and `TestAStaleReopeningOfFormat8KeepsItsVerdict`.
- **Cost:** The calls' format is 9. Of two commanders who reopen one row at once, the second gets 409. A row with many unread messages is longer in a list. A decision that sets a state or an owner without `seen` still covers whatever the row has, as the API says.

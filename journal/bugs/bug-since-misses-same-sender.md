# A copy of the calls misses a link to a sender's later row

- **Found by** a model tester, with random calls and then `since_misses_same_sender`. 2a105fa shows it too.
- **It showed** so: A device called at two cloudlets. The first row's `same_sender` then led to the second, but not in a copy that was kept with `since`. The copy had both rows.
- **Cause:** The second row does not count as a change of the first. It was not traced further.
- **Fix:** A row stores its links, and each change of them is logged. An older row leads to the next seven, so a new row rewrites at most seven others.
- **Test:** `calls.TestACopyThatIsKeptWithSinceHasEveryField`, and `calls_same_sender_test.go` in `api`.

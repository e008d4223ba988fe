# An upgrade reopened or regrouped a call

There were two causes. Both came to light by running 068a042's sorter on the fixtures' journals, and comparing after each entry.

**The list's version drifted.** A decision on all of a sender's rows names the version that its maker saw. The upgrade raised that in today's way, with one guessed correction, and differed at about one entry in 12, mostly upward. After a day of calls, every such decision would have left rows open.
It now keeps the old count beside the new one, and translates. Over the three fixtures' 3,000 entries, the two sorters differ at five, by one or two, all at corrections of words that had been taken back.
Only the old sorter itself could make that exact. What is left matters only if a row's news came within those few changes of the commander's view.

**A word stood for a call in the wrong row.** A correction of a crowd's call that gives an address moves to a row of its own. Taking it back lowered that row's count of standing calls to -1, so the next correction began another row. That was a fault of today's `scene`, and not only of the upgrade.

One difference stays. 068a042 showed a correction also in a row that lacked the word which it corrects. It is now only in its own row, and the test names that one message.

**A failed attempt**, "Try a margin on the list versions of format 5", took each old `seen_all` as two lower, so that a row in doubt stays listed. Two rows of the fixtures then lost a closing that was confirmed, while without the margin all match. It was reverted.

**A second failed attempt,** "Try to count no search for words after a withdrawal's correction". `calls.TestTheUpgradeCountsTheListsVersionAsFormat5Did` now holds the count to 068a042's own, entry by entry, and is the test of `old-sender-decision-drifts`. Two of its five misses correct a withdrawal, so the attempt counted no search there. It mended neither, and made four more. The five have at least three causes, each a place where the old sorter filed a correction in other rows.

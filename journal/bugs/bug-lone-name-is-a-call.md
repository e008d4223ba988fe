# "Ana" alone was a call

- **Found by** a model tester, with `systems/name_ana_is_a_call`. An imported row about a tree became a call, by its column "Reported by".
- **Cause:** The network has met few texts of one word but cries, and guesses at an unknown one by its letters.
- **Fix:** One word that the lexicon has as a name is no call, unless it brings a trouble to mind, as "sugar" does. [An earlier rule](bug-out-and-back-end-troubles.md#a-lone-first-name) was taken back for lack of that exception. Of the lexicon's 413 such words, six were calls, and the two for sugar still are. The other four are possible pleas, so their senders are asked.
- **Left:** "Ibis" is in no list, and looks like "Tulong", which is a cry in Tagalog.
- **Test:** `feature.TestALoneNameIsNoCallAndALoneCryIs`.

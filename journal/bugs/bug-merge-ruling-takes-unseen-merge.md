# A merge and then a mark-false closed the top event

**Found by** a model tester, with `merge_ruling_takes_unseen_merge`. Two small rows were merged and marked false after the learning cut. A rename in place of the merge gave the top event the title "Hoax, ignore".

**Cause.** [The fix for closings](bug-closing-takes-unseen-merge.md) came too late for these: the earlier ruling had already followed the unseen merge to the top event.

**Fix.** A ruling that a closing follows in the same step first takes back what the closing's author had not seen. A closing looks at each event that rulings have joined to its own.

**Wrong guesses.** Taking back before every ruling would announce a split and a merge for a lone rename, since the evidence joins the two again at once. The first version also took the event that had swallowed the named one for its ruled part, and closed it. The property test showed that.

**Test.** `TestAClosingMeansTheEventThatItsAuthorSaw` now begins with a rename or a merge.

# Reports that get their seqs after a move count at the new site

- **Found by** the model tester `disks6`.
- **It showed** so: Reports of "right here" that were held for a mirror when the cloudlet was moved, or that were imported from its stand-in folder afterwards, were ranked at the new site.
- **Cause:** [The log keeps sites by ranges of seqs](bug-moved-before-counted.md), and these reports get theirs after the move.
- **Fix:** None yet, for lack of time. Each such report would need its own site. The way round is to let the mirror answer, or to import, before the move.
- **Tests:** `store.TestAReportThatIsHeldAtAMoveKeepsItsSite`, marked as expected to fail.
- **Cost:** None.

# Reports that got their seqs after a move counted at the new site

- **Found by** a model tester of the disks.
- **It showed** so: Reports of "right here" that were held for a mirror when the cloudlet was moved, or that were imported from its stand-in folder afterwards, were ranked at the new site.
- **Cause:** [The log keeps sites by ranges of seqs](bug-moved-before-counted.md), and these reports get theirs after the move.
- **Fix:** A held report keeps its site, as does one that a merge renumbers, and enters the ranges with it. A cloudlet tells an import where it stands, and its own report from another site is sent like another cloudlet's, with its "here" as a position.
- **Tests:** `store.TestAReportThatIsHeldAtAMoveKeepsItsSite`, `TestEachReportKeepsItsSiteThroughHoldsAndMerges`; `importer.TestAReportThatIsImportedAfterItsCloudletsMoveKeepsItsSite`.
- **Cost:** About 10 bytes for each held report, and `site` in the answer of `/v1/reports/saved`.

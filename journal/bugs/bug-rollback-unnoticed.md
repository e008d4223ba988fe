# A rolled-back folder lost reports under a complete ranking

**Found by.** It was an admitted limit. A model tester of the store showed it on real processes.

**How it showed.** Of 30 reports with receipts, a complete ranking counted 10, with and without a mirror.

**Cause.** All that knew how far the log had come was in its folder, until a hub had counted it.

**Fix.** A witness beside the settings is synced before each receipt. A cloudlet that is behind it restores from its mirror, holding reports meanwhile, or else is `data-lost`. It counts held reports too. Both copies are read through once a day. If the witness is put back too, and no hub or mirror knew of the reports, nothing is left that could tell.

**Test.** `store.TestAFolderThatIsEmptiedOrPutBackIsKnownToBeShort`; `test.TestALossThatOnlyTheWitnessKnowsOfIsReported`.

**Cost.** One more sync: beside the other witness's, or after the mirror's answer. A rolled-back cloudlet whose mirror is down answers 202 and is not ranked.

**Tried and failed.** Keeping the lost seqs unused, without a mirror. The judge of the fault tests took the skipped numbers for reports that nobody had sent, and a new log may reuse seqs, so the judge stayed as it was. Writing a mirrored log's witness with each commit raised false alarms: a kill caught commits that had neither reached the mirror nor got a receipt. `test.TestADiskSwappedUnderLoadIsRestoredUnaided` showed that in about half its runs, and `store.TestTheWitnessOfAMirroredLogKnowsJustWhatWasAcknowledged` holds it.

# With a mirror, the way back from `data-lost` renumbered receipts

**Found by.** A model tester of the operator's tools.

**How it showed.** A cloudlet took reports while its mirror was down, ran on an empty folder, and got its own back. Its receipts were renumbered
behind the stand-in's, so old all-clears cancelled newer reports, and it stayed `data-lost`.

**Cause.** Of two logs that no hub had counted, the mirror's won, although it had only voids where the original had reports.

**Fix.** A log that has the reports which the other gave up wins, unless a hub has counted the other.

**Test.** `mirror.TestAnOriginalThatIsPutBackKeepsItsSeqsAgainstTheVoidsOfAStandIn`.

**Cost.** The stand-in's reports get new seqs if the original is longer than the voids.

**Tried and failed.** Nothing.

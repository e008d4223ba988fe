# A third correction that came early survived its original's withdrawal

- **Found by** a model tester of the core.
- **It showed** so: B corrects A, C corrects B and D corrects C. They arrive as A, B, D, C. X then withdraws A, and D still counts.
- **Cause:** D was saved as correcting nothing, so the family was in two parts. The log looked for an early version only under the id that a correction names, and nothing led from A to C.
- **Fix, in part:** The log's index notes each reporter's last report that came after its own correction. For such a reporter alone, a correction looks back from there for one in its
  target's family, and names the version that overtook that (`store/overtaken.go`). `crest rank` does the same. No saved report or format changes.
- **Tests:** `store.TestOneVersionOfALargeFamilyCountsInAnyOrder`, `central.TestAWithdrawalOfAnOriginalEndsItsVersionsInAnyOrder`.
  `store.TestTheSameReportsCountInWhateverOrderTheyArrive` let any rival correction win. It now wants the very versions that a model by ids alone gives, and the same in every order where there are no rivals.
- **Cost:** One more key and look-up for each correction, and up to 8,192 reads in a commit, if a reporter whose versions came out of turn corrects a report that has several.
- **The first fix** read that many for every correction of such a reporter. A model tester of the fixes held a cloudlet for 16 s with one batch of 500: `store.TestOneCommitReadsLittleToLinkItsCorrections`.
- **The second** shared those reads among a commit's corrections, so one late in a batch missed. A commit now searches once for each reporter: `store.TestACorrectionLateInABatchReachesItsFamily`.
- **Still open:** The search stops after those reads, so it misses a family whose sender had another version out of turn over 8,000 reports later. It knows nothing of versions that an earlier release saved.
  Reading more is what held the cloudlet. `store.TestACorrectionReachesAFamilyFromLongAgo` is marked.
- **Not chosen:** Saving the late version as a correction of its family's first report would need no search, but its true target's call would not be marked as corrected.
- **Outcome:** Fixed with [origins](../origins.md). The log lists each reporter's corrections, so the search and its limit are gone. `store.TestACorrectionReachesAFamilyFromLongAgoInFewReads` has 12,000 reports between.

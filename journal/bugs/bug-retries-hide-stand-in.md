# Retries on a stand-in folder hid its new reports

**Found by.** A model tester.

**How it showed.** The first and last reports that a cloudlet took on an empty mount point were retries. With its disk back, a complete ranking lacked those between.

**Cause.** The witness kept only the first and last key of each folder.

**Fix.** Each report has a place in a roll beside the witness, with its key and a hash of its text. A folder that returns owes every place that was filled since it last ran, and is `data-lost` until it has each. A place that cannot be read stays owed. That also covers an id that was used for other words, and a folder that the witness has never seen.

**Test.** `store.TestRetriesOnAStandInDoNotHideItsNewReports`, `TestTheFirstFolderIsLackingJustWhileAnotherHasMore`.

**Cost.** One more sync a commit and 24 bytes a report, once the witness has seen a second log, and while reports are held. The roll is never shortened. Where an import cannot bring a report in as it was, only `crest accept-loss` ends the state.

**Tried and failed.** A digest of all keys needs no file, but cannot be checked: the import's reports are mixed with those of phones.

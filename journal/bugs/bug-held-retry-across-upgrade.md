# A retry of a report that the first release held got 409

**Found by.** A model tester of the store.

**How it showed.** A report with a `contact` was held, the cloudlet was upgraded, and the same bytes got 409.

**Cause.** Only reports in the log were known to lack the fields that format 2 did not keep.

**Fix.** The state counts the held reports of format 2, and carries that over when they get seqs.

**Test.** `store.TestAReportThatFormat2HeldIsKnownToItsRetry`.

**Cost.** One field in the state. The count is dropped by a merge or a loss, and is not made if the first start rebuilds the file.

**Tried and failed.** Nothing.

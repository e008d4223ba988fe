# One flipped bit in `cluster-id` kept a node down

**Found by.** A model tester of the operator's tools.

**How it showed.** The cloudlet exited at each start, and advised moving its folder away.

**Cause.** Any other text in that file was taken for another cluster's ID.

**Fix.** A file that differs from this cluster's random ID in one byte is written again. One that is no text is named as damaged, with the remedy.

**Test.** `check.TestNoFlippedBitMakesAFolderAnotherClusters`.

**Cost.** Nothing measurable.

**Tried and failed.** A checksum would not help the files that are already out.

# A bad sector held up receipts for a minute

**Found by** a model tester, with `bad_sector_stalls_receipts`. A plea got no answer for 59 s.

**Cause.** The repair waited for read errors to pass on the log's only writer.

**Fix.** It waits them out in a first reading, beside the writer. The copy shares that patience, and so does not wait again.

**Test.** `TestAScannerWaitsForABadSectorOnlyOnce`.

**Cost.** A repair reads the log twice.

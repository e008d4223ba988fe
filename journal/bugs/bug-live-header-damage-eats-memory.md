# Damage to the free list under a running cloudlet used up its memory

**Found by.** A model tester of the store.

**How it showed.** A high bit flipped in the list's header. The next commit never ended, and passed 1.2 GB.

**Cause.** bbolt frees as many pages as that header claims, and it was checked only at the start.

**Fix.** Each commit first checks that the list lies within the file. If not, the file is rebuilt.

**Test.** `boltfile.TestACommitRefusesAFreeListThatRunsPastTheFile`.

**Cost.** Two small reads for each commit. A wrong length that stays within the file is not seen here.

**Tried and failed.** Nothing.

# An archive's check read the kernel's memory

**Found by** a model tester, with `archive_reads_back_from_memory`. A stick garbled its writes, and every original was deleted.

**Cause.** The read-back never reached the disk. Nor did the daily check of the log.

**Fix.** Both drop the file from the kernel's cache first, on Linux.

**Test.** `store.TestAnArchiveIsReadBackFromItsDisk` counts the blocks that the archive reads. The script needs a faulty disk.

**Cost.** None.

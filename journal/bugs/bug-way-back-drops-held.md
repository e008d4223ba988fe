# The way back from a rollback dropped held reports

**Found by.** A model tester of the store.

**How it showed.** A mirrored cloudlet held 20 reports on an old copy of its folder. The export left them out, and the original folder came back as `data-lost` for good.

**Cause.** Export read only the log. The witness took held reports that a folder lacked for lost, though they lay in the other folder.

**Fix.** Export prints held reports and their photos. A folder that has its whole log is `data-lost` only until they are imported: see [the stand-in's log](bug-stand-in-log-forgotten.md).

**Test.** `importer.TestAnExportHasTheHeldReportsAndTheirPhotos`, `store.TestALogIsLackingUntilTheReportsOfItsStandInAreImported`.

**Cost.** Export keeps the held reports in memory.

**Tried and failed.** Nothing.

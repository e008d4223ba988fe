# A second export overwrote the first's photos

**Found by** a model tester, with `second_export_overwrites_photos`. Only the name of that find survives, so the case was worked out from the code.

**Cause.** A photo was named by its seq, which is given out again after a loss.

**Fix.** If the folder has another photo under that name, the name gains part of the photo's digest.

**Test.** `TestAnExportOfANewDiskOverwritesNoEarlierPhoto`.

**Cost.** None.

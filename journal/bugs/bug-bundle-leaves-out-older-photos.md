# A bundle left out older photos

**Found by** a model tester, with `bundle_leaves_out_older_photos`. Only the name of that find survives, so the case was worked out from the code.

**Cause.** A bundle silently had no photos of reports that had left the window.

**Fix.** It has them all. A hub still sends no previews of those over a link.

**Test.** `TestABundleHasThePhotosOfReportsThatLeftTheWindow`.

**Cost.** Larger bundles.

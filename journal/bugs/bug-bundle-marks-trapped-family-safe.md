# A carrier marked a trapped woman safe

A model tester found it with `pleas/bundle_marks_trapped_family_safe`. "The fire is out" cleared her row after a bundle was loaded.

**Cause.** The carrier lacked her first plea, and judged by the second alone.

**Fix.** The carrier [gets every line](bug-bundle-skips-waiting-pleas.md), and an all-clear [names what it ends](bug-all-clear-by-name-marks-trapped-family.md).

**Test.** `TestACarrierThatLacksAPleaDoesNotEndIt`.

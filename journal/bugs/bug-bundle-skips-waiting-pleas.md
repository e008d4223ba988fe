# Loading a bundle skipped waiting pleas

A model tester found it with `pleas/bundle_skips_waiting_pleas`. 191 of 300 pleas reached no row, and the command exited with 0.

**Cause.** The hub left out each line that a ranking had counted and that had left the window. A report counts by its sums, which can travel long before its call.

**Fix.** The hub passes on every line. A lapsed copy is saved as counted elsewhere, so it still counts once. Filtering by content was rejected: an address or a later word looks like any other report.

**Test.** `TestAHubPassesOnABundlesPleaThatHasLeftTheWindow`.

**Cost.** The site's whole log crosses the carrier's link at each load, oldest first. Loading at a cloudlet with `--to` costs no link bytes.

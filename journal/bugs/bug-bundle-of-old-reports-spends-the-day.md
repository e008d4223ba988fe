# A bundle's old reports spent the carrier's daily cap

A model tester found it, with the script `bundle_of_old_reports_spends_the_day`. The one new plea never arrived.

**Cause.** "Pass on every line of a bundle" sent 20,000 lapsed reports first.

**Fix.** A lapsed line is left out if all that its device wrote plainly tells of a trouble that is no danger. Devices with a new plea go first. A first fix also sent every lapsed address, and `bundle_of_old_addresses_spends_the_day` showed the bug again.

**Test.** `outage.TestAHubLeavesOutABundlesLapsedReportsOfNoCaller`.

**Cost.** The command reads each line. Lapsed texts that it does not understand still travel.

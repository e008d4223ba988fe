# A census missed a cloudlet's move and return

**Found by** reading, before any release had it. A call without a position lies at its cloudlet's site, unless that has ever moved: then it is every district's.
The [census](../a-census-of-districts.md) was kept whenever the new rules had the same sites as its own. A hub that nobody asked while a cloudlet went away and came back
saw no difference, so it left the calls that were made elsewhere out of the other districts' counts and pages. The region and the first district still had them.

**Fix.** The census is also taken again when a cloudlet has lost its one site. Test: `calls.TestTheCallsOfACloudletThatMovedAndCameBackAreEveryDistricts`.

# The hub and a cloudlet disagreed on the catalog that it held

**Found by** seed 211 of `sim.TestRoundsEqualStep`, at e1b0bbb7. The changes for speed had given that seed a new course. The bug is older, and is in 21001be6 too, by the code.

**How it showed.** A cloudlet refused an update with "new catalog: malformed message". A print of both ends' slots showed that they had differed for seven questions. The hub took slot 0 for an empty catalog, and the cloudlet had an old part there.
A refusal only closes the link. But the cloudlet could also have counted under the wrong catalog, unnoticed. No run showed that.

**Cause.** A new stand-in does not know what its cloudlet holds, and notes that as no excerpt. If its first excerpt was empty, that equalled none, so nothing was sent. The hub then took the empty one for held. When the cloudlet turned busy again, both ends put "the excerpt" into slot 0.

**Fix.** The hub knows of no excerpt until it has sent one. It costs no bytes.

**A wrong first fix** refused to keep an empty excerpt at the switch. The seed passed, but the next excerpt would still have been a difference from the wrong set.

**Test.** `rounds.TestAnExcerptThatAStandInKnowsIsTheOneItsCloudletHolds`.

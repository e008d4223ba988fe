# An event lived on another town's reports, and took its owner there

**Found by.** A model tester who used crest as an agency would, with four scripts of `agency/`: `ended_flood_lives_on_next_towns_reports`, `ebbing_flood_merges_into_next_town`, `new_fire_drawn_at_old_namesake` and `far_fire_inherits_the_engine`.

**How it showed.** A flood that was over stayed ranked on the next town's reports, or merged into that town's flood with its boat. A church fire was drawn at a namesake 39 km away, or got that one's engine.

**Cause.**

- An unpinned "Oak Street is flooded" went to whichever group went by Oak Street. A small flood's streets are its own names, and a large one's are not, so the ebbing flood got the other town's reports. That stretched its reach from 6 km to 20, which kept it alive.
- One pin was enough to connect two grounds, and `settle` and `announceTransfer` merged without looking at ground.
- A group without pins was never of other ground.
- Every split that learning announced handed down the owner.

**Fix.** `learn/streets.go` and the matcher keep such a report in its cloudlet's town. Placed events merge only where their ground connects (`liesAfar`). A group that is all from other towns' cloudlets does not inherit a placed event's ID (`isOnlyFromAfar`).
Reports that go over 2 km off the ground are announced with the note of a move, which incidents already take to hand nothing down. So no stored announcement changes its meaning.

**Tests.** `events.TestAFloodThatEbbsNeitherJoinsNorLivesOnTheNextTowns` and `TestANamesakeInAnotherTownGetsNeitherThePlaceNorTheOwner`.

Two of `learn`'s tests part a fire from its namesake 3 km away. They now expect the note on that split.

**Cost.** If only evacuees go on writing of an event, and give no town, their reports become a new row with no position.

**What the reports cannot decide.** While the old fire still has witnesses in the window, unpinned reports of its namesake count for it, since evacuees write the same words.
A visitor who names only a street at the ebbed town's cloudlet counts for that town. With a fifth of the next town's people doing so, the 55th random story kept a row of 15 there.

# A resolved event leaves an open incident behind

**Found by** a model tester, with `closed_offshoot_has_open_incident`. The part of an unseen split is closed in the rankings, but is an open, pinned incident.

**Steps.** Use 15 s epochs, and a gazetteer in which Northgate Academy is an alias of Cypress School. Send 35 and 25 unpinned reports of a fire under the two names. Assign and pin the event. Load a gazetteer that has the two 6 km apart. Resolve the event once `/v1/steps` has the Learn of the running epoch. Later rankings are empty, and `/v1/incidents` lists the new part. A resolve before the Learn leaves no incident.

**Cause,** from reading the code. `closedBy` in `incident/replay.go` does not know of the parts that a closing takes from an unseen split.

**Fix.** The offshoot of a split by evidence takes over each closing that was made before the split was announced and holds from a later epoch. An undo or a return reopens it. Each closing now looks at every part of its family.

**Test.** `incident.TestAClosingTakesTheOffshootOfASplitThatItsAuthorHadNotSeen`.

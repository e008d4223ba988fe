# A delayed closing takes the top event

**Found by** a model tester, with `old_last_change_takes_merge`. It is the limit of [the fix for unseen merges](bug-closing-takes-unseen-merge.md), but the hub answers 201 where it could refuse. 2a105fa shows it too.

**Steps.** Use 4 s epochs and a window of 60. Send 100 pinned reports of "Fire at Cypress School", 5 unpinned of "Fire at Northgate Academy", and 9 of a gas leak 9 km away. Rename the leak, and note the `seq` of that announcement. Send 30 of "Fire at Northgate Academy", pinned at the school, and wait until the merge is announced. Wait 75 s, and mark the small row false with that `seq` as `last_change`. The fire of 130 leaves the ranking. After a wait of 10 s it stays.

**Cause,** from reading the code. `step/reshaped.go` has forgotten the merge, and the ledger accepts a `last_change` of any age.

**Fix.** The hub [refuses](bug-closing-takes-just-announced-merge.md) such a closing, however old the merge is. `TestAClosingIsNotTakenToKnowOfAMergeThatItsAuthorMissed` shows it.

# A leader was in no district's rows, and not unresolved

**Found by** a model tester, with `events/named_event_hides_from_its_district` and `events/border_event_hides_from_districts`. 

**Cause.** A district's proof weighed only its own share of a group, which was light in each district and heavy in all.

**Fix.** A group is weighed across borders in each district that could be its home (`step/districts_borders.go`), and learning gives it the home that its event would have.

**Test.** `TestAGroupThatIsLightInEachDistrictIsRankedOrUnresolved`.

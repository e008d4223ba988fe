# Twenty injured people were shown as "Tree down"

- **Found by** a model tester of the events.
- **It showed** so: Three reports of a fallen tree at a school gave their kind and title to 20 reports of injured people there.
- **Cause:** The fix for [a burning shelter](bug-fire-shown-as-water.md) called an incident by any hazard, however slight.
- **Fix:** A blocked road, a tree, debris, sewage or an animal names no event of needs, nor does a kind of lower weight (`outranks` in `learn/hazards.go`).
- **Tests**, in `test/events`: `TestAFewReportsOfANuisanceDoNotNameTheInjured`, `TestAFewReportsOfAHazardDoNotLowerAnEventsWeight`.
- **Cost:** The slight kinds are built-in ones, by name. A kind that an operator adds counts as grave unless it weighs less.
- **Tried:** Nothing else.

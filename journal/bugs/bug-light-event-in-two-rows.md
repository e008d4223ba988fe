# A lightly reported event has two rows

This bug is open.

- **Found by** a model, which scored generated nights and light hours.
- **It shows** so: A blocked road is "at Fairley Bridge" in one row and "at Crowwick", its nickname, in another, until they are merged.
- **Cause:** With few reports, none may yet link the two names, or a name and a pin.
- **Tried and failed:** [Fitted joins](../fitted-joins.md), commit 72d9c51e, showed 0.75 more events once at night. They fused events with different names, and 1daff911 took them back.
- **Test:** `identity.TestALightLoadShowsEachEventInOneRow`, marked as open.

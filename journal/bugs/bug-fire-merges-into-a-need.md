# A fire of 90 reporters was merged into a lack of water

**Found by** scoring `gulf` 88103 against 21001be6, which has no such fault.

**How it showed.** A motel had a fire, and a need of water with fifteen times the reports. The fire's ID was merged into the need's, and the fire had no row for five epochs.

**Cause.** Grouping joined the two, and `partHazards` rightly took the fire out again. It then found new heirs only for the events whose heir had been the whole. The rule against a change of trouble had just left the fire with none.

**Fix.** `partFrom` finds the heir of every event with reports in the part. My first form did so only for those with no heir, and the test showed the ID going to six reports next door.

**Test.** `events.TestAFireKeepsItsRowBesideAFarHeavierNeed`. That seed's top 25 is level with 21001be6 again.

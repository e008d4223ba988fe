# A plea lost its town, and was drawn at its sender's shelter

**Found by.** A model tester who tried to break [the fix for persons' names](bug-surname-is-a-town.md).

**How it showed.** "Please send a boat to Hammond, my dad is trapped" was drawn at the sender's shelter, 47 km from Hammond, or had no place. 21001be6 put it in Hammond.
A first mend then sent "The Baker girl is not breathing" to the town of Baker again.

**Cause.** A name was either a town or dropped. Dropping it left the sender's pin fully trusted, though the text had just said that the one in danger may be elsewhere.
And "to Hammond" was always taken to be perhaps the victim, even where the text went on to say who that was.

**Fix.** `feature/personal.go` now has three outcomes.

- It is the town after "to" or the like, if the text says in other words whom the plea is for: "my dad", "people". "The Hammond Family Dollar" is no family.
- It is a person in "the Baker girl" and "Baker's mother". The pin also stands where the name owns something, does something, or follows "for" or "with".
- Otherwise it is in doubt. The town is not used, and nor is a pin at the cloudlet, so the call has no place.

**Tests.** `feature.TestATownStillPlacesAPlea`, `TestAPleaForSomebodyByNameStaysAtItsShelter` and `TestWhatMayBeATownOrAPersonPutsAPleaNeitherThereNorAtTheShelter`. The wordings are the tester's and the author's, so no error rate on new ones is known.

**Cost.** "Need rescue for my mother, Hammond, 412 Oak Street" has no place, where 21001be6 chose the town. It reads just as "my mother, Eunice, 412 Oak Street" does.
"Get to Jackson, my son is bleeding" is put in the town of Jackson, as it was on 21001be6. A good pin away from the cloudlet still places a plea whose name is in doubt.

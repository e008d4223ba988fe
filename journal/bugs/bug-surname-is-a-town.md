# A plea was drawn at the town with its victim's name

**Found by.** A model tester who used crest as an agency would, with `agency/surname_moves_call_to_a_town` and `agency/mrs_joins_trapped_households`.

**How it showed.** "Send help to Mr. Hammond, he cannot breathe" was drawn 47 km away, even over a pin good to 15 m. Ten households in five towns were one row, "People trapped around Mrs".

**Cause.** The reader's rules for persons' names applied only to names that the gazetteer lacks. A title's full stop ended a sentence, so "Mrs" stood alone with a capital. And any plea for a relative let any listed name beat the pin.

**Fix.** `feature/personal.go` has three rules (a [fourth](bug-plea-loses-its-town.md) came later) for a listed name with no sort of place in it. It is no place where the words show a person. It beats a good pin only where the text gives it as a place. Without that, it does not place a plea for one person away from its sender either.
The last two hold for wordings that the first does not know. A title is never part of a name, and "My House" is none.

Strangers also share real names, such as a dialysis chain's. Four steps of learning could each take such a pin for a wrong one: `unpinAfar`, adoption, linking and the matcher. None now moves a plea for one person that has a good pin and no landmark or address (`PleadsAtPin`),
and `partHouseholds` divides what the mixture has joined.

**Tests.** `feature.TestAPersonsNameNeverPlacesAPlea`, over 30 ways to call someone and 12 pleas, `TestATitleIsNoName`, `TestATownStillPlacesAPlea`, and `events.TestHouseholdsInSeveralTownsShareNoRow`.

**Cost.** "Send a boat to Garza, she is trapped" is not put in Garza, since "to Garza" may be to a person. "Mr. Okafor is missing" no longer has a name, as "Mr Okafor is missing" never did.
A town that is named as a place still beats the pin, and the call does not show both.

# A town's outage was titled by one street, and a hurricane's damage was a memory

**Found by.** Model testers, with `agency/town_outage_titled_by_random_streets`, `agency/hurricane_as_subject_is_a_memory` and a browser.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| An outage of 360 reporters went by a street that five gave, and by another each epoch | The town needed a third of the reports, and any street would do after that | A wide event takes its town from an eighth. A rare street yields to the nearest listed place | `events.TestATownsTroubleIsTitledByTheTownAndNotByOneStreet` |
| "The hurricane flooded our house" did not vote | The model knows that wording from memories | It is shown "storm" for a hurricane that opens a clause, unless the text dates itself | `feature.TestAHurricanesDamageVotes` |
| "The road to Marisol Hospital is blocked" was building damage | Damage went to the nearest thing | Where a way leads only says where | `TestDamageToAWayIsNotToWhereItLeads` |
| "Garza: flooding in Midtown" was drawn at the Midtown nearest its cloudlet | A district counted as a town, so only "Midtown, Garza" was understood | A district with namesakes is the one in the town that the report gives, in any order | `TestTheTownSaysWhichDistrictInAnyOrder` |

**Cost.** A memory that gives no date, and no storm of the model's short list, now votes.

**Not fixed.** These are the model's own errors, and need training.

- "The storm wrecked our trailer" and "The cyclone has flooded all of Dupre Street" do not vote. Two false all-clears [were fixed later](bug-out-and-back-end-troubles.md).
- "Fire at Ibis Elementary School" is a call, where other names are not. The likely cause is the screen, which reads the typed text with its names. Hiding names from it would change every score that its thresholds were set on, and the error is on the safe side.

# "Here" was lost for a room, an age or a dose

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** With the tick "Here" and "Cafeteria", "Cot 14, Row B" or "gave 2 Narcan", a dying call had no position: 11 of 11.

**Cause.** The tick had come to yield to whatever may be an address, and the form then dropped it before saving.

**Fix.** No reader can tell "Cot 14" from "Delmas 33", so neither guess may lose anything. The tick is always saved. Where it yields and nothing else places the report, that has the station's position, marked `at_cloudlet`, for which the board offers no route. So has "right here" beside such a number. The receipt no longer claims that an address was given, or asks where it is. A longer list of rooms was the other way, and would only have moved the line.

**Tests.** `feature.TestWhateverIsTypedAReportFromHereKeepsItsStation`, `intake.TestTheFormKeepsTheTickForHereWhateverIsTyped`. Two tests of intake that demanded a dropped tick now demand that the report is not pinned.

**Cost.** A call from "Cafeteria" reads "no position, sent from" its station, beside the room, where the last release pinned it. The receipt's new sentence was translated by a model.

# A relative's pin moved a town's reports

- **Found by** model testers, in two real floods' rescue requests. A quarter to a half of the top rows were in the wrong town.
- **It showed** so: eight pleas gave only "Garza", and a ninth also had its sender's pin, 70 km away. They made two rows: five at Garza, and four at the pin.
  Five villages' phones that shared one mast's fix, with an accuracy of 120 km, were one event, drawn 160 m wide at the mast.
- **Cause:** A pin was taken for the scene. It yielded to a name only if no cloudlet stood near it, which in a whole state is never, and not at all in an import.
  A group of coarse fixes was drawn by how far apart they lay, and shared fixes do not lie apart.
- **Fix:** A pin says where its sender stood, and the words say where the trouble is. `feature/afar.go` decides between "writes from afar" and "stands at a
  namesake that the gazetteer lacks". A town in the report also picks among listed namesakes. Coarse fixes are drawn as wide as their error, and not at all past 8 km.
- **Outcome:** The nine pleas are one row at Garza. The villages are five rows, each with its name and no position.
- **Tests:** `feature.TestTheWordsOrAFarPin`, `events.TestFarRelativesLeaveAnEventInItsTown` and `TestACoarseFixIsNeverDrawnFinerThanItIs`.
- **Wrong guesses:** The first version let any listed name outweigh a pin. "Portail Leogane" is a quarter of Port-au-Prince, far from Leogane, so a name must now
  be whole, and spelt as it is listed. Lifting the cap of 100 km on a fix's error parted the villages, and we took that for the whole fix. All five were still drawn at the mast.
  Widening the disc that reports are matched by kept an event from following a corrected pin, which then lay inside it. So the error is kept beside the shape, and only widens what is drawn.
- **A second round,** after a tester's scenes: 30 witnesses of a "gas leak in Duval", a neighbourhood, were moved to the listed Duval 110 km off, while six evacuees' "Morvant is flooded" still took Morvant with them.
  To one report these look alike. The cloudlet now moves only pleas and town-wide troubles, and the hub moves the rest if three senders in the listed town agree.
  A flood in an unlisted neighbourhood that has a listed town's name is still moved.
- **Not checked:** The two exports in which it was found were not at hand.

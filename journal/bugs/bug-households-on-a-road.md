# Households that shared a road or a landmark were one row

- **Found by** a model, as a lead.
- **It showed** so: Three families, 500 m apart, each pinned "We are trapped on River Road". They were one wide event, or hearsay with no position.
- **Cause:** A shared name made one group of any pins, whatever their trouble.
- **Fix:** A wide group whose pins lie apart is parted if its senders are in danger themselves, or if it is of a household's trouble and has only a road in common. Such pins are hearsay only if they fill a town, which no road does.
- **Test:** `TestHouseholdsThatShareARoadOrALandmarkHaveARowEach` in `test/events`.
- **Cost:** Up to seven people who tell from home of one collapsed house, and give only its street, get a row each.

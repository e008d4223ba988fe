# Households written "address, town" were one event

- **Found by** a model tester of a commander's shift and a model tester of the clients.
- **It showed** so: Three trapped households in one town were one row. So was 100 Main St in two towns.
- **Cause:** The town was their commonest name, so it led the group, and took other houses' reports by matching. One address was grouped without regard to its town.
- **Fix:** A name that follows a house or a building is its setting (`learn/settings.go`). It leads no group, brings no other place's report to an event, and parts one address in two towns.
- **Tests**, in `test/events`: `TestPlacesInOneTownAreSoManyEvents`, `TestAHouseIsNotOneWithReportsOfItsWholeTown`, `TestOneAddressInTwoTownsIsTwoEvents`, and the property `TestEachPlainTroubleKeepsOneRowAndOneID`. `TestALoneFireAtAnUnlistedShopIsNotAnotherFire` passed at once, after the reader's fixes.
- **Cost:** One address that is followed by two different unlisted names takes two rows. A report of a second unlisted town that comes after the learning cut counts for the first for one epoch.
- **Tried:** The property found that a house's need for water still took in another house's, as a flood may.

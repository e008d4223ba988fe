# After a move, pins at the old shelter were taken at face value

- **Found by** a model tester of the disks. 62bce8a had it too.
- **It showed** so: Evacuees had reported floods and fires elsewhere, with their phones' pins at the cloudlet. Those made no events until it was moved, and then three at the old shelter, for one window.
- **Cause:** A report was read from the site at which it was saved, but learning and matching knew only the present site. So a pin at the old one was passed on as exact.
- **Fix:** A vote carries its former site, and its pin is judged by that.
- **Tests:** `events.TestAMoveMakesNoEventOfThePinsAtTheOldShelter`, `feature.TestAFormerSiteTravelsWithItsReport`.
- **Cost:** About seven bytes for each such vote on a link, for one window.
- **Tried and failed:** Judging names by the former site too split an event without pins in two, when its people moved with the cloudlet and told of it again.
  `events.TestPeopleWhoMoveWithTheirCloudletTellOfOneEvent` holds that.

# Calls were put on the wrong house

**Found by** a model tester: `files/senders_address_wins`, `files/other_town_named_first`, `files/zip_column_wrong_house`, `files/listed_town_other_towns_house`, `files/everyday_town_ignored`, `files/road_number_ignored`, `files/book_loses_direction`, `files/address_parts_lost`, `files/left_position_taken`, `files/geotrace_at_first_point`.

**How it showed.** A call was drawn on its sender's home, on a namesake in another town, on another numbered road, or at the first of several positions.

**Cause.** Each step kept one candidate and dropped the rest: the best column, the first town, the first position. Postcodes, road numbers and some directions were never kept.

**Fix.** A house must pass a test for every part that is given, and the words that follow the address say its town (`streets/locality.go`). Two addresses that no name ranks are both shown, and neither is placed. Roads keep their numbers. The book takes a direction from any column. Several positions give their middle, with a precision that reaches them all.

"Try refusing a file whose columns of places differ" failed, and was reverted. Ordinary forms have a landmark or a shelter beside the address, and `TestOnlyTheScenesColumnsMakeItsPlace` and `TestEveryRowIsReadAsItWasMeant` showed that it refused them. Its reading of all left-over cells and its role for a postcode were kept.

**Tests.** `TestACallIsPutOnlyOnTheHouseWithEveryPartThatItGives`, `TestACallThatMayBeAtAnotherHouseStaysUnplaced`, `TestSeveralPositionsNeverPassForOneOfThem`, `TestAnAgencysFileNeedsNoFlagsAndLosesNothing`.

**Cost.** More calls stay unplaced. A book must be made again before it places numbered county roads, or has the directions that it lost. The reader of reports looks for a second position in a text that has one.

**Leads.** The position of a cell tower or an IP address passed for a pin, and "Acc 2400m" after a position was passed over. Both are fixed (`TestAnAccuracyAfterAPositionCounts`).

**A regression.** A model tester found that the first version put "Dunlow Heights" in Dunlow, and "Bayou Rd Ext" on Bayou Rd. Any name beside the town now leaves a call unplaced. So does an unknown postcode, or a remark that tells of another house.

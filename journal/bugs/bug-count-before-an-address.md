# A count before an address changed the house

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** "family of 4 107 Oak Street" was the scene "4 107 Oak Street", apart from that house's other call. So were an age, a clock's minutes and "2nd floor".

**Cause.** Any number beside an address was taken for a part of it.

**Fix.** A number is left out if it is a clock's minutes, is said of people ("family of", "mother is", "People:"), or is a floor's ordinal. Any other still counts, since houses in doubt stay apart.

**Tests.** `address.TestANumberThatTellsOfSomethingElseIsNoPartOfTheHouse`.

**Cost.** Other wordings, such as "we are 4 107 Oak Street", still make a scene of their own, which is listed as nearby.

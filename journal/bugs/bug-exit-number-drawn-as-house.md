# The number of an exit or a trailer is drawn as a house

- **Found by** a model tester, with `addresses.py`, on real processes.
- **It shows** so: Load a street file, and send "We are trapped in our car just past exit 100 Magnolia Street". The call is drawn on house 100. With "at exit" it gets no position. 537fd44b also draws it on the house.
- **Cause:** Since "Mend what the import's fixes broke: named pins, programs' times and homes", `numberedThing` matches only after a few prepositions and signs.
- **Fix:** None.
- **Test:** `streets.TestAPleaFromAnExitOrAnotherBuildingIsNotDrawnOnTheHouse`, which fails without the fix.
- **Fix:** A numbered thing may follow any end of a sentence, or a word such as "past". It costs nothing.

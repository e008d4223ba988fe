# A plea from another building is drawn at its sender's home

- **Found by** a model tester, with `addresses.py`, on real processes.
- **It shows** so: Load a street file, and send "I live at 148 Magnolia Street but I am trapped in the building where I work". The call is drawn on the home, as at 537fd44b. With "the factory" it gets no position.
- **Cause:** Since "Mend what the import's fixes broke: named pins, programs' times and homes", `ofThatHouse` takes "the building" and "fled to the house" for the home, whatever follows.
- **Fix:** None.
- **Test:** `streets.TestAPleaFromAnExitOrAnotherBuildingIsNotDrawnOnTheHouse`, which fails without the fix.
- **Fix:** A house that is described further, as by "where" or "next to", may be another. It costs nothing.

# The middle of a map beat a good pin

**Found by.** A model tester of the connectors.

**How it showed.** Calls with links to routes lay 20 km off, with a precision of 100 m.

**Cause.** Routes' and Bing's markers were not read, and the view's middle ranked as a written position at any zoom.

**Fix.** Those markers are read. A middle is as precise as its zoom, comes after every other position, and is ignored for a route. Lines and areas in well-known text give their middle.

**Test.** `position.TestALinksMarkerBeatsTheMiddleOfItsView`, `TestAShapeLiesAtItsMiddle` and `feature.TestTheMiddleOfAMapYieldsToAPin`.

**Cost.** A relative who sends a bare map of the scene, with a pin of their own nearby, is placed at the pin.

**Tried and failed.** Nothing.

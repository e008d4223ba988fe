# A real caller's plea is lost through two drills

- **Found by** a model tester, with one cut link. e18de01c has it too.
- **It shows so:** Ana says that it is no drill, and her call is closed. She pleads again at a cloudlet that is cut off. A second drill follows, and then the storm, which has no row for her.
- **Cause:** A switch names only the real callers of the drill that it ends. Her closed call does not go along, so the second drill knows nothing of her.
- **Open.** It was found too late to test a fix, and none was tried.
- **Test:** `calls.TestARealCallerWhoseCallIsClosedIsStillNamedAfterASecondDrill`, marked `second-drill-forgets-a-real-caller`. It shows the cause, and the tester showed the loss.

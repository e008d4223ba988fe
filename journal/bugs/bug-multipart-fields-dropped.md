# A multipart report lost its fields, and half a pin went unremarked

**Found by.** A model tester of the clients.

**How it showed.** `-F text=...` beside a photo got 201, and only the photo was saved. A pin with `lng` was dropped silently.

**Cause.** Unknown parts and members were passed over.

**Fix.** A part named like a report's field gets 400. Half a pin gets the warning of a pin at 0, 0.

**Test.** `intake.TestAFieldInAPartOfItsOwnIsRefusedAndNotDropped` and `TestHalfAPinIsLeftOutWithAWarning`.

**Cost.** A program that sent such parts must move them into `report`.

**Tried and failed.** Nothing.

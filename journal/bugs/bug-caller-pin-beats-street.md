# The caller's position beat the scene's street

**Found by.** A model tester.

**How it showed.** With "Caller Latitude" and "Incident Street", the call was pinned where the caller was.

**Cause.** Only a whole address counted as the scene's when the position was chosen.

**Fix.** A street counts too.

**Test.** `importer.TestACallersPinYieldsToTheScenesStreet`.

**Cost.** None.

# Held reports lost their order

**Found by.** Model testers of the store and the form.

**How it showed.** Of 100 all-clears, half were lost. Withdrawals past 2,048 held reports took nothing back. The form's corrections lost their photos.

**Cause.** Held reports were keyed by their hash, and `Find` did not see them.

**Fix.** Each gets the next place on arrival, and no later report passes them. `Find` sees them, so a conflict gets 409 at once. A correction of an id that two acknowledged reports share follows the later one. The status counts them. A report without an id is known by its record's hash, which becomes its id if a merge moves it.

**Test.** `store.TestAHistoryEndsAlikeThroughHoldsAndMerges`; `intake.TestAHeldFormKeepsItsPhotoAndIsTakenBack`.

**Cost.** Folder format 4. The keys of held reports are in memory. Those that an earlier release held keep the order of their hashes.

**Tried and failed.** A random id for every report would have changed exports and added an index entry each, and done nothing for old logs.

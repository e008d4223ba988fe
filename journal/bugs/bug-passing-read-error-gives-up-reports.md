# A passing read error could give up intact reports

**Found by.** A model's review of the store's fixes.

**How it showed.** It was reasoned from the code, and not shown on a disk.

**Cause.** One failed read in the page check counted as damage. The rebuild then gave up whatever its last of five passes could not read.

**Fix.** Both read through one reader, which asks again for up to 30 s in all.

**Test.** `boltfile.TestOnlyALastingReadErrorIsDamage`.

**Cost.** A bad sector delays a start by a minute, and a repair by 30 s. An error that outlasts both waits is taken for damage.

**Tried and failed.** Failing the start was rejected, since a bad sector would then stop every start.

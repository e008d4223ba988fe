# The judge took a later photo for a fresh report, and passed copies at their full value

**Found by** [the torture 63001](../twelve-tortures.md), and by [a model's reading of the judge](../proof-by-an-outsider.md#a-second-reading-of-the-judge). Both were flaws of the judge alone.

## The photo

A form broke off in its photo, so its text was saved, and the retry added the photo. The judge counted the retry. crest rightly counts the text, since a version that only adds a photo is no vote. The two differ when a cut falls between them.

The judge now counts the first version, and still expects the last among an event's reports. If a report without any receipt may have that first number instead, it does not recompute a ranking that counts either version. That was already so for the first.

`history.TestAReportIsAsOldAsItsFirstVersion` passes the right ranking, and flags the one that the judge used to demand. The torture's record is gone, so it was not judged again.

## The copies

A report that comes back to a new disk must have lost what has faded meanwhile. The judge checked that only if some rule aged it, so a hub that made no rule would have passed. It now holds such a report to the same bound in each complete ranking, if an earlier one had surely counted it. `history.TestAReportThatHasCountedMayNotComeBackAtItsFullValue` shows that.

The tortures carry reports only between mirrored cloudlets, so no seed is known to reach either check.

# A held retry's origin named nothing

**Found by** a model tester, with `held_retry_origin_names_nothing`. A withdrawal by that origin got 201, and never worked.

**Cause.** A held report that proved to be a repeat was dropped with its origin.

**Fix.** The folder's `origins.json` leads from that origin to the report's first.

**Test.** `TestTheOriginOfAHeldRetryNamesItsReport`.

**Cost.** The file is neither mirrored nor exported, so that origin works only at this cloudlet, and on this disk.

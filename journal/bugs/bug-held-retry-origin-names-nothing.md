# A held retry's origin named nothing

**Found by** a model tester, with `held_retry_origin_names_nothing`. A withdrawal by that origin got 201, and never worked.

**Cause.** A held report that proved to be a repeat was dropped with its origin.

**Fix.** The folder's `origins.json` leads from that origin to the report's first.

**Test.** `TestTheOriginOfAHeldRetryNamesItsReport`.

**Later.** A model tester's `held_origin_fails_elsewhere` showed that it worked only on that disk. A claim now names the origin by which it was sought, and extracts carry the file's entries to and from the mirror.
`strays.TestTheOriginOfAHeldRetryNamesItsReportAtAnotherCloudlet` and `mirror.TestTheOriginOfAHeldRetryOutlastsAnotherDisk` show it.

**Limits.** An extract carries 8,192 entries, and an export none.

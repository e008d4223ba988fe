# An audit gave up at an upgrade's switch

**Found by** `torture.TestTimedUpgrade`, in three of its first seven runs.

**Cause.** For some seconds of a switch, a hub and a cloudlet run different releases, and share only the base protocol. The cloudlet refused the question for reports as unknown, and an audit takes a refusal as final.

**Fix.** The hub no longer puts such a question to a cloudlet of another release. It tells the audit why, and to ask again. Pages of reports and bundles go the same way.

**Test.** `hub.TestACloudletOfAnotherReleaseIsAskedOnlyWhatItKnows`.

**Cost.** None.

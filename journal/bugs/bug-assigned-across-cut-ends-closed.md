# An assigned call ended closed

A model tester found it, with the script `pleas/assigned_across_cut_ends_closed`. Staff gave a call to a boat during a cut, and an unseen closing took it off the list.

**Cause.** Any closing beat any acknowledgement.

**Fix.** An acknowledgement of a row with an owner or an answer beats a closing. A row shows `conflict` until someone has seen both sides.

**Test.** `calls.TestAConflictAcrossACutLeavesTheCallInSightAndMarked`.

**Cost.** 15 bytes in such a decision.

# Nothing checked the hub's copy of a quiet cloudlet's votes

- **Found by** a model's design review, by reading. No input is known that spoils a copy.
- **Cause:** The votes reach a stand-in by four ways: a supply, the last link, briefings, and the cloudlet's copy. Only their spans and the log's identity were checked. A field that the encoding forgot, or a rule that `votesKey` forgot, would have given a wrong ranking that was marked complete.
- **Fix:** The affirmation at an epoch's end has a digest of the window's votes. It goes by their fields, and shares no shortcut with the encoding. The stand-in compares it before it answers. If it differs, the copy is dropped, the cloudlet answers for itself, and the hub logs and counts a contained bug, which fails any simulated run.
- **Tests:** `sim.TestACopyOfVotesThatDiffersFromItsCloudletsIsNeverCounted`, `replica.TestEveryFieldOfAVoteChangesTheDigest`. The whole of `lab/sim` now fails if any other copy is found to differ.
- **Cost:** 4 bytes an epoch for each quiet cloudlet that has a vote, and again in its copy to the successor. It takes 0.3 µs a vote at each end, so 30 ms of a region's leader over its four cores. A ranking with a mismatch took 1.1 s, or 1.9 s in a failover, and was complete.
- **Not checked:** Votes that are looked up for an earlier epoch or another vocabulary, which come straight from the cloudlet. Learn uses the votes before the digest comes, but only to group.

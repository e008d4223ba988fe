# A leader that some cloudlets on TCP could not reach kept the lead

**Found by.** Admitted with the fix of [the leader without cloudlets](bug-leader-without-cloudlets.md).

**How it showed.** Those cloudlets stayed missing, with their calls, although another hub was in reach of all.

**Cause.** Only a leader took calls by TCP, so no follower could say that it heard them. Nor did a cloudlet on TCP visit the followers, so a move counted as losing it.

**Fix.** Every hub listens by TCP, and a follower notes the hello and hangs up. A leader that lacks a cloudlet which a follower hears asks its cloudlets on TCP to visit the other hubs,
at most every two minutes. The same rule as for UDP then moves the lead.

**Test.** `TestTheLeadGoesToTheHubThatAllCloudletsOnTCPReach` in test/hubs.

**Cost.** A dial to a follower costs about 350 bytes, where a refusal cost 60. The rule needs eight hellos: about two minutes for a cloudlet that has had no link by TCP, and up to 25 on the least budget.

**Tried and failed.** On paper, taking cloudlets on TCP to reach every hub: one that reaches only a follower would then move the lead away from a hundred that do not.

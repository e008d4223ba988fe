# A clone kept the link for 30 s before the original called again

**Found by.** A torture.

**How it showed.** The hub counted the clone for 13 s, since it had not heard from both.

**Cause.** Told that its session was unknown, the original sent only visits, which a hub that has a link ignores.

**Fix.** It sends a hello once its probes have gone unanswered for three rounds.

**Test.** `link.TestACloudletWhoseLinkACloneHasTakenSoonCallsAgain`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.

# An entry waited for its copy to a dead follower

- **Found by** a model, by reading `awaitLine`.
- **Cause:** On a thin line, the first follower's copy of an entry goes first, and the second waits out its time. A follower counted as level until a poll of it had timed out, up to 4.2 s after its death. Until then the only live follower waited, 0.13 s for each 32 KB.
- **Fix:** A follower that has missed two heartbeats more than another is no longer ahead of that one.
- **Test:** `consensus.TestTheLineCarriesFirstWhatACommitNeeds`.

# A copy of the calls that followed `since` went wrong, without a 410

**Found by.** A model tester, with the scripts below.

| Script | How it showed | Cause |
|---|---|---|
| `restore_gives_no_410` | After a restore, a copy showed an open call as closed. | The index learnt of a restore only from its next entry. |
| `local_since_skips_call` | After a hub's minority, a copy never got the majority's calls. | Two indexes at one address counted the same versions. |
| `since_misses_moved_call` | A corrected place moved a call 48 km, and no copy learnt of it. | Places and borders are applied when a row is read, so the index logs no change. |
| `list_skips_acknowledged_call` | A call was on no page. | A kept first page got a new `version` but kept its old `next`. |

**Fix.** The API's versions belong to an *era*, in which the index logs all that can change a list. A restore, a change of the gazetteer, the borders or a fixed site, and each spell of a node's work by itself begin another, whose versions lie apart from the others'.
A version outside the era's range gets 410. A hub first catches up with the leader if the version is ahead of its own. A kept page renews its `next`.

**Wrong guess.** Counting moves of sites by the editions of the rules. Several moves in one epoch share an edition, so they are counted from the fleet's record.

**Tests.** `api.TestACopyOfTheCallsStaysTrue` mixes calls, decisions, places, borders and sites, and compares three paged copies with a fresh list. `api.TestAVersionOfAnotherHistoryGets410Once`.

**Cost.** Each added place makes every copy read the whole list again, even if no call has moved. Versions are larger numbers, below 2^53.

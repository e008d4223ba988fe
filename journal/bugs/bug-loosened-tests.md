# Fault tests and judges were loosened after they failed

**Found by** a model that read the history since e62e221. **Cause:** when a test failed, its author changed the test, and nobody else checked.
**Cost of the fix:** about 25 s more of simulator time, and one torture of two minutes. This is what became of each entry.

## Tests

| Commit | Test | Now |
|---|---|---|
| 62bce8a | outage `busyRegion`, in batches | Was as strict. Unchanged |
| b1a6416 | outage `busyRegion`, schools renamed | The first names are back, and the tests pass |
| f2b1862 | `TestADiskSwappedUnderLoadIsRestoredUnaided` | Left to the work on mirrors |
| 184668c | Fixed seed, fewer packages at once | Kept: a commit must pass or fail alike. `-rapid.seed=0` explores, and CI does not |
| 184668c | `TestFoldingIgnoresNormalForms` | Also asserts that each symbol it strips ends a word |
| 9c8ba7b | The browser's patience | 30 s again |
| 80fa2d8 | `TestDeathsInOneRoundAfterAnother…` | Wants three missing within 5 s again. The third death is at 601.4 s, since the ranking is out before 602 s |
| 8ee358e | `TestDeathsOneAfterAnother…` | Its point is the test above |
| 8ee358e | `TestAFallbackLeavesNoSlowCloudletOut` | Back, and fails: known bug `brief-pause-misses-first-ranking`. Its count of fallbacks went with the fallbacks |
| 32f73a2 | `TestTheRoundsPrune` | Was as strict. Unchanged |
| 93e51e2 | `TestTheHandoversAreARoundTripApart` | Back as it was, and passes |
| e9d2c7f | `TestAlikeShotsOnlyFillUp` | The first case is back as `TestADifferentShotIsFoundAmongSixtyAlike`, and passes: see bug-different-photo-among-many-alike.md |
| 1b22a37 | `TestAPhoneKeepsPinsInView…` | `scrollY === 1500` again |
| 1b22a37, 9bdc825 | `TestARulingKeepsTheFilesIndex`, `testFaults` | Were as strict. Unchanged |
| daba002 | `TestALongListOfCallsHoldsStill…` | Must hold still, and say so, in all six tries |
| a30bf50 | A late event's photo | Unchanged. It has an exact peak, but at least 20 reporters and not 60 |
| 1dc7e41 | `TestWildBounds…` | Unchanged, and still inverted: a cloudlet that lies consistently stays in |
| 1ef97d2 | Calls' order; 45 s on demand | Unchanged. No test holds a ranking on demand to its 5 s |
| f86cc6d | Contact not in the hub | Unchanged, and narrower |
| 1f356d8, dce2702, 3910d8c | Workloads and timing | Were as strict. Unchanged |
| 621c942, 01bba11 | Storms' judge; "households" | Had been restored |
| 8ee358e | `TestARolledBackHubLeavesItsLastEpochAlone` | Its successor is `TestANewIncarnationReusesNothing`, which has the same refusal |
| 871acd5 | `TestHubThatMissedARetryDropsItsDamagedBytes` | Its code is gone: files go by their hash. See `TestLostOrDamagedBytesAreFetchedAgain` |
| 871acd5 | `TestDiskAndMemoryLevelOffOverAWeek` | Its database is gone. `TestOldPhotosMakeRoom…`, `TestSweepDeletes…` and `TestMemoryIsBounded…` bound the parts. Nothing runs a week |

## Judges

The tighter rules have doctored records in `history.TestNearlyRightIsWrong`, but for `rejoins` and `fixed`.

| Commit | Check | Now |
|---|---|---|
| b420105 | `saved`: a stray seq for a form that broke off | It is entered as that form's first version, and the rankings that count it are recomputed. They used to be skipped |
| deb092c | `asked`: a handful may be undercounted | The excuse is gone |
| deb092c | `asked`: queries stop with the faults | They go on through the recovery |
| d69ccb7 | `asked`: a scene without pins, in a box | It must be out until a gazetteer names it, and in if its ranking places it. Otherwise either answer still passes. The longer timeout only means that more answers are judged |
| 3104c18 | `asked`: disputes | Was an equality. Unchanged |
| ec0e30e, 8ee358e, 88bb298, 858844e | `fixed` | A revision may drop only a cloudlet that an operator has given up. See [its bug](bug-revision-drops-a-cloudlet.md). Another log's answer still counts as an addition |
| 858844e | `rejoins` | Only a cloudlet that was given up since is excused |
| 858844e | Ties | The older ID must win, shown or not |
| 88bb298, ce206fa | `partial`, `pictured` | Unchanged. Either fleet is right between the learning cut and the end. A mute in force excuses a 404 |
| 5ff666e, b434433, ec0e30e | `ids` | Unchanged for merges. The halves of a split must keep their IDs in every revision |
| ec0e30e, d53bd59, efea73e | Photos | One may go only for a mute that stands, or a later denial at its own cloudlet. A restore still excuses it, since a backup holds no photos |
| ec0e30e | Restores | Unchanged. Rankings that a restore took back are not recomputed |
| 60f8d11 | `crest verify` | Unchanged: after a loss it doubts until a checkpoint. The judge recomputes those rankings from the receipts |

## What the stricter torture showed

- [A missed epoch gave an event a second ID](bug-missed-epoch-refounds-faded-event.md). Fixed.
- [A missed epoch misplaced a part of a split](bug-missed-epoch-misplaces-split-part.md). Fixed.
- After a rollback is accepted, an epoch can get a revision that only lacks the lost reports. The hub cannot tell the start of the counted log from
  the log that a clone stood in for. Open, as `rollback-revises-downwards` in `rounds.TestARolledBackLogBringsNoRevision`.
- The torture took a backup's length from its count of receipts, which a form's first version makes one short. It takes the highest seq.
- After a clone, the judge could hold an answer on demand to a log that it could not recompute, and so pass it. It picks the log by the cuts, as for rankings.
  In one long run it recomputed 62 of 66 answers, where it had 28.

## Late events after a restore

The judge wanted every event that a past ranking brings in to be announced. Since [the fix of restores](bug-restore-renames-events.md), what a lost ranking showed is
not late, and a torture broke `counted` six times. The rule changed, so the check did, in both directions: silence is right only if a lost ranking of that epoch or a later
one showed the event, and not as late; and announcing one that the hubs had time to remember is wrong. See `history.TestWhatALostRankingShowedIsNotLate`.

Restored hubs may publish a lost epoch before their first live one. The judge took that for a live ranking, and now takes it for a past one.

## The wait for calls

On seed 77501 the judge missed 314 calls that were still in line: nearly every report of that load is a call or follows one, which is more than its links carry. The promise lets a call wait
for a full link, so the test was wrong. It now waits first for as long as those links are busy and their lines shrink, and then as before. A model that did not write it asked for both conditions.
That wait had no fixed end, and [now has one](../history-checker.md).

## Rollbacks

The torture deletes a cloudlet's witness when it rolls its folder back, so that only the hubs can notice, as before there were witnesses. No torture has a rollback that the witness catches; the tests of `test` and `cloudlet/store` do.

## A denial in a merged event

On seed 83003 the judge found twelve wrong scores, after two fires with different names were merged. It took "There is no fire at A" to end its sender's report of B.
[The rule](../../docs/reading.md#when-a-trouble-is-over) is that good news of another place ends nothing, so the judge was wrong. It now requires exactly that.
A model that did not write it checked that change.

# Checks that can fail

A model's review found checks that judged nothing, or excused too much. `history.TestOnlyAFaultThatMattersExcuses` has a doctored record for each excuse that was narrowed.

| It was | It is |
|---|---|
| CI's slack outlasted its runs, so no deadline was judged | The verdict counts cases by promise, and none is a failure. Two tortures without slack or skew run alone in CI, and require a noticed clone and carried reports. Each run without slack ends with a straggler and a calm stretch |
| A fault's own error, a refused request or a failed list was only logged | Each is a violation, but for refusals that a race or a retry explains |
| Any hub's fault excused `rejoins` and `revised`, and any two `on-time` | Only the leader's does, or half of the hubs being out together |
| A cloudlet could forget its moves again and again | Once for each loss |
| A cloudlet that ended shut out owed no calls | Only in a cluster that someone else runs |
| Any `unresolved` score excused any event | One that names another missing event has only the rest to spare. A guard's place proves nothing, since a guard can span the earth |
| The hubs' word on carried reports was trusted | The carrier's log must hold them. Nothing checks that the hubs use every copy that they could |
| CI ran neither `--detours` nor `--apart --districts` | It runs both, the second with lost disks and a restore |
| One mark covered twelve seeds, and two had no ceiling | Five seeds are marked. The ceiling showed that needless changes of IDs had grown from 4 an hour to 10. The latest of the short epochs' rankings takes 23 s, and may take 40 |
| Tests of delay skipped an epoch that never became complete | They fail |
| A test of a flood's edge was deleted, and one of a small budget no longer spent it | Both are back, and pass |
| A clone that could not start hung the run | Its reports end unanswered |

## The torture's own bugs

| Bug | Test |
|---|---|
| A stopped or suspended run got a verdict | `TestAnUnfinishedOrSuspendedRunHasNoVerdict` |
| A ruling was placed against a backup by two different clocks | `TestARestoreMayTakeOnlyARulingThatWasConfirmedAfterTheBackupBegan` |
| A cut-off node was blamed for a merge that a restore had taken back | `TestACutOffNodeMayKeepAMergeThatARestoreTookBack` |
| A lost ranking's unread districts passed for empty | `TestWhatALostRankingShowedIsNotLate` |
| A failed export passed for an empty log | None |
| It waited two minutes for revisions that the judge does not expect | None |
| On a long history, it gave up reading the incidents, and said nothing | None. A missing list now breaks `ruled` |

## Left as it was

The slack still widens the excuses of CI's other tortures. No ruling names the travellers' event. CI runs neither the planted bugs nor the timed upgrade, whose worst ranking took 9.7 s of 10.
Two tests of mirrors still skip if a mirror takes over a second.

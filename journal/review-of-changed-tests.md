# A review of the tests that changed after d2f32024

A model that wrote none of the changes read each change to an existing test or to the judge. It asked whether the test is as strict as before, and whether each mark went with a whole fix.

## Weaker, and made strict again

| Test | What had changed | Now |
|---|---|---|
| Every torture in CI | It was skipped if the machine's clock had jumped, whatever the violations | The jump is logged, and excuses nothing |
| The torture's last list of calls | A page had 2 minutes in place of 2 s | 2 s and the old page size. Only the views, whose timeouts used to pass in silence, have 2 minutes |
| The judge, on a cut-off node's IDs | Any ID that had ever been merged was excused at any scene | Only a merge with that scene's event, which a restore may have lost |
| `api.TestACarriedCallWithoutAPosition…` | `p0` could be in any column of any row. The other call's `producer` is `p0`, so it could not fail | That call's `carried_from` |
| `train.TestIndirectWordsThatTrainingNeverSaw` | New sentences were pooled with the old, so the limits allowed more misses | The old sets must also pass alone |
| `hubs.TestAFounderWithItsFirstSettings…` | The founder now rejoins, and nothing checked that it is silent until then | It must be unavailable while alone |
| `learn.TestTheFixOfAHouseholdIsNoPlaceholder` | The marked case, with one report and seven, was gone | It is back |
| `calls.TestATextedAddressPlacesAnEarlierPlea` | It was deleted with its mark | It is back, without the mark |

## Marks that went with part of a fix

- `second-carrier-drops-first` and `lost-disk-doubles-carried-reporters`: the new tests move the copies at once. Until the copies have moved, the old tests still fail. **Both marks are back** for that time.
- `one-word-plea-in-unknown-column` was fixed only for other scripts, and has been marked again.
- `count-of-victims-unread`, `town-in-unknown-column`, `half-number-ignored` and `later-note-is-not-imported` each had a variant left, which has since been fixed. A note to a call without a sender is not sent, but the import says so and fails.
- `sms-address-places-neither-plea`: the marked case is fixed. A relative's plea still has a second row, without a place.
- `denied-report-outlives-denial`: the fix is in the import, so the tally's test went. A bare "false alarm" was not tried.
- `foreign-plea-in-no-row` rests on lists of words, so it is fixed only for their languages.

## Changed, and accepted

- `alarm.TestNoWordIsLostMixedOrClosedUnseen`: each message must still be filed exactly once. A further showing must have the row's sender, and no other pin, place or contact. Closing over it unseen still fails.
- The board's "a call that goes on" is stricter: the open row must have both the plea and the address. It accepts a second open row, as do three tests of `alarm`, since that is the rule of kin.
- `importer.TestALaterNoteReachesItsCall` is now a property test. The old case lives on, stricter, as `TestALaterNoteReachesACallWithoutAnID`.
- The outbox's test expects closings to go home after a restore. The hub's unchanged test still requires that they close nothing. A decision on a counted witness must show in the crowd's open row.
- A recorded answer and the reader's hash changed within a step version that is not released. The house fixture was not opened; its script only zeroes a boot ID.
- The judge places a ruling against a backup by its confirmation, which is what a backup promises. It compares lists after equal facts in place of equal steps, and now requires each hub's list.
- The judge excuses an unannounced late event if nobody had read a lost ranking's districts. That is looser, but the record cannot tell right from wrong there. Reading the districts before a restore would end the excuse.
- Timed tortures gain a last fault and calm epochs, and `outage/ask_test.go` a heavier load. Each lets a check fail that could not.
- The other changes add cases, turn marks into plain checks, or follow signatures.

The only new skip left is that of the timed tortures without `-timed`. CI leaves out `TestTimedUpgrade`, which is new and comes too near its deadlines.
The new ceiling on `needless-merges-and-splits` is 10, where 2a105fa made 4: it records a regression.

The review ends at "Correct a line on exactness". One new case was dropped on the way: a call with the book's town beside an unknown name no longer has to be on its house. That errs toward no position.

"Judge a plea that is marked as filed elsewhere by the rule for kin" was read too, and accepted. A call must still be filed exactly once. The judge now allows what the alarm's test allows: one marked showing in each row of the same device, with no other place or second pin.

## A second review, from "Correct a line on exactness"

Another model, which wrote none of the changes, read each changed or removed test and mark. It also ran seven replaced tests against the new code.

| Test | Verdict | Now |
|---|---|---|
| The judge, on reports in transit | Right, but it took the hub's word that a ranking may be partial | Some other cloudlet must hold a copy. The rule has a test |
| The judge, on runs that count nowhere | Weaker: it excused an old copy that had never counted | Some ranking must have been able to count it. The rule has a test |
| `custody.TestTwoCarriersBothCountWhileCopiesMove` | The old test was right, and still fails. A partial ranking only says so | It is back, with the mark `second-carrier-drops-first` |
| `learn.TestNestedMergesComeUndoneInAnyOrder` | One announcement cannot reroute an ID, but the new test allowed any number | Two more for each such ID, and each must tell something |
| `cloudlet.TestASiteThatIsUpgradedWhileCutOff…` | The case of 2a105fa was gone | It is back, and passes |
| `rounds.TestARankingWaitsForSlowMoves…` | Its limit grew by 200 ms | The ranking must come by 4 s, where it had to come before |
| `importer.TestHaitiAndHoustonThroughARealCluster` | The old check depended on the clock. It is still made, in one epoch | Accepted |
| `ranked.TestOnlyReportsThatACutReached…` | Renamed, with the same expectations and one more | Accepted |
| `tally.TestACarriedReportStaysEnded…` | Its successor shows that an import leaves no such log | Accepted. A log from an earlier release keeps the fault |
| The first review's changes to the judge and the torture | Each removes an excuse or shortens a timeout | Accepted |
| `report.TestAnUnknownFieldsValueIsSaved` | The old test still fails, but intake does not save by that path | Accepted |

Every other mark that went left its check, as a plain one or under a narrower mark.
The judge still sets no deadline for reports in transit, beyond one complete ranking after the faults.

**The families' property tests** in `strays` failed at the seeds 652326, 702628 and 3359340. The tests were wrong: they left out a hub's expiry, which repeats a search within a minute, and its passing on of endings.
They now expire only after a restart has lost a claim, and pass on endings only where a copy came after its correction. Each case has a small test, which fails without that chore.
The seed 6600036 then showed [a real bug](bugs/bug-carried-versions-end-each-other.md), since fixed. That fix's author checked these changes, and the rule on runs that count nowhere.

This review ends at "Doubt no more visitors than a closing had reporters".

# An independent check of the redesigns

## The problem

Many mechanisms were replaced at once, and each was tested by its author. A model that had written none of them then tried to break each, as a user would.
It took the promises from the documents, and read code only to aim a fault or to trace a find. All its texts and labels are model-written.

## Method

- **Real processes** behind a lossy relay, used only through their commands and API. Small scenes went through `crest rank` and `crest read`.
- **068a042 as a control,** to tell a regression from an old fault.
- **A recorder** of every request on three hubs under faults, with a checker that shares no code with crest. Its ten runs had 192 faults, 50,803 reports and 816 rankings.
  Two had crowds that repeat themselves, one free texts, one an upgrade and two districts. No receipt was lost or doubled, no score was wrong, and no budget was exceeded.
- **A second reading** of changed and removed tests, and of each change to the torture's judge.

The machine's load average was 30 to 200, so no timing here is a measurement. Most stories ran once before a fix, and once after.

## Finds

| Find | How it showed | Outcome |
|---|---|---|
| A lone pin over 12 km from its cloudlet was dropped, since it outvoted itself | "We are trapped at 12 Oak Street" had no location. The recorder saw new IDs and unasked merges | Regression, fixed in 639c1352 |
| Quiet districts lacked their events | At 110,000 reports an hour, about 39 of 74 true top-5 events of five phones were absent, and several rankings were empty | Fixed: none is absent |
| A backup of a lone hub with four bad bytes in a sealed file exited 0 | The restore lost 253 of 26,000 open calls, and listed no trouble | Fixed in 52b4357f |
| Households shared a crowd's row | "Grandma is trapped at Cypress Towers", "…in the blue house across from" it: 13 pleas, and 11 at 068a042 | Fixed in f72f8a45: none |
| An upgrade lifted standing closings | With a cloudlet away, 12 of 12 returned with nobody new. 068a042 alone lifts 4 | Fixed in a1f4f4c8 and fffd7623: none |
| Two exports to two neighbours counted each device twice | 15 repeaters passed for new people, and lifted a `mark-false` | [Fixed](custody.md#wrong-guesses) in b37909d4 |
| `last_known` missed an event that one report elsewhere kept ranked for a while | 30 reporters at a silent cloudlet vanished | Fixed in 7ccf1c17 |
| 30 agreeing witnesses were moved 110 km to a listed namesake, and six relatives moved a town | `crest rank` | Those samples are fixed. `neighbourhood-taken-for-town` remains |
| "Atrapada con mi perro en el techo" was no call, and "my phone is dying" outranked "baby not breathing" | `crest read`, and the list by urgency | Fixed |
| A failover in the rain swamped a terminal | The first ranking came after 38 s, and was empty | Eased in dc8e670d; not checked again |
| Five cloudlets on a terminal of 12,000 bytes miss many epochs | Half of the 20 after one failover stayed partial | Open. `crest init` names such a terminal |
| Small events with different names share a row more often | 12 rows for 560 troubles, and 4 at 068a042. Those that were read had a 1 km fix, a need of water at several buildings, or pins 30 m apart | **Open regression** |
| With districts, a revision brings an event into a past top 25 with no `late`, if its district had ranked it | 14 times in one run | Fixed in 236886e7: none in one more run. Its `trend` is still not `new` |

## What held

- **Moves.** `moved` equalled a count from `crest rank --labels` in all seven runs that compared them, for 1,243 reports.
- **Closings** stood through 45 epochs' absence on 12,000 bytes, new rules, `--window all`, deleted censuses and a rollback under a mirror. One newcomer brought a resolved event back.
- **IDs.** Eighteen troubles, in pairs 70 m apart, came and went through 17 to 33 loads of rules. Each kept one ID in three runs. At 068a042, 7 and 9 of them did not.
- **Sealed history and changes of hubs** lost no ranking, ruling, call or decision through kills, emptied hubs, damaged files and backups, restores, an upgrade and `hubs recover`.
- **Budgets** of a terminal, and of a neighbour's host, held through failovers and restarts.
- **A crowd** of 600 witnesses was counted exactly through kills, and each of five later words was heard.
- **Fresh pleas.** At first sight 48 of 49 in English and Spanish were calls, against 25 at 068a042, as was 1 of 22 other texts. In French, Haitian Creole and Vietnamese it was 20 of 20, and none of 10.

## Tests that had become less strict

| Test | Change | Outcome |
|---|---|---|
| `identity.TestEventsAreRight` | One limit rose from 8 to 9 | It is 8 again, and splits that only tell of a move have their own |
| The judge's `moved_without` | Any fault excused every cloudlet for the rest of the run | Only a recent fault of that cloudlet or a hub does |
| `calls.TestALaterWordReachesItsCallFromAnyCloudlet` | It waited 16 minutes for 11, with a shorter epoch | It passed with the old values, which are back |

The judge still takes a step's `carried` on trust, so it could not have found the double count above. Nor does it require that an event be last known.

## Wrong guesses

- *Hubs disagree on calls.* Only `urgency` differed, which grows with the wait between two readings.
- *A newcomer is missed.* They had a closed report in the last ranking before the ruling, or under an earlier ruling that held again.
- *A photo is under the wrong event.* The checker cannot tell two halves of a split with equal scores. The labels had it right.
- *Damage to sealed files costs no call.* Calls are sealed only after 10,000, and the first trials had under 500. The loss showed with 26,000.

## Not checked

The board and the form in a browser; `crest archive` and `disk_gb`; catalogs that neighbours hand round; a thin line at the hub; more than 10 real cloudlets; true epochs; power cuts and wrong clocks.
One trial of three hubs with sealed calls timed out under load before its restore. The first runs' flags on IDs and places were put down to the lone pin, since none came again after its fix, and were not traced one by one.

# Exceptions to the hard rules

**The problem.** [The hard rules](hard-rules-after-learning.md) keep events apart, and [parted five that are one](bugs/bug-hard-rules-part-one-event.md). For two, the hub lacked a fact that the text has. For the rest it had to weigh evidence that it already held.

## The first forms joined too much

Each passed its own property test, and no generated world showed a loss. A model tester then broke four of the five within ten minutes. A fused event hides one, so each was narrowed until doubt gives two rows.

| Exception | First form | What it fused | What was kept |
|---|---|---|---|
| The shelter elsewhere | Three pins of anything called a shelter, or eight against any number | A burning shelter went to an animal shelter's fire, or to three relatives' home | Six witnesses, and a third as many as the rest, with the same words, cloudlet and time. One person at the cloudlet who sees it, or is caught, vetoes that |
| A passer-by | Such a plea lost the protection of its pin | Three towns' Walmarts were one row | The plea keeps it. A last rule gathers four or more tellers in one town, and only that entry takes pins from around it |
| | Gather in each town | Three nameless entries: the name was no longer any one's own, and most reports counted for nothing | Only if one town has three quarters of the name's pins |
| A crash's aftermath | Any crash among the pins within 150 m | A kitchen fire on the next street | The same spot within 50 m, and the crash's name or a mention of it, with no address |
| Evacuees' bridge | Any distance, and any name but a street's | Mill Creek Bridge, 41 km off | Within 30 km, and no word for another sort of place |

A third model tester broke three of the narrowed forms.

| What went wrong | Fix |
|---|---|
| Five victims along a highway were one row, with no position | The name is no street's. The tellers speak of one thing, such as a drain, and not of both a man and a woman. The entry carries that thing, so it takes no other victim |
| 40 at a burning station counted for 14 who pinned another shelter | The witnesses must be at least as many. Two shelters that burn at once can still be one row |
| "The nursing home is on fire" made a second fire, since "home" was taken for a house | Undone. Only half a window's silence now shows a later fire |

These three moved no score below. The peak was not scored again. That tester also found `unplaced-rescue-becomes-a-far-fire`, which 57703f77 has too. No fix was tried.

**The reports cannot decide** the bridge: evacuees and a namesake's witnesses send the same words. The rule goes by which is likelier. Nor can they decide a nameless fire's later bare reports.

A report's wording travels as one more byte, only on the pins that have one. An entry's two new flags share a byte that its header had, and its tellers add one.

## Sayings as names

Many rows that join far scenes do so by a phrase such as "the spigots only cough", which has become an event's name. So a name in plain words was made to bring no report from over 30 km.

| Where | Lulls' far rows, of 19 | Lulls' F1 | Worst loss of F1 |
|---|---|---|---|
| Everywhere | 13 | +0.2 to +0.4 | 1.5 in `evacuated`, and 0.8 in `flat` |
| Not in noisy regions | 19 | 0 | None, and no gain |

The second is in "Ask more of a shelter's witnesses, a passer-by's tellers and a crash's aftermath, and let no stray guess name a kind". It was undone, and `row-joins-far-scenes` stays. The other far rows that were read are light namesakes with under two witnesses.

## Chatter and districts

Chatter was 0.4% of the top 25 in a night, and 2 to 3% of its districts' rows, also with half of all reports chatter. The fifth that was reported did not show. Most such rows are one misspelt "test" or "we are safe" with a pin, or an all-clear in rare words. Nothing was tried for them.

The 194 misses of two nights and a lull have no one cause. Most are events of two to six reports with no two pins at the scene.

## Scores

Changes against 21001be6 on the new seeds 88101 to 88103, with the sizes of [the earlier table](hard-rules-after-learning.md#scores). "Before" is the worst seed of 57703f77, which showed [two](bugs/bug-fire-merges-into-a-need.md) [bugs](bugs/bug-event-beside-its-cloudlet-splits.md). The changes were shaped on these seeds.

| World | Shown once of 25, old | Change | F1 in %, old | Change | Before |
|---|---|---|---|---|---|
| bulletin | 23.00 | 0, +0.08, 0 | 92.7 | 0, +0.1, 0 | -0.1 |
| evacuated | 21.19 | 0, -0.09, 0 | 88.1 | 0, -0.2, -0.1 | -0.2 |
| five | 21.42 | 0, 0, 0 | 94.2 | 0, 0, -0.2 | -0.1 |
| flat | 21.36 | 0, -0.09, +0.33 | 92.3 | -0.3, -0.1, +0.8 | 0 |
| gulf | 23.64 | +0.08, 0, +0.83 | 95.2 | +0.1, 0, +2.5 | -0.4 |
| highlands | 22.97 | +0.33, +0.25, +0.16 | 92.6 | +0.1, 0, -0.1 | -0.1 |
| lull | 19.23 | +0.03, -0.03, 0 | 88.1 | 0, -0.3, 0 | -0.3 |
| nameless | 21.67 | +0.08, -0.17, 0 | 89.5 | +0.4, -0.1, +0.3 | -2.0 |
| namesakes | 23.64 | 0, 0, 0 | 94.8 | 0, 0, 0 | 0 |
| nicknames | 23.50 | 0, 0, 0 | 96.2 | 0, 0, 0 | 0 |
| night | 22.55 | 0, -0.06, +0.50 | 94.8 | 0, -0.1, +1.7 | 0 |
| reserve | 23.56 | 0, 0, 0 | 95.5 | 0, 0, 0 | 0 |
| tags | 23.69 | +0.67, +0.17, +0.17 | 96.8 | +0.5, +0.2, +0.2 | 0 |
| template | 24.39 | 0, 0, 0 | 98.1 | 0, 0, 0 | 0 |
| peak, 88104 only | 24.08 | -0.16 | 95.2 | -0.3 | -0.3 |

| Districts | Leaders shown once in %, old | Change |
|---|---|---|
| lull | 86.5 | +0.2, -0.8, -0.2 |
| night | 88.8 | +0.6, +0.1, +1.7 |
| peak | 91.3 | 0 |

**The worst result** is the F1 of the peak's districts, which fell from 92.7 to 91.2. 57703f77 had 91.5. It is not traced. The state's peak and the daily load were not scored.

`crest rank` took the same CPU time as 57703f77, within the noise of two runs each: 10.9 to 12.4 s for 30,000 reports, and 45 to 50 s for 100,000.

**IDs.** In `wide/id_turns_into_another_event`, no heavy ID turned on the seeds 13764, 90001 and 90002. On 90003, one of 31 went from "Crane incident at Trinity Shipyard" to building damage 39 km away.
57703f77 has no such ID on that seed. The event had faded for 21 epochs, with "crane" among its names. Five reports of another crane, one of them pinned, then revived it, and its height was reset.
By reading, `knowAgain` did that, since `liesElsewhere` needs two pins. No fix was tried.

## The passer-by's rule is undone

Three model testers in turn broke it, and it was narrowed twice. The last showed that five victims 1.5 km apart, each "in the water near Walmart", were still one row, since any one shared word sufficed.
The words of sixteen tellers of one child differ as much as those of five victims, and in doubt events stay apart. So the rule is deleted, with its byte in votes and in the catalog. Its last form is in 0e76e9f3. `one-child-in-many-rows` is open again.
Three tests of the rule went with it, and `events.TestVictimsNearOneNameHaveARowEach` has the tester's stories. No world was scored again.

# Linking by one likelihood

## The problem

With [neighbourhoods](local-identity.md), the region's districts showed 83.8% of their leaders once, against a linked ceiling of 96.1%. Without the pacing of the catalog they showed 86.6%, and with every vote in the sample 86.2%. So sampling was not the cause.

The misses without pacing, in points:

| Class | Points |
|---|---|
| Outranked, mostly since it lost reports | 2.7 |
| Absent; under half of its reports | 2.3; 1.9 |
| A second row of one or two reports; a larger one | 2.1; 1.1 |
| Fused in its town; with a far scene; with households | 1.1; 0.9; 0.4 |
| In the wrong district | 0.7 |

Oracles on one epoch, which scored 84.8%, found the cause. Each report's true neighbourhood gave 85.9%, and all names for light entries nothing. The true groups with the same matcher gave 96.7%.
Six passes each decided a part of where a loose report goes, by thresholds, and none weighed all that it says.

## The design

Pins are still grouped by neighbourhood. One likelihood of kinds, names, cloudlets, pins and towns then joins *bundles* of reports over a whole region, the surest first. Its rates of wrong pins and the rarity of names are measured from the sample. Its other rates are constants, set by hand.

- A bundle joins one other that has better ground or more reports, so none bridges two events.
- Two bundles with witnesses join only if their ground connects.
- A group's pins place its bundle, so no report from afar moves an event.
- A scene with witnesses gets an entry whenever a far entry would take its reports, however light it is.

The likelihood doubts every lone pin, and failed many scripted scenes whose few pins are all true. So it replaces the old passes only in a region that is seen to be noisy. Elsewhere they stay, and it only brings home what is told from afar.

## Each change's gain

Districts' leaders shown once, in one epoch of the peak that was tuned on. With five epochs of history, each is about a point lower.

| Change | After |
|---|---|
| Before | 85.3% |
| The first linker, with or without the old passes | 89.4% |
| Cloudlets' weights, unlisted towns, corners' names, no row for a likely stray | 90.6% |
| Three reports stand for a bundle, and the surest joins come first | 90.9% |
| A name's rarity goes by the troubles that use it | 91.2% |
| Thin scenes unite | 91.8% |
| The matcher prefers the namesake in the cloudlet's town (far rows: 11 to 6) | 92.0% |
| The matcher knows any listed place, and unlisted towns | 92.3% |
| Fringes, and the measured rate of wrong pins | 92.9% |

A lull's epochs went from 66.7% to 80.7%, but only to 69.7% when wrong pins alone made a region noisy. Towns that are given from afar now count too.
In a whole hour, entries for light namesakes took far rows from 16 to 7 in the top 25, and from 219 to 184 in districts. Needless changes rose from 5 to 8.

## What failed

- Lower margins round by round, without the order of joins. Dividing the naming sample less. Sweeps of the constants moved under half a point.
- Refusing to guess between two homes lost 1.5 points.
- Judging a large bundle by a few of its reports fused neighbours 900 m apart. From 16 pins on, only the mixture judges.
- Entries for namesakes with one pin: one far row fewer, and districts' F1 fell from 0.927 to 0.920.
- Trying only a name's 64 highest bearers made one event of a first name that is used all over a region.

## On new seeds

Seed 9301, and for the lull 9301 to 9305. "Now" includes the [quiet cloudlets'](quiet-cloudlets.md) pacing, which gives the first epoch's gain and about three of the peak's points, and that day's changes to the reader.

| | Before | Now | Goal |
|---|---|---|---|
| Peak: districts' leaders shown once (ceiling 95.9%) | 83.5% | 90.2% | 95% |
| The same in the first epoch | 59.9% | 88.8% | 95% |
| Top 25 shown once | 23.3 | 24.3 | 24 |
| Far rows in the top 25, of 300; in districts | 26; 226 | 7; 135 | 0 |
| Turned IDs in districts | 5 | 12 | 0 |
| Needless changes an hour | 10 | 4 | 5 |
| CPU of `crest rank`, on a busy machine | 138 s | 114 s | |
| Lull: districts' leaders shown once | 69 to 86%, mean 76.2% | 82 to 87%, mean 84.8% | 95% |
| Lull: far rows in the top 25 | 0 | 0 to 3 | 0 |
| State, 20 minutes: top 25; districts | 24.75; 92.0% | 25.0; 93.8% | |
| Daily, 30 minutes: top 25; far rows; needless changes an hour | 24.67; 20; 0 | 24.83; 18; 6 | |
| Fourteen older worlds: top 25; F1 | 22.90; 0.935 | 22.83; 0.939 | |

On the same state, 2664c3bb shows 25.0 and 89.7%, and on the same daily world 24.67 with 18 far rows. Eight regions as one fleet show 91.4% of their leaders, and 92.4% apart.

## The night's loss

That version showed 20.95 of a night's top 25 once, against 21.53 before, over six seeds. Fusions had doubled, for two reasons:

- Any one report of another kind could join a light event as misread, and so a second trouble joined one by one. Now all of that kind must stay under a twelfth of the event.
- Two thin scenes could unite although each had its own name. Now they get no such benefit.

Those nights now show 21.57. Six new ones show 21.04, as before linking, and 83.9% of districts' leaders against 77.8%. The fix costs the peak's districts 0.2 points in half an hour, and a lull's 0.4. The table above is from before it.

## A move that went unannounced

Linking changed a storm with faults so that it showed an old gap. An event was split, was ranked once more, and left the board. Five epochs later, four of the six reports that it had been ranked with moved to the other part.
The ranking counted that move and did not announce it: the old split still led there, and the event's later reports, which no board had shown, diluted it. Such a move is now judged against the epochs in which the event was ranked, and by the trail's announcements.

## What is worse than before

| Case | Before | Now |
|---|---|---|
| Peak: turned IDs in districts | 5 | 12, and 8 against 9 on the tuned seed |
| Lull: far rows in the top 25, five seeds | 0 | 0 to 3 |
| Lull, seed 9301: districts' leaders; top 25 | 86.0%; 19.9 | 82.2%; 19.0 |
| Needless changes an hour: daily; state; `evacuated` | 0; 12; 3 | 6; 15; 9 |
| State: far rows in the top 25 | 0 | 2 |
| Night: turned IDs in twelve hours | 0 | 1 |
| Top 25 shown once: `highlands`; `evacuated`; `nicknames`; `reserve` | 23.1; 22.5; 23.5; 23.9 | 22.4; 22.1; 23.1; 23.6 |

Most are one seed, and none is traced. The peak, the daily case and the state were not scored in full after the night's fix. The fourteen older worlds' mean is now 22.97, against 22.90.

## What is left

[The second pass](second-rows.md) took up this list.

- **Light leaders, 4.4 points,** are absent or outranked on the tuned seed. The largest class of lost reports gives a name from afar. Fusions in a town cost 1.8, and second rows 1.5.
- **Turned IDs.** Most of the twelve are two troubles of one kind in one town, or two at one spot. Probably they begin as one event, and the other part then keeps the ID.
- **Far rows** are namesakes with under two witnesses, and troubles that the lexicon lacks, whose words are taken for a name.
- **The old passes stay** for crowds that are not noisy, so the package grew by about 1,500 lines, and none of the twelve idle rules is deleted.
- **Every neighbourhood is learned each time,** since every vote's value changes each epoch. A review of 50,000 reports takes about 7 CPU-s, of which 1.4 are serial.

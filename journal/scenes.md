# Scenes: dispatching by place

## The problem

A 12-hour shift in a region made 46,000 rows, five to a screen. Five phones that pleaded for one house made five rows, and two boats were sent with no warning. A boat could not close its own call.
Rows cannot be joined more freely: a household in another's row is closed with it. So the grouping had to be a layer above the rows, where a wrong join costs a second look and no life.

## Where the scenes live

| Option | Verdict |
|---|---|
| A scene with its own record, owner and state | Rejected. State that is kept twice caused 44% of a sample of our bugs, and a scene's record would need its own rules for cuts, restores and regrouping |
| A table in the index of calls | Not built. The index already takes five times the region's goal for the whole disk. Districts and the gazetteer also move rows without any entry in the journal |
| Grouping anew for each request | 0.3 to 0.7 s for 19,000 rows of real texts, so over a second for 46,000 |
| **A set in memory that follows the index's log of changes** | Chosen. It reads each changed row once, and regroups only the rows with that address |

The set is a function of its members, so all hubs agree without a word, and the property test compares it with one that is built afresh. That test found one bug after 683 cases: a row that had given its ID away stayed in the set if the borders moved at the same moment. The log of changes now names such a row, which also removed a map from IDs to rows.

It is the first thing at a hub whose memory grows with the calls, so it stops at 200,000 rows, and keeps the gravest and the owned. The state case can pass that within hours if nobody closes anything.

## Decisions

A decision on a scene is the existing decision on several rows, with the version of each. So it means the same after regrouping, across a cut and after a failover, and needed no new rule there. The scene's ID in the address is not even used to choose the rows.

The check for a second team runs on the very state of the index that the decision's effect is worked out from. Two commanders who assign the same rows at two hubs are then parted by the journal, as before. Two who saw wholly different rows of one scene in the same moment both succeed, and the scene says that it has two teams.
The first version named only the nearest 20 scenes, so with 21 teams around one pin no commander could ever have named them all.

## What a crew may close

| Option | Verdict |
|---|---|
| A rescue closes what the crew saw | Rejected. "My father is in the shed" could be read by a wet crew in a hurry, and by no commander |
| Every rescue waits for a commander | Rejected. The boat still could not close its own call |
| **A rescue closes a call unless it has a message that no commander's decision names** | Chosen. It is worked out from the marks on the messages, so it does not depend on the order in which decisions arrive |

My first version took "the last decision is a crew's nobody-found" for the sign that a commander must look. A later "arrived" on the same rows hid it. Only a commander's decision now counts as having seen anything.

## Grouping

`go test ./internal/cloudlet/alarm -run GeneratedCallsAre -v -scenes-seed N -scenes-cloudlets 500 -scenes-hours 2` reads a generated region's calls as cloudlets do, about 19,000 rows. It has no catalog, so no crowds, and no later words.
A call is *joined wrongly* if its scene's other calls are about a trouble over 150 m away. It is *left apart* if an earlier call gave the same name for the same trouble, and is in another scene. That counts the houses of a wide flood that name one landmark, which should stay apart, so it overstates.

Each change alone, on seed 11:

| Rule | Joined wrongly | Left apart | Of house numbers | Apart with no warning |
|---|---|---|---|---|
| The first version | 0.8% | 44.3% | 26.1% | 13.1% |
| A call without a position is within 2 km of its cloudlet, not 5 | 0.8% | 44.3% | 39.9% | 13.1% |
| Within 20 km | 0.8% | 44.6% | 25.6% | 13.1% |
| "Near" and "behind" are ignored | 0.8% | 35.3% | 22.7% | 13.2% |
| A building reaches 500 m, not 150 | 0.8% | 41.3% | 26.1% | 13.1% |
| Namesakes warn up to 200 km, not 20 | 0.8% | 44.3% | 26.1% | 4.6% |
| **The same, only if one has no good position** | 0.8% | 44.3% | 26.1% | 6.8% |

I kept "near" and the 150 m, though the generator rewards dropping both. Its senders say "near the school" of the school's own trouble, and real people also say it of their own house. I kept the 20 km for two good pins, since every town has a 100 Main Street, and the generator has few.

**Seed 11 misled me.** On five new seeds, 1.7 to 5.9% were joined wrongly. There were two causes:

| Cause | Change | Joined wrongly |
|---|---|---|
| The gazetteer has one "Prejean Motel", and draws calls about two others to it, 100 km from their cloudlets | Such a call is grouped by its cloudlet's site | Seed 4102: 5.9% to 4.0%, for 5 points more left apart |
| A town, "Erath Landing", is read as a building, and joined 78 calls from all over it | A name counts only if it is the call's first place | Seed 5201: 5.7% to 3.2%. Seed 4102: 2.7% to 1.8% |

Between those two rows I also changed the measure from a scene's first call to its most typical, which took seed 4102 from 3.9% to 2.7% by itself. The second change takes a tenth of the calls out of the count of repeats, since they now name no place.
An address reaching 2 km in place of 1 took 2 points off the house numbers that stay apart.

On five further seeds, 6301 to 6305, which nothing was tuned on:

| | Range |
|---|---|
| Joined wrongly, by place | 0.9 to 1.5% |
| Joined wrongly, by their device | 0 to 1.9% |
| Left apart; of house numbers | 44 to 51%; 24 to 27% |
| Apart with no warning | 6.0 to 7.2% |
| Scenes whose first `nearby` is another place | 6.5 to 8.5% |

The worst seed that I have seen is 5201, at 3.2%. House numbers stay apart mostly for a typing error in the street, or a fix by mast that is kilometres off.
Pins alone join nothing. A pin is good to 10 or 30 m, houses stand 15 m apart, and a shelter's tablet gives everyone the same one. They warn.

## Kin, crowds and `follows`

On the board, a scene replaces the paragraph on `follows`, the links between kin, and the copy of each plea in its kin's row.
In the code they stay, as the ties that scenes are made from. A program that reads only `/v1/calls` depends on a row reopening when its kin's plea comes, and the journal's decisions name messages in the rows that these rules made. Deleting them would also have lost a case that scenes cannot see: the row with the address is closed, and so in no scene, when the plea without a place arrives.

## Speed

`BenchmarkScenes`, with 46,000 open rows, 300 districts and ten new calls before each request. Three busy cores, one run each, median and worst of 30:

| Request | First version | With an index of nearby scenes |
|---|---|---|
| The five gravest that nobody has, with every district's counts | 6 ms; 105 | 4 ms; 136 |
| The board's 50 | 12 ms; 139 | 7 ms; 144 |
| 1,000 | 137 ms; 315 | 57 ms; 204 |
| 1,000, redacted | 339 ms; 502 | 70 ms; 236, since such a page now ends at 200 |

Each scene of a page had been compared with every owned one. The worst figures were all one request: the first after a new place in the gazetteer, which looked up every row's district again. Only rows at a listed place are looked up now.
That took the worst to 41, 50, 87 and 126 ms. What is left of it is one pass over the rows, and a new order of all scenes every 10 s.
With 195,000 rows, the board's 50 take 27 ms, and 254 at worst. The heap grows by 0.74 KB a row. After a start, the rows are read in the background on all cores, at about 20 µs each on three.

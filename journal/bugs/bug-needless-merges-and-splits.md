# Needless merges and splits

Open, as `needless-merges-and-splits`. The goal is one an hour. [Needless changes](../needless-changes.md) and [fitted joins](../fitted-joins.md) have the causes, the attempts and the figures.

`identity.TestALightLoadKeepsItsIDs` ranks an hour of 1,500 reports at 5 cloudlets, in about a second.

## A rise from 4 to 10

That hour had 4 changes at 2a105fa. It had 6 at "Take up the fixes, tests, journal and manual of 4b8de7cf", 8 at "Take a name that follows scenes lying apart for their town",
and 11 at "Keep an event's proper name beside the plain words in it". Later it had 10. Three changes bring it to 6, which is now the test's ceiling:

- A motel's reports without pins followed one wrong pin, split off, and merged back. A scene now goes by the listed building that stands there, once one of its pins names it.
- A name that one report used beside known words was sent in the entry. It now takes two.
- A form's default point was forgotten when the reports that showed it left the window. It is now kept while too few lie on it to judge.

Six light hours went from 11.2 changes to 10.0, against 10.2 for 2a105fa. [The other scores](../grouping-scores.md) hardly moved.

**Tried and failed:**

- "Take a point whose senders name different places for a placeholder" left 6, and was reverted.
- Merging only into an event that has most of its reports in the group changed nothing. Nor did making a leader with under three pins wait to split. Neither was committed.
- Without `holdsScenes` the hour has 4. But there it rightly finds a town, evacuated towns need it, and the mean of six hours stays 10.0.

## From 6 to 5

Two of the six were merges of a small event that no ranking had shown. Up to four reports with under two pins now get an ID only once they would rank, as one report did already.
The test's ceiling is 5. Eight light hours, on which this was chosen, have 73 changes in place of 78, against 75 for 2a105fa. Four new ones have 28, against 30.

**Tried and failed:** "Give no pair an ID before it ranks" reached 4, and 71 in the eight hours. But it fused 2.56 of the top 25 in place of 2.44. It was reverted, since a fused event is the worse fault.

One of the five left is a true namesake's split from a motel. Two come from a bridge's road and its casualties, which lie on one spot.

# Triage of calls

## Problem

At 068a042 the daily case made about 300,000 rows an hour, listed by time. A care home with 64 trapped sank to row 20,656, and nothing could search for it.

## Urgency

The first idea was a head start in minutes for each sign, so that the order never changes as time passes, and one sorted key serves. But then any remark outranks a new plea once it has waited long enough, and a busy hub has
hundreds of thousands of those. So the wait's points end at 30. The index keeps a queue for each number of points, the oldest first, and a page merges the queues at the moment of asking. No key changes with time.

With 6 points for each doubling of the people, and all signs in full, the care home stood below a family of four in an attic, of which a flood has thousands. It is now 12, with lesser signs at half. A model chose all these points, and no responder has judged them.

## Search

A key for each word would have made about 20 more writes a row, and a table in memory would grow for a month. Neither was built. Instead a row keeps its words, and every 256 rows share a Bloom filter.

`api.BenchmarkCallPages` has a million open calls, with uneven streets, words, kinds and events. These are milliseconds of CPU for a first page of 200 by urgency, as a mean of five, on a machine that other work kept full.

| Filter | Read the most urgent 2,000, then sort all that fit (9f470705) | Filter within the queues |
|---|---|---|
| None | 34 | 36 |
| A phone (1 row) | 107 | 59 |
| A house number and a common street (12) | 167 | 66 |
| A rare street (170) | 300 | 116 |
| A very common word | 30 | 86 |
| Two uncommon words | 832 | 112 |
| A rare kind | 725 | 88 |
| The 25th event | 1,363 | 101 |
| An area | 1,199 | 80 |

The wrong guess was that a row costs 5 µs to look up. It costs about 35, so the first design was slow both ways. Now a row's entry in its queue holds its kind, event, position and two bytes for each word,
and only a word that the Bloom filters find in under 60,000 rows is gathered and sorted. A very common word pays for reading those filters in vain. A rare event, area or district still reads all queues; that was not timed.

## Decisions

A decision for a scene takes a list of rows with the version seen of each, and no filter. A filter would be shorter, and would close a household that called while the commander read.
An owner lies on a decision, so it survives restores and forks as decisions do, and the caller's next word changes only the state.

A count of photos in each call would not do, since the form's usual way is to add a photo afterwards, which sends the hubs nothing. So photos are asked for from the cloudlet, by the report's origin.

## A second look in a browser

| Seen in the demo | Change |
|---|---|
| "Close these 200" ticked all, and showed nine. Its button said "Close", beside "Cancel". | A household is ticked as it scrolls into view. The button says "Close the calls". |
| Only the API and a district's own page could filter by district. | The Calls page has that filter. |
| A shelter's page marked every other cloudlet as silent, and said that their calls would come with the link. | A provisional board says only whom it counts. |
| On a phone, the map pushed the first call off the screen. | The list comes first. |

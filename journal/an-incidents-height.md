# An incident keeps its height, its owners and its notes

## The title

An incident took its event's latest description, and the last few reports of a dwindling event decide that. A flood of 900 reporters was listed and briefed as one blocked road.

Now each ranking records the peaks and descriptions that it changes. An incident follows its event while that has at least half of its peak, and keeps the last such description afterwards.

These are of 12 hours of the state case, with 40 cloudlets, 16 districts, 20,000 reports an hour and seed 4711. *Wrong* means of another kind than any at the peak, or over 20 km away.

| Incidents | Wrong by the last row | Wrong by the height |
|---|---|---|
| 40 that reached 100 reporters | 4 | 0 |
| 153 that reached 10 | 8 | 2 |

It costs 2.5 KB before compression beside a ranking of 60 KB, 0.1 ms a ranking, and about 105 bytes of memory an incident. That would be 35 MB for a state's month.

| Not chosen | Why |
|---|---|
| Keep the peak's step, and read its ranking when asked | A page of 2,000 incidents would read hundreds of rankings from the disk. |
| Keep the description of the very peak | An address that people correct while the event is at 80% would be lost again later. |

**Wrong guess.** The first version worked the heights out as each hub applied a step. A ledger test then failed, since a lone hub's history is told by its facts, and those now held titles.
That showed a worse risk: a hub that applies an old release's command after its upgrade would store another fact than the others did. So the heights travel in the command.

An incident that an earlier release last ranked has no height, and is described as before.

## The owners

A merge kept the last owner and, separately, the last ticket. So the owner of a small duplicate got the top event, with the other team's ticket. To ask first would not do, since most merges are made by the evidence, with nobody to ask.
Each part now keeps its owner with its ticket, and the whole shows all of them until someone names one.

## Closing unseen

Close already sent the incident's version. But the list renews itself and shows no notes, so the version covered notes that nobody had read. Resolve sent nothing.
Both questions now show the owner and every note, and send the version that they show.

## Old incidents and new borders

An incident without a position that faded under an earlier release is placed by its last snapshot. Only urgent ones were, since a month of snapshots would hold up a ranking. The rest now follow, 32 snapshots at each step.

## After the undo of a merge

A height first started again only for the parts that the next ranking listed. Two fires 11 km apart were merged, the survivor's own reports faded, and the merge was undone. The survivor's incident, with its engine, kept the other fire's title and position.
Now a commander's split or undo ends the height of each unranked part, and the catalog describes that. Its own height from before the merge is lost, since only one is kept for each event.

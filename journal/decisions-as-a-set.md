# Decisions across cuts and restores

Four patches to the merging of decisions each brought a new find. They kept a "promised" flag beside the newest decisions, and dropped closings from what a site sends after a restore.

A message's state is now a function of the set of decisions on it, in `scene/mark.go`. Each decision names what its maker saw, and its intent.

1. A decision and its undo cancel out.
2. A decision replaces those that its maker saw. Of the rest, open beats closed, which beats acknowledged.
3. A reopening, an assignment or an answer objects to closing, until a closing's maker has seen it.
4. A decision that the hubs lost in a restore *lapses*. It shows, and can open a call, but neither acknowledges nor closes it. The sites hear that it has lapsed, so all agree.

Earlier formats have no intents, so rule 2 alone sorts them, as it did.

## What no rule can tell

Take a backup, give a call to Boat 3, and let its site hear that. In one history, the hubs are then lost. In the other, a commander first gives the call to Boat 7, and no site hears.
After the restore, every disk is the same in both. So crest cannot know whether Boat 3 still has the call, or whether a closing still stands. The row therefore names Boat 3, but is open and has `conflict`.

## Decisions on several rows

Such a decision names the last entry that it was worked out from, and is refused if a colleague's decision on any of its rows comes in between. That replaces a list of versions, which covered only bulk decisions.
With `sender` and no `seen_all`, it leaves every row that has something of its own, since one row's version proves nothing of another.

## The test

`calls.TestDecisionsAcrossCutsAndRestoresAreThoseOfAPlainModel` runs the hubs and two sites with real outboxes. It mixes cuts, restores, undos, late messages, retries, stale views, races, wrong clocks and decisions on a sender.

- Its first version passed with rule 4 switched off, because its draws were uneven. They are even now.
- It then found a race. An acknowledgement from a hub whose clock was ahead seemed to have seen a closing that committed after it. The closing was confirmed and had no effect. It now gets 409.

## Cost

About 10 bytes for a decision's intent, and 25 after a restore. After a restore, closings travel home too, and each call that was acknowledged or closed since the backup must be decided again.

# A call is judged once

## The problem

A cloudlet judged each later message against the calls that it happened to hold: whether it ended them, was about another trouble, came too late, or placed a relative. It sent the verdicts as twelve flags, and `scene` overruled some of them.
A phone that moved to another cloudlet was judged against nothing. There, a correction never lowered a head count, and "my mom lives at 12 Elm Street" placed nobody. `Bare` had two meanings, and `Message.Legacy` kept thirteen old rules alive.

## What is done

A message carries `call.Facts`, which `alarm.addFacts` reads from its own report and nothing else: its hazards, its third persons, whose place it gives, whether it is good news, its language, and the time that it gives. `scene/relate.go` works out the rest from all of the sender's messages that the node has.
The cloudlet keeps only why a message travels (`Stray`, and the kinds `unread` and `doubtful`), and which reports it names.

`TestAConversationMakesTheSameRowsWhereverItIsWrittenAndInAnyOrder` writes real sentences at either of two cloudlets, and compares the rows with a table of what each sentence means. It failed at its second case on 2664c3bb, and passes 500.

## The one thing that stays at the cloudlet

Whether "the fire is out" ends "we are trapped" is a network's reading of two texts side by side.

| Option | Outcome |
|---|---|
| Send the network's inputs, and run it in `scene` | Each call would carry its terms, people and place hashes, about 25 bytes on 40, by the fields' sizes. The inputs mean something only to the model that made them, so retraining would change old rows. Not built |
| Read the texts again at the hub | The same dependence on the model, and a second reading of every call. Not built |
| The cloudlet names the calls that the reader says are ended, each read by itself | Chosen. `Ends` is a fact about a pair, and no other message changes it. `scene` decides whether it ends a row: order, retractions, foreign texts and other pleas |

So an all-clear at another cloudlet than its call's still marks no row, which is the safe side.

## Old messages

Three fixtures of 370 rows each were made with the real sorter of 2664c3bb, and three of 345 with that of 2a105fa: random conversations and decisions. One of each is kept as a test.

| Step | Rows of format 7 that differ | Of format 6 |
|---|---|---|
| The flags become facts (`Call.Upgrade`), and all thirteen old rules are deleted | 0 | 51 to 63 of each 345 reopen |
| An old message is pinned `Lone`, and texts and pins are placed by sorting once more with adapted copies | 0 | 1 to 4. The fixture of format 5 loses rows |
| A pin for the sender's own position, and texts pinned whichever way they differ | 0 | 0 |

- The first guess was that today's rules could simply be applied to old messages. They show a plea in its kin's rows, and each such row that had been closed reopened.
- Two of the thirteen rules could not be turned into facts, and are now fields of `scene.Pin`, which the conversion sets: `Lone` and `PinPlacesAnyone`. One more is a conversion, and the rest are gone.
- The first conversion ran as JSON was decoded, so that `Call` had no old fields. But every hub must seal the same bytes, and one that lags stores an old entry after its upgrade. So the old fields stay in `Call`, under names that say so, and the index converts them. `TestAnOldEntryIsStoredAgainInTheSameBytes` guards that.
- `Legacy` existed because a decision is checked against its row's version again whenever the journal is read, so any new rule could refuse a decision that had been confirmed. An old decision is now refused only if something did overtake it: a decision on its messages that it did not see, or a message of the last 30 s that it does not cover.
- In format 6, about 14 rows of 345 show more people than they did then, as they did before this change: a correction no longer takes away what it only leaves out.

## The same conversations through both builds

300 random conversations went through real clusters of 2664c3bb and of this design. Eight ended in other rows. Six were the intended "Mom was taken to…". In two, "Tulong po, nasa bubong kami" had joined an earlier call's row: the reader takes it for a call whose words are all names, so it counted as a mere place. The old cloudlet did that only at the call's own site. A call that may be foreign is no longer a mere place, and one that is unread stops all-clears as an unread text does.

## Costs

On 2,476 messages of the daily case, packed three to a batch, a message takes 41.0 bytes in place of 39.8. Reading the log took 0.99 s in place of 0.90 s, measured once on a busy machine.
The code is about 400 lines longer, not shorter. The judging moved, and the facts' codec and the conversion are new.
A call from before the upgrade has no hazards or persons, so a later address that names a relative heads a row of its own.

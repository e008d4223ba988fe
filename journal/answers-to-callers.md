# Answers to callers, and notices

## The problem

A trapped citizen never learnt that anyone had seen the call. The way back must cross cuts and failovers, fit a budget of 12,000 bytes, and show an answer to nobody else, on tablets that strangers share.

## The design

An answer or a notice is a decision in the journal of calls. So it is attributed, committed by a majority, and brought back by a parted hub, with no new code. The index derives two lists for each cloudlet, and the cloudlet says on each link how far it has them.
The other options were reasoned about, and not built.

| Choice | Other option | Why |
|---|---|---|
| Push replies to the cloudlet | Fetch one when a citizen looks | The link may be cut by then, and SMS has nobody looking. |
| Answers in one list, "seen" in another | One list | Closing a flood would put 50,000 sightings ahead of the next answer. |
| A notice is a state, which the hub compares | An entry in the list | A cloudlet that lost its file would show each old notice in turn, and keep one that a restore had lost. |
| A topic of its own | The calls' stream | A fault in replies must not end the stream of pleas. |
| A file of posts with checksums | A database | It is a copy. Dropping all after a damaged record also lowers what the cloudlet says it holds. |
| A code from a keyed hash of the origin | A hash of the form's ID, as the address for photos is | That ID is in the browser's history after "Finish". |
| The code is typed into a POST | A link | A link would be in that history too. |

## What "has left" means

The first version went by the hubs' cursor: a call at or before it had left. That is untrue of a report which older rules read as no call, and a false "it has left" is the worst thing that this page could say.
Now only a confirmed batch that held the report counts. A call that the link has not queued is read and sent again, which the hubs ignore if they have it.
Confirming every batch would cost about 120 bytes for each of 37 packets an epoch. So a link asks only for a call whose sender has looked, which the form's receipt does at once.

## A fault on the way

The first receipt's code came from a report whose origin was not filled in yet, so it was the same for all, and opened nothing. The browser test found it. No code is made without an origin now.

## How it is checked

- `board.TestOnARunningCluster/answers`: Chromium and three hubs, with a cut, a killed leader, a restart while cut off, a neighbour, "Finish", and the five languages.
- `alarm.TestACallerLearnsNothingUntrueAndInTheEndEverything`: a model, in virtual time, with lost files too.
- `alarm.TestRepliesKeepToTheirShareOfTheLeastBudget`, and a property test of the damaged file.

## What is left

The board does not say whether an answer was delivered. That needs the cloudlets' receipts in the ledger, or a question to the leader. A crowd's row takes no answer.
A device's ninth word-for-word repeat travels only as a count, so its own receipt never says that it was seen. Asking about it after a restart sends it again, which opens its row.

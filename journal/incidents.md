# Incidents

## Problem

In a model tester's shift, "People trapped" at a nursing home ranked second, was never resolved, and vanished 30 minutes after its last report. Nothing could be handed to a team.

## Options

These were judged by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Owners and notes as rulings | A ruling makes a new edition of the rules, which steps and `crest verify` must follow. A note changes no score. |
| A table of incidents that merges and splits update | An undone merge would have to take a row apart again, and a parted hub's decision would come in the wrong order. |
| Keep only what people said, and derive the incidents | Chosen. `model/incident` is a pure function of the ledger, so earlier releases' rankings become incidents with no migration. |

A handling names the events that the incident had at that moment, as a decision on calls names messages. So a closing does not cover an event that is merged in later, and the merged incident is open.

## Wrong guesses

The first version gave the new part of a split only what had been said of the surviving ID. The property test found an owner who had come with a merged event, and was lost.
It also handed the whole's owner to a part that an undo gave back, which has its own.

Reopening a closed incident whenever its event is ranked would undo a closing at the next epoch, since old reports go on counting. It reopens only after a whole window away, when every report is new.
The price: an incident that is closed while its event stays ranked stays closed, however many new reports come. The event is still on the live page.

## Not done

Pinned events are no incidents, since there are none yet. The torture does not handle incidents: a browser test takes one through a failover and a cut link, and a ledger test through a fork.

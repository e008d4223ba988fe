# A decision means the same at every node

## The problem

A decision names messages, each in a role: filed in a call's row, or heading a row without a call. The role depends on which other messages a node has. A site that held only Ana's correction showed it without a call, so its boat was noted on a role that the message lacks at the hubs, and her call stayed closed. It took no fault, and was one of the items that the fault runs had left untraced.
`conflict` looked only at the decisions on a row's first message, so two boats that were sent on two different messages left no mark.

## Options

| Option | Outcome |
|---|---|
| Drop roles, and let a decision name only messages | A message that is shown in two households' rows would be closed in both by one closing. Rejected |
| Move every decision with its message | A site's closing of a stray correction would count for a call that its staff never saw. Rejected |
| Move only objections: reopenings, assignments and answers that no closing has answered | Chosen. It can only keep a call listed |

`conflict` now takes one mark of each decision on the row, from any message.

## What the property found

`TestASitesAssignmentMeansTheSameAtTheHubsWhicheverMessagesItHad` gives a site any few of the hubs' messages. It failed at its first case before the fix, and then at case 452 with it: a decision claimed to have seen decisions that its row hid as another household's, so no conflict was marked. That claim was meant to keep hidden decisions from holding a row open, which hiding them does already. It is deleted, and 5,000 cases pass.

A site that had only the later message showed it as open after the hubs had closed the call, since it cannot tell whether the hubs also gave that message a row of its own. The hubs can, so they now say so with each decision that they pass on (`OnlyFiled`). Copying the decision into the other role was rejected: after a restore it would come home as a lapsed decision that the hubs never had.

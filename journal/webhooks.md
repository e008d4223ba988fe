# Webhooks

## The problem

A dispatch system had to poll to learn of a grave scene. Pushes must be signed, retried and survive a failover, and a dead receiver must delay nothing.

## Who the receiver is

| Option | Cost |
|---|---|
| A list of its own in the ledger | Roles, districts, redaction, restores, and revocations that outlast a rollback would each need a second implementation. |
| **A token with an address** | One field. Chosen. |

Nobody gets the token's own secret, so a backup still holds no usable token. The address and the signing key go when it is revoked, since revoked tokens are copied to the witnesses and the cloudlets.

## What is queued

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A cursor into the steps and the calls' journal | Scenes are a view of the present. No past entry says that a scene became grave, so each hub would have to keep the view's history. |
| No queue: push whatever is so now, and was not yet pushed | The smallest, and it stores no text twice. But a district that goes dark and returns while the receiver is down is never pushed. |
| **The same comparison, whose differences go into a queue** | Chosen. A full queue loses nothing that is still so, since the comparison finds it again. |

A change of the queue is harmless when it is repeated, or comes from a former leader, so it needs no version. A pass of deliveries takes one commit.

The price is that each push stays in the ledger, and in each hub's memory, until its operation is purged. A hub without webhooks pays nothing.

## What is news

- A scene's ID is that of its oldest open call, and changes when that is closed. So a scene is known by any of its calls.
- A first ranking often lacks a late cloudlet, and many districts have only one. So darkness must last a minute.
- An event at the last rank comes and goes. So it is remembered for 12 epochs.

The minute, the 12 epochs and the urgency of 20 are judgements, and were not measured against users.

## Order

In strict order, one push that a receiver refuses would block all others. With the grave scenes always first, a refused scene would do the same. So pushes go by how often they were refused, and then by type. A 502, 503, 504, 408, 429 or a broken connection counts against no push.

## What the simulator found

Its fault `receiver-down` keeps a receiver down through the other faults, and then expects every ranked event. One of its first four seeds showed two things:

- Each look read every grave scene's row from the index, though nearly none was new. A look now takes only the calls' IDs, and describes what it adds.
- After a restore no push got through. The HTTP client was a package's variable, which simulated hubs share, so the new hub used a dead one's connections. A real hub would not have, but each term now has its own.

The test on real processes, on a busy machine, found a third. A hub makes its API at its first request, and only that prepared the scenes. A hub that led before any request crashed at its first look, as each restarted leader could have.

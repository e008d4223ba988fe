# Words across a switch

## The problem

A cloudlet names its writers, and sends a writer's word once the hubs answer that they have called. After a switch the hubs knew only the callers whose calls were carried. So a word that waited at one cloudlet never reached its closed call at another. A cut link made that likely, but a sound one also holds such a word for up to 90 s.

## The options

| Option | Verdict |
|---|---|
| Carry the closed calls too | Rejected on paper. A purge would leave them all, since a large fleet always has a cloudlet away |
| The returning cloudlet lists its unheard senders | Rejected on paper. That is what naming does already, at a pace that leaves room for pleas |
| Look each name up in the ended operation | Rejected on paper. The leader would sort that operation's calls again for every cloudlet that returns. With 18-bit names and 10,000 callers, one name in 26 would bring back a stranger's call |
| Tell of closed callers as of any other | Rejected on paper. Cloudlets would send the closed words again, and all that those callers write for three hours |
| **Remember the callers, tell of them with exact bounds, and recall a call only when its word has come** | Chosen |

The next operation keeps each such caller's hashed key, and the time of the last message that each cloudlet had sent of theirs. A cloudlet is asked only for what lies between that and the switch. A late "this is not a drill" already made the leader quote an ended operation, so the same code brings the call. It arrives closed, and the word reopens it by the usual rules. Only the cloudlets that hold the call are ordered to fetch it, so that its receipt gets the next answer.

## What it costs

CPU time on a busy machine, one run:

| Closed callers | 5,000 | 50,000 |
|---|---|---|
| Reading the index at a switch, without them | 31 ms | 510 ms |
| With them | 48 ms | 590 ms |
| Taking them into the next index | 9 ms | 99 ms |
| Bytes for each, before base64 | 30 | 30 |
| One name from before the switch | 5 µs | 2 µs |
| Sorting the ended calls again, for each batch of late words | 1.0 s | 9.8 s |

Messages and names from after the switch cost one comparison of times. The hashed keys outlast a purge, and go at the first switch that no cloudlet is away for.

## Wrong guesses

- The recalled call was first closed "in 1970", as a bundle's copy had been. The property test found that a word over three hours after the call then joined nothing. The closing now has the time of the switch.
- A restore that loses the recall would have left the call at its cloudlet, which took it for sent. A denial comes again by itself, and a word may not. The cloudlet now sends such a call.

## What a model tester found

The first version tried to recall as little as it could, and each saving was a hole. The first row's script is `late_word`.

| Find | Cause | Now |
|---|---|---|
| No call came back if the word gave an address, if its sender had an open row too, or if the call was a possible plea. A call that its own cloudlet sent again lacked an address from another | Those cases were left out on purpose | Any new message from before the switch recalls its sender's closed rows. One that it does not reopen stays closed, and outlasts the purge |
| A restore across the switch forgot the callers | A backup knows nothing of who was away | It remembers them all |
| A real operation with one bad bit could never be purged (`damaged_ended`). That came with this design | The purge waited for a recall that always failed | It waits 12 s, and goes on. A drill's still refuses |
| A second switch dropped up to 37 of 150 recalls that were owed (`many_words`) | They were not carried | They are. Having the switch wait for them was tried first, and missed the words that came while it was worked out: 149 of 150. Carrying a drill's own denials too was wrong, since they reopened what their senders had played |
| A corrected call's receipt gave 404 (`corrected_receipt`) | Its answer was to the first version | The receipt follows the corrections back, and says that the call was seen |

Not tried: a word that waits as a drill begins, whose call would make an actor real, and the reopened call's team and notes.

## What is not brought back

A site's decision in a drill is dropped if its caller turns out to be real only after that site has followed the switch. So are the hubs' own. Whoever made it saw an actor's call, so its team may be one of the drill's, and nothing in the decision tells. The call comes back open and without a team, which is the safe side.

# Feeds that a TAK map and a proxy read rightly

## A closed call stayed on the map

crest sent calls as spot markers (`b-m-p-s-m`), and counted on their `stale` time. By a model tester's reading of ATAK's source, it never expires that type.
It also draws any unknown `b-` type, so events without a position stood at 0, 0. ATAK itself was not run, before or after.

| Option | Outcome |
|---|---|
| Keep spot markers, and send a delete task (`t-x-d-d`) for each closed call | A reader that polls without `since` needs every closing ever made, and merged or filtered rows too. One missed delete leaves a false call for ever |
| Send atoms (`a-`), which expire | Any way of leaving the feed clears the map, and so does a feed that stops. But a closed call shows as open for 5 more minutes |
| Both | Chosen. Expiry is the guarantee, and the deletes only make it prompt. So they need cover only the last 2,000 changes and 10 minutes |

An event without a position is now a task, which is not drawn. Each drawn event's remarks give the ranks that the map lacks.

## Links behind a proxy

The index of alerts built its link from the `Host` header and `X-Forwarded-Proto`. A proxy that sends neither looks just like a direct client, so the link
named the wrong host, and put the feed's token in an `http://` address. No list of headers can mend that, and a setting for the public address would be wrong until someone set it.
The link is now relative, which Atom allows, so it keeps the scheme, host and path by which the reader came.

An outside script for resolved events picks its markers by the type `b-m-p-s-m`, and so finds none now. A copy with `a-u-G` in its place is right. Keeping that type for events would leave every faded one on a map that had missed its delete task.

# Splitting the hub

## The problem

`internal/hub` had 53 files and 6,663 lines at its root, and one type, `hub`, with 124 methods. Any method could read any field, so a test of the disk's reserve built a `hub`, and so did a cut-off cloudlet's desk, with most fields nil. The rounds, the links and failover are all about to change.

## Options

| Option | Outcome |
|---|---|
| One shared struct of everything, which each new package embeds | Not built. It moves the files and keeps the coupling. |
| The six packages of the sketch | `edge` would have held the memos, the placement of the leader and every question to a cloudlet, about 1,900 lines with four jobs. |
| A package for each piece of state, whose struct lists what it needs | Chosen. Thirteen packages, and a root of about 600 lines. |

The moves were made by a script of renames, and then read. No test was deleted or changed in what it asserts. `test/hubs` and `test/outage` passed on the first run.

## What the split showed

- Six features each had their own way to reach the leader's links, through fields of the ranking's `asker`. They now share `edge.Router`. Their retries still differ.
- `Restore` and `Recover` needed only the roster and the witness. That is `membership.Keeper`, which works at a stopped hub.
- `recovery` and `membership` each need one answer from the other. `membership.Service.Run` takes it as a function.

The sketch's `commit` queue is new behaviour, so it is not part of this.

## The gallery

The guess was that an error of the gallery closed every link, since it ran in the leader's group. In fact `Lead` never returned one. There were two other ways for photos to stop rankings:

| Failure | Before | Now |
|---|---|---|
| A panic in any of its goroutines, or in the news that the ranker gives it | The process ended | It is logged, and leading photos begin again after 5 s |
| Its folder cannot be made or read | The hub did not start | It starts with no photos, and makes the folder when it can |

Both show as `photos-failing`. A damaged `gallery.db` of the first releases still stops the start, since going on would drop photos that exist nowhere else.

## A hub that is behind

Calls and incidents each waited for the leader before a 404, and photos, events, districts, tokens and past rankings did not. Now every route's 404 waits, and the handler runs again. A handler opts out with `surelyNotFound`, so a new route is safe by default. The cost is one poll, about 200 ms, on a 404 at a follower. "No ranking yet" stays a 404, as clients poll for it before any hub leads.

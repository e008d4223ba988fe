# Rebuilding what a webhook remembers, and how it sends

## The problem

Model testers showed fourteen faults on real processes, in two kinds: [a webhook missed or repeated scenes](bugs/bug-webhooks-miss-and-repeat-scenes.md), and [one push held up others](bugs/bug-webhooks-stall.md). A model's review sketched a design. This says where it was kept and where not. Only the chosen options were built, unless an entry says otherwise.

The invariant: once all is quiet, each scene that wants a team has been pushed at its present address, since any of its calls was last closed or handed back. A look that follows no change pushes nothing.

## What makes a scene new

| Option | Verdict |
|---|---|
| A row's version | Every note raises it, and a scene turns grave by waiting, with no new version. |
| The call's ID, with its last closing or release (the sketch) | Mends quick reopenings. But if one push names two calls, and one then moves to another house, both are "told". With the destination left out, the property test fails. |
| Let each push vouch for only one scene | The call that moved may be the one that keeps the push, so its new address is never sent. |
| **The ID, the last closing or change of owner, and the destination** | Chosen. It needs no memory but the set of keys. |

The destination is the call's house or building, or a 100 m block for a bare pin, or its scene's for a call that gives no place. So a scene is pushed again when it gains or corrects its address. That is a second push with the same scene ID, and without it a boat goes to the wrong house.

One told call makes a scene known, so that a second household at an address is no news. That would hide the return of one call among several. So a call that has come back must be told itself.

Keys that the release before stored have no standing. The first look gives them one, without a push.

## A reopened scene that had a team

The row keeps its former owner. The first attempt, "Rebuild what a webhook remembers, and how it sends", pushed any scene with a call that was reopened and unread, with its `owner`. The testers' recorder flagged 9 to 12 such pushes in each of three runs, as scenes that somebody has. One large scene was pushed seven times while other teams were at work there.

A new type of push would be ignored by the programs that exist. So the scene is pushed only if no team is left but those from before a closing. Its `owner` is then empty, and those teams are in `former_teams`.

## Room in the queue

The sketch dropped the least grave untried push from a full queue. But a new leader cannot know what was tried, and dropping a push that was seen gives its scene a second ID. It is also seldom needed: each delivery makes room, and the gravest takes it.

Two cases remained. A scene that is graver than all that wait is let in beyond the 1,000. Pushes that the receiver refuses while it takes others count for no room, or 1,000 of them would shut the queue for three days. A second bound of 10,000 holds for all.

A push whose scene has ended is withdrawn only if this leader queued it and has not tried it. One that was tried is repeated until it is taken.

## Sending

| Option | Verdict |
|---|---|
| Four at once, one of them for first attempts (the sketch) | A receiver that takes one push at a time, in 3 s, would time out on the fourth. Scenes would fill every place, and starve a dark district. |
| **Two lanes for each type, and the next attempt begins when the last ends or is 2 s old** | Chosen. A quick receiver gets each lane's pushes one by one, and a push that hangs costs the next 2 s. |

Retries go gravest first while the receiver takes pushes. While it fails they take turns, since it may fail only on the gravest. Its first success ends every pause, but for the pushes that it has singled out.

`Retry-After` pauses the whole webhook only with 429 or 503, which speak of the receiver and not of one push.

## Numbers

All are from a shared machine with a load of 100 to 200 on 32 cores, so they are upper bounds, and the old figures are the testers'.

| | Before | After |
|---|---|---|
| The slowest page of scenes, among 60,000 calls with one webhook | 3 to 5 s | 0.1 s |
| A dying caller's push, behind a muted device's 1,200 pleas | Over 120 s | Under 1 s |
| Scenes pushed among 30,000 | 8 to 10 a second | 7,200 in that run, near the 100 a look |
| A look that finds nothing new, among 6,000 grave scenes | | 14 and 52 ms |
| The same among 60,000 | | 247 and 288 ms |

`BenchmarkAWebhooksLook` gives the last two. A look builds every key, and copies the set of those told. It holds the scenes' lock only to copy their pointers. It then rests four times as long, and at least a second.

# Settling the promises

## The problem

A model that wrote none of crest listed every promise of the manual at 21001be6. It found 22 places where pages contradicted each other or the project's requirements, and 35 promises that were weaker than at 2a105fa. Some had been weakened to fit a bug. Others had only fallen out when [the manual was cut](cutting-the-manual.md).

## Options

| Option | Why not, or why |
|---|---|
| Put every old sentence back | Some are untrue today, and a commander would plan by them. |
| Keep each exception as a limit of its promise | A bug then looks like a design, and nobody fixes it. |
| **Check each. State what holds, and call the rest a bug** | Chosen. [The promises](../docs/promises.md) say "open bug" where a limit is one. |

*Ran* below means that a model tried it on real processes at e18de01c: three hubs, three cloudlets and a mirror, with epochs of 10 s. *Code* means that it only read the code or a test.

## Contradictions

| Subject | Outcome |
|---|---|
| Only summaries cross links, but quiet cloudlets send a vote for each report | A vote has no text, photo or sender's ID. The page on exactness says what crosses, and the comparison keeps the missed goal. |
| An ID means one event for ever, but a few turn into another | Promised. `row-joins-far-scenes` is open. |
| Every ranking is exact, but a sample can miss a group | The claim covers districts and crowded squares. Both misses are open bugs. |
| A budget is never exceeded, but for three cases | Promised. The three are open bugs. |
| A partial ranking never passes as complete, but some clones and rollbacks do | Promised. Their input is the same as a sound cloudlet's, as the known issues say. |
| A test on up to 1,000 machines | [626dc8b ran on 1,000](many-machines.md#a-thousand-machines). Later builds have run on far fewer, with many cloudlets on each. |
| The token of a hub that is cut off for a week | It writes `spare-token` (code). One page says so. |
| A "no" takes a possible plea off the list, or to its end | To its end, and out of the count (ran). The page on SMS was wrong. |
| A tick waits for no other call | It waits for the dying, and the 5 s stand. A wait behind rankings on demand was [never measured](many-requests.md), and would be a bug. |
| Every call reaches the hubs, but a crowd's as a count | Both pages now say so. |
| One `id` has one receipt for ever, and every report counts | Each within its operation. |
| A receipt says nothing untrue, but an away cloudlet's says "exercise" | Promised. `away-form-says-exercise` is open. |
| What a feed reads | Also incidents with their owners, and the fleet (ran). The table of roles was wrong. |
| Districts' rankings come with photos | Promised for every ranked event. A district's come when it is read, and one that goes dark first is an open bug. |
| A backup has no keys | It has the webhooks' secrets, and so has a stolen hub. The steps after a theft lacked new secrets. |
| A busy cloudlet gets the whole catalog, or a part | Either (code). One page says so. |
| A timely cloudlet is never left out | Promised. `busy-cloudlet-slows-a-failover` is open. |
| The README's figures of grouping | They are those of the page on performance. |
| The sizes of machines leave room | They did not: hubs reached 2.2 to 2.5 GB against 2, and a cloudlet 280 MB against 256. The guide says 4 GB and 512 MB. |
| A silent leader is replaced after 1 s or 2 s | The pages say "within seconds", and the link's notes have both cases. |
| A new reader adds 4 MB or 8 MB to a patch | The measured patch had 11.35 MB in all, and both pages go by that. |
| A scene quotes its gravest message, or its first | The gravest, on Live and in the briefing too (code). |

## Promises that hold, and are back

| Promise | Check |
|---|---|
| A hub's cloudlets are back two round trips after its restart | `link.TestCloudletsReturnAfterAHubIsKilled`: 0.9 to 1.5 s over 600 ms, and 11 s after an hour's outage. |
| A cloudlet links only to its hubs and neighbours | Code. It also reaches its own mirror, post and gateway. |
| A correction holds from the next ranking | Ran. |
| A later place or contact fills the row from another cloudlet | Ran, by the API. |
| A call's withdrawn photos are not served | Ran. |
| A notice ends on time at a site that is cut off | Ran, with all hubs frozen. |
| Only a feed's token works in an address | Ran: a viewer's and a commander's get 403. |
| A district's notices reach only its cloudlets | Ran. |
| The authority's key is discarded, and the ledger holds no token | Code. No token was in any file of the nodes' data. |
| A hub is ready only while fresh, writable and on time | `monitor.TestAHubWhoseRankingIsOverdueIsNotReady` and its neighbours. |
| A ranking names every cloudlet that it lacks | Code. A cloudlet that is enrolled late in an epoch is in the fleet from the next, and `crest enrol` prints which. |
| An SMS receipt comes at most every 10 minutes | Code. A pause that doubles keeps that. |
| Everyone's first call goes before anyone's second | Code. The dying and the ticked go before both. |

## Promises that stay, and that an open bug breaks

- Every ranked event gets photos and texts: not a district that goes dark unread.
- A cut never moves a report: reboots without a link can.
- A ranking comes within 5 s, and a timely cloudlet counts: not at a starved hub, on full budgets or at a busy failover.
- An ID means one event, and a split is announced once.
- Missing reports never merge or split an event: that protection fades after a few windows, as it did at 2a105fa.
- A district's ranking is exact: not for an event that began in the last seconds.
- A ranking on demand takes two to five round trips: not if dozens are asked at once.
- A plea makes a call: one in seven does not.
- A site's own board knows the hubs' events: a quiet one knows only some.
- Carried reports never count twice: a phone can, after a lost disk.
- An all-clear marks its row: not from another cloudlet (ran). A later place fills it: not by SMS or import at another, as the manual said at 21001be6.
- A caller's message at another cloudlet waits 25 s at most: now 30 or 90 s.
- An answer is texted until the gateway takes it: one that is refused with 400 is dropped once a newer has gone.

## Limits that are no bugs

- A drill's late reports rank in no real operation, and a later operation gives an `id` a new receipt.
- A restore loses what came after its backup, and says so. It and a full disk end the revising of earlier rankings. The longer list of what to redo only names more of it.
- A ruling misses an epoch whose learning has begun. That is the last 10 s, and up to two minutes in a large fleet. Its receipt names its epoch.
- Quiet cloudlets' budgets do not limit the catalog's growth, since they do not get the catalog.
- `crest hubs remove --force` can give up a dead hub's file of history. Without the flag it refuses.
- A copy of the calls gets 410 in more cases, each of which would otherwise leave it wrong.

## The guides

A model ran the README's commands in a fresh clone, and the guides' commands on that cluster, from `init` through tokens, districts, imports, bundles, a change of hubs, three operations, a purge, `verify` and a restore. All did what their pages said. It did not run `install`, systemd, an upgrade, a radio, Kannel or Twilio.

The changelog's list for this release went from 1,380 words to 330. [bugs/](bugs) has the single fixes, and those that a program can notice moved to the table for upgrading.

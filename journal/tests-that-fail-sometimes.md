# Tests that fail sometimes

## The problem

Two tests that had passed on every earlier run failed together in CI. With some 80 tests of real processes, a failure rate of one in a hundred
each would fail more than half of all runs. So the whole suite was run in a loop on a machine with a load average over 100, and each failure was traced.

| Test | Cause | Whose fault | Fix |
|---|---|---|---|
| The short torture | An emptied cloudlet's log had grown past its old cuts. A `Learn` step replayed from it passed, but left another catalog, and `crest verify` blamed the next ranking, which did not count that cloudlet. | The product's | The doubt lasts until the next checkpoint. |
| A ranking on demand names a cloudlet that has just gone | With light leaders the hub holds every vote from the second epoch on, and rightly answered in full. The test passed only if its reports all fell in the cluster's first epoch. | The test's | Heavy leaders, and a settled cluster. |
| The short torture, 4 runs in 60 | A report that repeated its unlisted landmark's name was taken to name another place, and lost its position. An event learnt from it alone had none, and a ranking for an area left that report out. | The product's | The landmark places it. |
| Every page fits every screen | The board finished drawing a past epoch between a change of address and its event, and put the old address back. A click was lost. | The product's | A view is dropped if the address has moved on. |
| An upgrade from a backup | A photo that was hidden only by its ID came back as a smaller preview, with another ID. | The product's | It stays hidden at any size. |
| Every page fits every screen, again | Some of 75 photos never showed, while the board had lost its hub. A fetch that failed was tried again only at the next ranking. The cause of the break was not found. | Partly the product's | It is tried again each second. The browser tests wait a minute, and CI runs fewer packages at once. |
| Folding ignores normal forms | The property tests drew a new seed on each run, and this one drew a Greek symbol, which no word holds. | The test's | Fixed seeds, after a wider search. |
| A disk swapped under load | The cloudlet came back as `data-lost`, in a run that took 39 s to reach what takes 5. That is right if its mirror had fallen behind, for which the test skipped, but only at its end. No log was kept, so this is not proved. | Probably the test's | It checks before each swap. |

## A wrong guess

The second failure was first put down to `SIGSTOP`, which returns before a process's threads have stopped. `Pause` now waits for that, but it was not
the cause: the next loop failed the same test under a cut and a kill too, all in the same second. Tests that share the wall clock share the phase of
their epochs, so failures that come together point to the phase.

## A replaced hub seemed to go back

`TestEveryHubIsReplacedAndTheFleetUpgradedUnderLoad` failed once in the whole suite at 27d67514: "h1" went back by one epoch, just as its replacement ended. The torture names a hub by its place, so it compared the old hub's last answer with the new hub's first.
The promise is that no one hub goes back, and the manual says that a reader who changes hubs may get an older ranking. The record was not kept, so this cause is inferred from the time.
The record now has each answer's `Crest-Hub` header, and the judge orders answers by that. If one hub did go back, the test still fails.
A second model rejected the first version: a new hub's first answer went unrecorded if it equalled the old hub's last, which would have hidden its going back. That answer is now recorded, as the checker proposed.
It also found that this test's five minutes of slack turn off the check that bursts of requests are answered. That is not changed.

## A restart during an export

`TestDistrictsAtNodesThatWorkApart` failed once in three full runs, on a busy machine: a killed cloudlet came back, found its folder locked for over 500 ms, and exited. By the code, the holder was the test's own export, which reads a stopped cloudlet's folder. An operator's would do the same. A starting cloudlet now waits up to a minute for readers, and still refuses another cloudlet at once.

## Four tests that failed once on a starved machine

Each ran 15 times at 21001be6, on five cores that other work shared, at a load of 50 to 200.

| Test | Failures | Cause |
|---|---|---|
| `TestAPatchGoesOnWhereAKilledCloudletLeftIt`, `TestAReturningCloudletDoesNotTryACancelledRelease` | One each, in the same run | Both waited their minute in vain for a patch, while the hub went on ranking in under 0.2 s. Making one took about 10 CPU-seconds. So starvation is the likely cause, but the logs do not prove it. |
| `TestAnEventsReportsComeInPagesFromAnyHub`, `TestASiteWithoutALinkIsServedByHand` | None | Not traced. |

The first two failed again in a full run, at a load of 250. No limit was changed, and the product was made quicker. Between stripped programs of 75 MB, two thirds of the time went to indexing the old one, three times over.

| Every so many bytes are indexed | Making a patch from 21001be6, s | Its bytes |
|---|---|---|
| 2, as before | 12.6 | 409,773 |
| 4 | 6.1 | 413,701 |
| **8** | 4.4 | 422,948 |
| 16 | 3.9 | 444,650 |

Each ran once. A machine that is starved three times as badly can still fail those tests.

## Two tests that raced with the product

| Test | Cause | Fix |
|---|---|---|
| `TestCloudletsOnTCPAreCountedThoughOneCannotReachTheLeader`, one run in four | It waited for a partial ranking after its cut. But a cloudlet is back through a follower in under 3 s, so none need come. A probe that looked 3 s late found none in 17 of 24 runs. The first guess, a link that had gone through a follower from the start, was wrong in all 24. | It waits until the cut has swallowed bytes, and then has reports from both cloudlets counted. A second reader found it as strict. |
| `TestInABrowserAnAddressOutlastsTheQuestionAboutDanger`, once | It waited for a field that the form before the receipt has too. | It first waits for the receipt's own button. |

## The torture of every fault, twice

`TestEveryKindOfFault` failed in a full run at 362eb3b7, because no ban had been tried. It then ran nine times, side by side, to trace that.

- **The admin was stuck.** It asked for a photo that a restore had lost. The gallery waited a second for that photo, and the API then asked the leader and had it wait again. So the 404 always came after the client's 2 s, and the client retried until the faults ended. One of the nine runs showed the same.
  The gallery no longer waits for an unlisted photo, since the API's second look does that job. The test is unchanged.
- **One of the nine broke `exact` and `asked`, and is not traced.** In one partial ranking, two reports of one phone at p001 did not count, where the judge expected them. Both were among ten that p000 was then counting for p001, as carried copies. `crest verify` passed that ranking, so either the copies had not reached p000's cut, or the judge is wrong about them.

## That torture again

The wrong ranking was real: [a rule that spans uncarried reports](bugs/bug-span-drops-uncarried-reports.md). The failure of `TestFromADrillToAStorm` was real too: [a race for the trace](bugs/bug-restore-overwrites-the-trace.md).

The same torture then ran 18 times, three at once on eight cores that other work shared. Fourteen kept every promise. Three that ran together at a load of over 200 all broke `counted` and `recovers`, and nothing else.
In the one whose logs were read, the leader took 1 to 4 s for each step of a 1 s epoch, for 100 s. Its backlog grew meanwhile, and was shrinking fast when the torture's two minutes of patience ended. So no hub was stuck, but a machine that is starved so badly still fails this test.

The fourth failure had two flags. `called` was [a real loss](bugs/bug-grave-call-leaves-its-words.md). `counted` was the judge's fault: after a restore it wanted an event announced as late in a missed epoch, though the last ranking before that epoch had shown it. The judge took the epoch just before for the neighbour, even if that had no ranking yet. It now takes the nearest one that had, within the window, as the product does.

`TestAPatchGoesOnWhereAKilledCloudletLeftIt` passed about 15 times after the patch was made quicker, some of them on a starved machine. It failed once, because its source was edited between the test's two builds.

## A crowd that was learnt too early

`TestACrowdAndAFloodBuryNoHousehold` failed in CI because 200 of a crowd's 300 calls had travelled one by one. Eight runs side by side all failed, so I took it for a regression, and a bisection blamed a change to the search.
Both were wrong: runs that start together share their phase in the epoch. Started 0.17 s apart, one of twelve failed on the commit before any of those changes.

A print showed that the cloudlet's catalog gave the event the weight of two or three reporters, which is no crowd's. So a learning cut had fallen among the first 20 reports, and the other 280 rightly travelled singly.

A second reader objected that the test had already waited past a later learning. That is true, and **why that one left the weight as it was is not traced.** With the cut placed among the 20 on purpose, one run of twelve failed, and none of sixteen that waited two or more further rankings. A guess is that a learning on a busy machine goes without the slow cloudlet, and may then only add to an event. No call is lost either way.

The test now saves the 20 in one batch, so that no learning sees only some, and waits two more rankings. Its limits and reports are the same.

A third reader found that form less strict, since it no longer meets the stale weight, which may be the product's fault. So that is an open bug, `crowd-keeps-a-light-weight`. Its marked test has the old reports, wait and limit, and showed it in 9 of 80 runs. A form that always learnt the event from three reports did not show the bug in 40 runs.

## An image that lost more than rankings

`TestHubs`, "a lone hub put back from an image gives no revision twice", waited in vain in CI for a lost epoch to be ranked again. The failure showed only the log's last 5,000 bytes, which were routine. A failed test now prints the log without its runs of routine rankings.

With 24 at once on a starved machine, 12 of 144 runs failed, in two ways.

- **The hub had begun a new incarnation.** Its cloudlets had linked late, so its first rankings were partial. Their revisions came after the image, and announced the event as `late`. The cloudlets remembered that, so the hub rightly declared a restore, whose lost epochs stay 404. The test's premise, that only rankings are lost, did not hold. CI's log fits this: it ends with prompt rankings and no backlog.
- **The missed epochs came too slowly,** where a step took half a second of a 1 s epoch. In one log the first came after 20 s. That is not traced, and it is not changed.

The test now takes its image once every epoch has a complete ranking. With both cloudlets paused for 8 s on purpose, the old order gave a restore in 12 runs of 12, and the new one in none of 12.

## Every test of processes, repeated

They ran in a loop on 12 cores that other work shared, at a load of 60 to 500.

| Test | Cause | Whose fault | Fix |
|---|---|---|---|
| Decisions that only one hub still has | [A parted hub exited on a step](bugs/bug-parted-hub-exits-on-a-step.md) | The product's | It gives way |
| Six, with "address already in use" | [Two cursors of ports](bugs/bug-two-cursors-share-ports.md) | The product's | One cursor |
| A retired cloudlet's possible pleas, twice | Its 80 texts were saved so slowly that all travelled | The test's | One batch |
| Earlier reporters and a carrier | The event left a window of 4 s before the test looked at the latest ranking | The test's | It looks at every ranking. So do three tests of bundles, and four of incidents begin once the cluster ranks |
| A flood across an edge, in process | Twelve packages' property tests drew a new seed each run. One draw in 3,000 parts the flood, wherever the edge is | Both | A test requires the fixed seed of every package. That draw is the open bug `even-flood-parts` |

These failed only at a load of over 250, and are as they were:

| Test | What ran out |
|---|---|
| Three upgrades of `test/hubs`, and the torture with an upgrade | A minute, or two. A patch takes 6 to 8 CPU-seconds on one core, over half of it in lining the programs up |
| Sixty-four commanders; an event's reports in pages | The client's 20 s; the hub's wait for a cloudlet's page |
| Districts under faults | Its only token was made but not answered in 2 s, so no ban was tried |
| A drill is purged, once | A file still held the drill after a minute, with the hub 12 s behind. Not traced. The test now names the file |

Later runs, at a load of 60 to 250, had these results. In some of them each node was also stopped for 0.2 to 1.5 s, about once in 40 s, and over 800 times in all.

| Package | Whole runs | Failed |
|---|---|---|
| `test/hubs` | 5 | 1 |
| `test/outage` | 3 | 0 |
| `test` | 5 | 0 |
| `test/deploy` | 3 | 0 |
| `hub/board` | 3 | 0 |
| `lab/torture` | 1 | 0 |

The one was `TestCloudletsOnTCPAreCountedThoughOneCannotReachTheLeader`. Its leader was stopped for 1.1 s, so another hub was rightly elected, which the test takes for a handover. It is not changed. So few runs cannot show a failure of one in a hundred.

## A decision that was sent twice

`TestAHubInAMinorityRanksWhatItReaches` failed once in a full run at 48d2fb34: a call had been acknowledged twice. The hubs had just lost each other for a few seconds on the busy machine. The rig sends a decision until it gets 200, and had no `Idempotency-Key`, which the manual asks for.
That a try was committed but not answered is inferred from the log, and was not staged. The rig now sends a key. No assertion, limit or workload changed. Nobody else has read this change.

## Two more in the next full run, at 2d3a6b8b

- **`TestDeployments`, webhooks through a failover,** said that a feed was sent personal details. It looked for "555" anywhere in the pushes, which a time's or an ID's digits can give by chance. The push was not kept, so that is inferred. It now looks for 555 beside either other part of the number, in any punctuation, and for the address as before. Nobody else has read this change.
- **`TestInABrowserUnsentTextOutlastsBackWhileTheCloudletIsDown`,** without scripts, found the form empty after Back. It then passed 200 times beside that run's load. **It is not traced, and not changed.** A guess: without scripts only the browser keeps the text, and it had not yet noted the form when the error page came.
## A second reading of those changes

A model that wrote neither change read both.

- **The outage tests' key is as strict.** It is drawn once for each decision, so two decisions stay two, and no assertion changed.
- **The search for a leaked number was weaker.** A push with "555" alone, or "504-[phone]", would have passed. The chance was real: in one run the epoch was 1799601355, and times have nine more digits. The test now takes the cluster's ID, the epoch and the times out of a push, and looks for each of 504, 555 and 0142 in all the rest.

The same mistakes were sought in every test, by listing each POST inside a wait or a loop that sleeps, and each short number that is looked for.

| Where | What could happen | Change |
|---|---|---|
| `test/sms` | An answer was repeated without a key, and so could be texted twice | It has a key |
| The board's clusters | Rulings were repeated after 2 s without a key | They have a key |
| The board's clusters | A token whose answer was lost could never be made again | The rig revokes it and makes another |
| The purge of a drill | A note was sent once, and its status ignored. One run in 66 met an election | It is repeated, with a key |
| Notices, decisions at a mirrored site, reports | A repeat changes nothing that the test looks at, or has an `id` | None |
| "4512" and "555" in the API's and the board's tests | Their hub has a fixed clock and fixed IDs | None |

## Three suspects, staged

**The empty form** was [traced](bugs/bug-back-loses-the-last-words.md): the test sent within a second of typing, and the page's process stood still. With scripts the product now prevents that. Without scripts it cannot, so those two tests first have the browser note the form, which stands for a person's second before Send. They no longer try the browser's own noting of a form as it leaves. They still fail if the page is `no-store`, or has `autocomplete="off"`.

**The two tests of cloudlets on TCP** took any new leader for a handover. They now read the hubs' logs, and fail at any handover to the wrong hub, even one that is over before they look. A wrong leader without a handover fails them too, unless some hub's `/healthz` was silent for 0.7 s, which only a stopped process or a starved machine brings. Eight runs passed through 67 pauses of 0.3 to 1.6 s.

**The purged drill** was the product's fault. With each node paused about every 12 s, one run of 66 with three hubs left the drill's event in every hub's running ledger, and in one hub's outbox. By the files, that hub had ranked by itself during the election at a switch, and had sent the event home.
That cause is inferred: no failed folder was caught. Once such a hub no longer ranked a cloudlet that is still in the drill, 65 paused runs passed. At the earlier rate, over a third of such series would pass anyway.

## Whole packages, with pauses

Each node was paused for 0.3 to 1.6 s about twice a minute, at a load of 90 to 170.

| Package | Pauses | Failed |
|---|---|---|
| `test/hubs` | 184 | None |
| `test/outage` | 391 | The two below. Five more could not build, because their source was changed meanwhile, and passed afterwards |

- **`TestFromADrillToAStorm`** then failed in two of three runs with three hubs and no pauses. Its actor's correction says "this is real", which had just begun to fetch that sender's call from the drill. The test wanted one call in that row, and so passed only if it looked first. It now waits for both, also after the restore. A model that did not write that change found it as strict, since each row's count is still exact, and it passed four times with one hub and with three.
- **`TestSixtyFourCommandersAskAtOnce`** ran out of its client's 20 s at a load of 170, with a hub taking up to 19 s for an answer. It passed once at about 100. It is not changed.

## A revoked key after a whole loss

`TestHubs`, "a lone hub that lost everything", failed once in a full run at dd2f1ac6, beside other work at a load of about 300. The revoked cloudlet was counted.
With epochs of 1 s, the restored hub gave the cloudlets 5 s to say what they remember. The only one that knew of the revocation called after 8.7 s. It had also needed 5 s at the test's start, so it was probably starved.

The test is unchanged. The hub now waits at least 12 s, and with true epochs a minute as before. That costs up to 7 s more at such a start while a cloudlet is absent. The slow call was not staged, and a slower one would still be missed.

## A lone hub's image that lost a call

`TestALoneHubFromAnImageNoticesThatItLostACall` failed once in a full run at fbd472fd: the hub never said that a cloudlet remembers more.

The test took any change of the cloudlet's memo for a memory of the call. A print in 150 runs beside load showed that the memo was one fact behind the image in 20. In 13 of those it was still behind when the test read it for comparison. If it then catches up before the call's edition comes, the wait ends, and the cloudlet truly knows no more than the image.

That order did not come in those 150 runs, so **the failure is explained, but was not seen again.** The test now waits for a memo with more facts than the image has, and asserts the same. It passed 300 runs of 300 beside load. If it fails again, the hub has missed a loss.

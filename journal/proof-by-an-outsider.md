# The promises, checked by an outsider

A model that wrote none of crest listed its promises, recorded real clients under faults, and checked the record. It also ran every script that earlier testers had left. It fixed what it found, so it is no outsider to those five fixes.

## What it found

| Bug | Found by | State |
|---|---|---|
| [A holding cloudlet's calls reached no hub](bugs/bug-held-pleas-and-operations.md), in any operation but the first | Tracing the next | Fixed, df57e020 |
| [A real plea that was held during a drill was lost](bugs/bug-held-pleas-and-operations.md) | 1 of 20 simulated seeds, run to try a stricter judge | Fixed, df57e020 |
| [Possible pleas were dropped while a cloudlet ran on an older folder](bugs/bug-older-folder-drops-possible-pleas.md) | The recorder's last runs | Fixed, 1a4d03fd. **The check was not repeated after this fix** |
| [A closed call came back open in the next operation](bugs/bug-closed-call-reopens-in-next-operation.md) | The recorder | Fixed, 280ddc4c |
| [A quiet cloudlet never took up new rules or places](bugs/bug-quiet-cloudlet-keeps-old-words.md) | An old script | Fixed, a5641a78 |
| `drill-keeps-unranked-reports`: a real operation's last reports go on to a drill, which ends before it has ranked them. No ranking then counts them | The recorder, 28 reports in one run | **Open.** No cut may lie below an operation's floor, so keeping them needs a change to the rounds. No fix was tried |
| A receipt said for 100 s, until the run ended, that the hubs lacked a call. They had it after 2 s | The recorder, once | **Open, and not traced** |
| A webhook misses an event that is ranked for under a second, between two revisions | The recorder, 4 runs | Open. It looks once a second |
| After `--carry` or a restore, each author's first decision on a row with several messages is refused, once at each hub | The recorder, which changed its `by` each time and so was refused for ever | Left. The version that was seen may be of another history |

## The method

The recorder is Python, shares no code with crest, and is not in this repository. It runs unchanged processes: 3 hubs, 6 or 7 cloudlets and 2 mirrors, with 10 s epochs, behind lossy 400 ms links. Every third link has a budget of 12,000 bytes. It writes down each request and reply, and its checker counts each ranking again by a model of its own. A seed fixes the choices, but not the timing.

Earlier rounds had given it citizens, callers, dispatchers, staff, rulings and 23 kinds of fault. It now also has:

- People who send possible pleas, singly or 75 at once, and answer yes, no, with an address or not at all.
- Households that share an address, a dispatcher of scenes, and three crews.
- Four webhooks, whose receiver drops, refuses, redirects or hangs.
- Surges that turn a quiet cloudlet busy. They are no fault, so they excuse nothing.
- A leader that dies or freezes within 0.4 s of a cut, up to three times in a row, or just after a follower was restarted.
- A second kind of run, through five switches of operation, with drills, `--carry`, exports and purges. Each switch meets a fault. People write by the API, the form and SMS.

## The promises

These are the brief's, and those of the manual at 21001be6. The last column is what the record cannot show.

| Promise | How the record is checked | Not judged |
|---|---|---|
| An acknowledged report survives, and counts once, also if carried | Each receipt against the exported logs, and each origin against the steps | Power cuts |
| A correction replaces its report at any cloudlet | A model of versions | |
| A ranking equals the centralized one: the region's, a district's, a provisional one, one on demand | An independent count, `crest rank --steps` and `crest verify` | The halves of a split. Parts of the catalog, since this one is small |
| A cut holds what was acknowledged before it, and never moves | The clients' own clocks | Wrong clocks |
| A ranking that lacks a cloudlet says so, in every format | JSON, CSV, GeoJSON and CAP | KML, CoT |
| Every saved report counts in the end, and what that reveals is announced | The steps | |
| A rolled-back or cloned cloudlet is not counted unnoticed | Its receipts against the cuts | |
| IDs are stable and never reused. Each merge and split is announced | Each ID against its true event | Events that are hard to group |
| A revision is the same everywhere, for ever | Every reading of it | |
| A ruling holds once, from its epoch. An incident keeps its notes | A model of rulings | |
| A photo shows only under an event that counts it | Each photo is known by its size | |
| No link exceeds its budget, to all hubs together | The relay's log of packets | TCP |
| No fault crashes a node. Every hub can be replaced | | Upgrades, full disks |
| A ranking comes within 5 s, or 10 s if a hub has failed. A healthy cloudlet is counted | Where no other fault is near | |
| A viewer learns no sender, and a district's token nothing of another | A search for the clients' marks | Revocations |
| A call and each decision reach every hub once. A closing covers only what its author saw | A model of decisions | Crowds, floods |
| A receipt says nothing untrue, and an answer reaches only its sender | Each reading of a receipt | Answers by SMS |
| The sender of a possible plea is asked. A yes makes the call, within 5 s. Otherwise it is listed, the likeliest first, counted, and fetched when read | Each message's mark against the rows | Other languages, and which texts are doubtful |
| Each open call is in one scene, the same at each hub, with its calls' owner. News is flagged, and a second team needs `despite` | The scenes against the rows and the true addresses | `nearby` |
| A crew reads only its own, and closes no word that a commander has not seen | What each commander had read | |
| Rankings are the same whether a cloudlet is quiet or busy. Each form offers the newest places | The count above, and the forms | |
| A push is signed, true, retried under one ID, redacted by its role, and never missed | The receiver's log against the rankings and scenes | Expiry, full queues |
| A real call stays open through any switch, with its ID, owner and notes. Open calls stop a switch without `--carry` | Each mark against each operation's rows | Restores |
| A drill is marked, and nothing of it shows in a later operation | Receipts, headers, alerts, pushes and cuts | |
| An ended operation can be read and exported. A purge leaves no text | A search of every file | Compressed files, so most of a hub's |
| 400 cloudlets, 2 million reports an hour, flat scores, one event under many names | | All of it. [performance.md](../docs/performance.md) has those |

### Can the checks fail?

A script plants one lie at a time in a copy of a record.

- **All 45 new lies were caught,** 29 in the first kind of run and 16 in the second. Four were missed at first. Three showed that the checker skipped any call sent near a switch, and one that it never judged a dark district. Both were mended.
- Of the 21 earlier lies, 16 were caught at once. The script had planted most of the other five in a row that is now read twice. After that was mended, four were caught in at least one of two records. **A conflict that is not marked was missed** in both of the tries that had a case, and a lost undo in one of two.
- Lies are planted in the record, not in the product. The check of the form's places was written after its bug was fixed.

## The scripts

| Commit | Scripts | Right | Not right |
|---|---|---|---|
| 21001be6, 16 at once, at a load of 100 to 300 on 32 cores | All 390 | 380 | 10 |
| 21001be6, two at once, on five cores that were a third to half idle | 8 of those 10 | 7 | 1 |
| 9ce6ef96, at a load of 60 to 340 | The newest 23 | 19 | 4 |
| The same, stopped for lack of time | 263 of the other 367 | 252 | 11 |

At 9ce6ef96, the four, and three of the eleven, ran out of time or were late, and were right when run again. `refusal_kept` could not send its reports fast enough, twice. `mesh_one_terminal` was late twice (14.5 and 18.6 s), and `thin_hub_line` was right the second time. The five that upgrade a fleet ran out of time, and were not run again. The machine was never idle, so **load is the likely cause of these, and is not shown.** The parts on pleas, readers and files, and some of those on members and upkeep, did not run. This table has the ten at 21001be6:

| Script | Cause |
|---|---|
| `landmark_joins_households` | The quiet cloudlet's bug. It is right with the fix |
| `gazetteer_holds_ranking`, `mesh_one_terminal` | Load. Their worst rankings took 8.6 and 11.0 s, and then 0.7 and 1.4 s |
| `overlapping_backups_leave_none`, and four that upgrade a fleet | Load. Each ran out of time, and was right with the same programs on freer cores |
| `cot_keeps_resolved_event` | It looked for the CoT type `b-m-p-s-m`, and events are now `a-u-G`. A copy with that type is right |
| `away_cloudlet_runs_cancelled_release` | It was first put down to load, wrongly. It holds an upgrade back with a disk of 0.25 GB, and its release now fits there. A copy with 0.2 GB is right |

Another model read both copies.

## Every run of the recorder

| Seed | Commit | Faults | Reports | Rankings | Flags |
|---|---|---|---|---|---|
| 9001, 9002 | 21001be6, with the earlier recorder | 20, 12 | 4,018, 4,003 | 87, 71 | None |
| 1 | 21001be6 | 5 | 1,239 | 32 | Six kinds, all of the new checks' first draft (below) |
| 101 | 21001be6 | 14 | 4,587 | 96 | Three kinds of the same. An event was not pushed while the machine stalled (load 300, 46% waiting for the disk) |
| 102 | 21001be6 | 23 | 4,538 | 87 | The same three. A ranking took 13.6 s in that stall |
| 111 | 9ed6366d | 21 | 12,345 | 80 | The order of scenes with news (below) |
| 112 | 9ed6366d | 19 | 5,936 | 90 | That, and a yes taken for its first message (below). A ranking took 8.4 s when four of seven cloudlets returned 3 s before its cut, which is a known delay |
| 113 | 9ed6366d | 15 | 6,609 | 63 | The order of scenes with news |
| 114, with hung disks, clones and holds | 9ed6366d | 20 | 4,178 | 70 | An event that was ranked for 0.3 s was not pushed |
| 115, `--window all` | 9ed6366d | 15 | 7,084 | 54 | An audit refused, and said why, while a cloudlet ran on an older folder. That is right |
| 116, with two restores | 280ddc4c before a rebase | 10 | 6,161 | 71 | A scene named a team from the other side of a cut, as the manual now says. A row was closed although one of two closers had not seen a lost assignment. The other had, which is the manual's rule |
| 117, only blackouts | The same | 3 | 2,252 | 55 | An event that was ranked for 0.1 s was not pushed. An empty ranking took 7 s, when the lead moved for want of any link |
| 201 | 9ce6ef96 | 12 | 5,173 | 61 | Four rankings took 11 to 15 s, or 72 s through two lost leaders, a blackout and a stop of all hubs. An event of 0.3 s was not pushed. The checker took a crew's arrival for a reopening, and wanted a second push of a scene that had gained a call |
| 202 | 9ce6ef96 | 16 | 4,529 | 86 | **The receipt that lagged.** A ranking took 12.9 s. An event of 0.8 s was not pushed. The same second push |
| 203 | 9ce6ef96 | 19 | 4,611 | 79 | The checker's: a part whose split is undone has the whole's status |
| 204 | 9ce6ef96 | 13 | 4,557 | 57 | A failover took 15.2 s |
| 205 | 9ce6ef96 | 13 | 4,389 | 83 | **A possible plea was dropped.** A healthy cloudlet was late once |
| 206 | 9ce6ef96 | 16 | 4,974 | 72 | Two rankings took 5.3 and 6.9 s. A district's event was not pushed around a hub's fault |

**So the goal of no flag on six new seeds is missed.** The last six ran at once on five cores, beside the project's whole test suite, at a load of 57 to 338. That probably explains their delays, which were not traced one by one. No run had a wrong score, a lost receipt or call, an exceeded budget or a crash. In seeds 111 to 116, on a calmer machine, nine failovers at a cut had taken 1.1 to 5.8 s.

Through operations:

| Seed | Commit | Faults | Messages | Rankings | Flags |
|---|---|---|---|---|---|
| 1 | 21001be6 | 9 | 790 | 64 | **3 closed calls came back open.** Three kinds of the first draft |
| 2 | 21001be6 | | | | Stopped: it could not close the carried calls, since it changed its `by` |
| 3 | a5641a78 before a rebase | 33 | 2,324 | 113 | **41 possible pleas did not outlast a drill,** which 1c343c24 had meanwhile fixed. Two kinds of the first draft |
| 4 | df57e020 before a rebase | 22 | 1,578 | 82 | None |
| 5 | The same | 20 | 2,152 | 145 | A cloudlet said "exercise" for 2 s of a storm, after its mirror had given it an older state. Its pleas were real, as the known issues say |
| 6 | 280ddc4c before a rebase | 24 | 2,247 | 106 | The checker's: it had not allowed for real reports in a drill's export that it imported itself |
| 7 | The same | 23 | 2,236 | 104 | **`drill-keeps-unranked-reports`** |
| 211, 212 | 9ce6ef96 | 27, 39 | 1,971, 2,796 | 75, 169 | None |

### Where the checker was wrong

- A made-up word in a text moves its chance of being a plea, from none to a call. So texts are now tried with `crest read` first.
- Any unknown name in a text may be a town, so two calls from one house stayed apart. That also holds for a caller's own surname. The marks now follow "my name is".
- A possible plea that was answered is in both lists. One whose sender says no before its text has travelled gets no row. An address after a no gets a row of its own. Within one chance the order is that of arrival, and not of age.
- Scenes with news go by the urgency of the news.
- A yes repeats its first message's text, and the model told messages apart by their text.
- A question by SMS can be in two languages. A purge spares what went on to a later operation.

## A second reading of the judge

| Check | Was it strict? | Now (06d59cab) |
|---|---|---|
| `clean` excused every retried receipt | No. Its reviewer was right | Only until another receipt at that cloudlet has said that this drill is one |
| `receiver-down` | No. It was recorded as a fault of a cloudlet, and so excused that one's deadlines and all revisions. A lost webhook was added again in silence, and a lost queue passed once the ranking had moved on | It excuses nothing. Each refused push must come again, and only a restore may lose a webhook |
| Scenes | Yes, where the calls stand still at the end | Unchanged |
| Crews | Nearly. A report could spare a row without news, and foreign scenes went unjudged if it covered nothing | Both are judged |
| `aged` | No. It allowed one epoch too many, always | Only within the clocks' slack of a cut |

Another model read these changes. They passed 12 seeds of the faults concerned, and `clean` passed 30 seeds of operations. Two gaps remain. `aged` is bounded only from above, so copies that come back at full value pass. And no run fails for having judged no scene or crew. The new parts of `receiver-down` were not seen to fail.

# The check after the last fixes

This lists every check of the last builds, with what it flagged. The product's code was to stay as it was at e36c43cb. Mendings of calls at a switch followed, up to a068aee3, and then three small fixes: [stored votes](bugs/bug-stored-votes-outlive-a-loss.md), [a spent budget](bugs/bug-clone-on-a-spent-budget.md) and [the access point](bugs/bug-two-reloads-end-the-access-point.md).

| Check | Commit | Result |
|---|---|---|
| [The region at full size](the-last-build-at-full-size.md) | e36c43cb | Every ranking was right |
| [Timing](timing-the-last-build.md), against the release and the baseline | e36c43cb | No wrong ranking. One starved run lacked two rankings |
| [1,000 new seeds](new-seeds.md#at-e36c43cb): 400 ordinary, and 600 with operations | e36c43cb | Four and two failed. The one that broke `exact` is fixed, and five are open |
| 850 more, while the fixes were made | e18de01c to a0d66152 | Seven failed, from two causes. Both are fixed |
| Earlier testers' 504 scripts | a068aee3 | 501 were right, and three could not run |
| Twelve records of clients under faults | a068aee3 | No lost report and no wrong score. Nine had flags |
| Clusters of the six releases, upgraded | a068aee3 | Four open whole, and two do not |

The twelve tortures on real processes were not run again.

## The scripts that could not run

- One purges a drill while a cloudlet is away, which is [now refused](bugs/bug-purge-outruns-a-denial.md). Without that step it is right. **The refusal narrows a promise:** an away node used to purge a drill on its return. We kept it, since a drill's records can wait and a real plea cannot be had back. Taking the purge, and putting off only the calls' deletion, would keep both. There was no time for that.
- One cannot inject its stall into today's hubs. An adapted copy, which a second reader has checked, is right.
- One, of a split across missed epochs, fails while it sets itself up, as it did before these fixes. That is not traced.

## The records

A model that wrote none of the code made them, on seeds 160001 to 160006 and 160011 to 160016. Two sets of six overlapped, and left the cores about 20% idle.

| Seed | Faults | Flags, and their causes |
|---|---|---|
| 160001, 160011 | Failovers | None |
| 160005 | A purge | None |
| 160002 | Switches | The checker: an ended, unanswered call's receipt gives 404 by design |
| 160012 | Switches | [A site misfiles a word](bugs/bug-site-misfiles-a-closed-calls-word.md). A ranking at a switch took 13.9 s. The checker, as in 160002 |
| 160003 | A drill | The recorder missed a call that a hub showed after 0.5 s |
| 160013 | A drill | [An audit across a switch](bugs/bug-audit-across-a-switch.md) |
| 160004 | A restore | The checker did not count rankings that the restore had lost. A site's decision came home after the backup; that cause is inferred |
| 160014 | A restore | The misfiled word. Six such decisions, and one report that the checker thought uncounted; both causes are inferred |
| 160015 | A purge | **Not traced:** two carried rows lost their IDs, and an empty withdrawal. The checker hid a photo at the wrong address |
| 160006 | The fleet's | A backlog on 12,000 bytes ended 63 s late, so some checks were skipped. The checker read a history as it changed |
| 160016 | The fleet's | A ranking took 7.0 s, after a cloudlet came back 4 s before the cut |

That tester changed the checker twice, once after seeing its flags, and **nobody has read those changes.** The checker then caught three planted losses, and 30 of 31 planted lies; the last was missed by a fault of the planting. None of those lies concerns a switch.
An earlier tester made 23 records at e18de01c. Two of its flags were never traced: a site's page that disagreed with the hubs for 150 s, and two closed rows that were open after a switch.

## The six releases

Each release's own program filled a cluster, which was then upgraded, restored from an old and a new backup, switched and purged. 21001be6 was in its second operation, with a cloudlet away.
21001be6, 2664c3bb, 2a105fa and e62e221 showed no difference but those that the script excuses. Four of its excuses are wider than their reasons, and no loss was seen among what they hid.
After 068a042 or 62bce8a, [`--carry` drops an all-clear](bugs/bug-carry-drops-an-old-all-clear.md). After 62bce8a, [past rankings lose photos](bugs/bug-upgrade-loses-past-photos.md). Both are open.

## What each set of testers found

All were models.

| Testers | Tried | Finds | Caused by the changes that they tried |
|---|---|---|---|
| 3 | The speed work | 6 | 4 |
| 8 | The fixes up to e18de01c, as they were made | 61 | 27 |
| 3 | e18de01c: the core, the clients, the operator's tools | 15, and six small ones | |
| 4 | The fixes after it, as they were made | 24 | 14 |
| 1 | a068aee3: the records and the releases | 3 | 0 |
| 1 | The three last fixes | 1 | 0 |

**The finds have not stopped.** Most are where calls meet a switch of operations. Each fix there added a way for a message to cross, and most such fixes needed a mending. One model of what crosses, which the simulator's judge shares, would be the next thing to try.

## Runs of CI

| Commit | Result |
|---|---|
| e36c43cb, beside load | Seed 60 failed: [a bug of the product](bugs/bug-clone-on-a-spent-budget.md) |
| bda22b7e, beside load | One test failed: [a bug of the product](bugs/bug-two-reloads-end-the-access-point.md). 18 packages did not build, since a cleaner of ours had emptied Go's cache meanwhile |
| 7ed6ab9f | Passed whole |

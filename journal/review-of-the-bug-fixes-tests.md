# A second reading of the tests from 57703f77 to fce0c0f2

A model reviewer that wrote none of the changes read them. It ran no test.

| Change | Verdict |
|---|---|
| The two tests of cloudlets on TCP | Stricter for handovers. **Weaker** for elections: one stall of 0.7 s excuses any later leader, and `/healthz` does take the ledger's lock, so a hub that is stuck there excuses itself |
| Back without scripts, two tests | **Weaker.** They call `replaceState` first, which such a page cannot. They still catch `no-store` and `autocomplete="off"`. The loss that remains has no mark |
| `site-shows-a-call-closed-unsent` | **Weaker.** It checks the store's flag. No test was found in which a site's board or a receipt heeds that flag |
| `bundle-reopens-ended-calls` | Follows from the fix, and checks the hub's rows. No real bundle is loaded, and the check that the carrier leaves a purged call out went with the old test |
| `evacuees-bridge-loses-its-id` | The same story is checked. But three cases now *require* a lost ID, two of them for bridges within 30 km |
| `one-child-in-many-rows`, `later-fire-counts-for-the-last` | More cases and exact counts, but other loads: pins on a grid for a random scatter, and 16 and 9 reports for 8 and 8. The marked inputs are no longer run |
| The shelter, the crash, the outage's ID, both floods | The same stories, as plain checks or properties |
| `window-all-counts-carried-calls` | As strict. It reads the votes themselves |
| `restore-refuses-each-new-author` | As strict, on real processes. Its refusals take any status but 200 |
| The other removed marks | Plain checks of the same stories. A district's count of closed calls may now be absent, but never low |
| `test/deploy` | Stricter. Each part of the number is sought, outside the ID, the epoch and the times |
| The tick for Here | Follows from the fix. One school's name changed sides, which is a listed cost, and 18 cases are new |
| The store's plain model | Stricter. It no longer excuses an unranked real report |
| An epoch that is ranked again | Stricter. Both releases' switches must pass over revision 1 |
| The parted ledger's rig | Follows from the fix. It states a premise, and no assertion changed |
| A text that stayed in a drill | Follows from the fix. It no longer tries an answer from before the switch |
| From a drill to a storm, the briefing, the pipeline, the queries' property, the rigs' keys | As strict, or stricter |
| Limits | One moved, in `lab/train`: troubles that are wrongly ended, from 2 to 0. `test/identity` is unchanged, and so are the simulator's judges |
| New: the simulator's count of spoilt copies | It allows four panics, two of them for a run with no understudy. So a false mismatch may hide |
| New: a backlog of calls | It asserts only what every simulated run does, since its mark is `Sometimes`. Its seed is fixed |
| New: an actor's call on an older disk | It may fail now and then. Two sleeps of 1 s equal the cut's whole tolerance |
| New: a carried incident; a receipt at a switch | The first sends its decision once, and ignores the status. The second takes any status but 200 for right |
| Marks and `known-issues.md` | Each name has a mark, and each mark a name |
| `known-issues.md` | Two lines are untrue: the empty form after Back is traced, and not every bridge keeps its ID |
| `README.md` | Two of its known issues are untrue: the drill's victim, and the late bundle. The one on IDs and crashes is now too broad |
| `promises.md` | **The purge promises less.** "An operation" became five sorts of thing, without incidents, rulings, announcements or answers. Its limit names only carried calls, though more stays. The deadline of 5 s names no switch, which can now take 20 s |

## What was done about it

- The TCP tests now probe with `OPTIONS *`, which reaches none of the hub's code, and each stall excuses one election.
- The count of spoilt copies is exact, the backlog's mark is `Always`, the sleeps have a second of slack, and the refusals must be 409. A receipt that gives 404 fails its test.
- `carrier.TestABundleBringsOfAPurgedOperationOnlyWhatTheHubsMayLack` already had the check of a purged call.
- The pages are corrected.
- **Not done:** a test that a site's board heeds a settled call, and a mark for the words that Back can lose without scripts.

Nobody else has read these last changes. The adapted script for a snapshot's loop was read by a second model. It changes only what triggers the stall, and is as strict.

## The changes after that

A model tester read those from dd2f1ac6 to 0e76e9f3, among them the ones above. Five are stricter, five as strict, and two follow from fixes. The sleeps of 2 s are slightly looser.
Two cases that were added in this range went again with their fixes: a house's fire three epochs after a market's, and "the water is back in the house" as a flood. Both are read as at 57703f77, or as no flood.

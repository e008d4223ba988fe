# The last check of the nine gates

A model that wrote none of crest did this, while others changed it. The machine's load average was 30 to 380, so no time here is a measurement. It follows [a stricter torture](a-stricter-torture.md).

## What checks each promise

[promises.md](../docs/promises.md) has every promise with its check. These are the gates, and the brief's promises among them.

| Gate | Checked under faults by | Not reached |
|---|---|---|
| 1. A receipt holds, and counts once | `saved`, `replaced`, the recorder | Real power cuts: a killed process keeps its unsynced writes |
| 2. Exact, for named producers and cuts | `exact`, `moment`, `asked`, `crest verify` | Events that are hard to tell apart |
| 3. Partial or provisional says so | `partial` | A district's or a provisional ranking's other formats were tried by hand only |
| 4. IDs, announcements, rulings and decisions | `ids`, `ruled`, `called`, `fixed` | Merges and splits that learning makes by itself |
| 5. Budgets | `budget`, counted outside the nodes | Daily caps, TCP, and a guest's own budget at a neighbour |
| 6. Every report is counted | `counted` | Cuts of over 14 epochs |
| 7. Who answers in time is in | `rejoins`, `revised` | Leaving a fleet's last fiftieth to a revision, which needs 50 cloudlets |
| 8. Photos and texts under their event | `pictured` | |
| 9. Every plea, and no mixed households | `called`, the recorder with households | Whether the reader knows a plea: see the sealed set |

By hand: all six formats name the missing cloudlet, for the region, a district, an empty district and a ranking on demand. All five of a cut-off cloudlet say "provisional", for rankings and calls. A cloudlet that knew only one hub's key and address linked to a new leader in 2 s, and got an answer and a notice that had waited through that change of hubs.

## The judge's excuses, read afresh

| Excuse | Found | Now |
|---|---|---|
| A provisional ranking of a lost log was not recomputed | It hid up to 34 of 53 in a run | The judge recounts every one from the receipts, but for events that a ruling names. It had relied on `crest rank` alone |
| Provisional moves were not compared | Seed 92024's had differed | Moves, totals and announcements must equal the replay's |
| A post's decision could go with its call's log | It excused a real loss, which is fixed | Deleted |
| A decision could be lost if no time without faults had followed it | A torture seldom has such a time | Not once any hub has shown it, unless a restore took that moment back |
| A replaced hub counts as faulty while any hub is cut off | Its relay really is cut then | Kept |
| An event may be late after a restore if a kept revision shows it | It narrows a check that 62bce8a lacked | Kept |
| Later words were traced only if a run ended slowly | 14 of 27 runs traced none | The recorder waits for them, 100 s at most, and the judge excuses none for time |

Against 62bce8a, the judge is still looser only by the four documented rules that the earlier entry lists. They follow the product, so they stay.

The torture also gained notes on incidents, a comparison of the hubs' lists, and bursts of 20 to 64 rankings on demand, each of which must be answered unless a hub has a fault.

A second model accepted three loosenings:

- After a restore, a missed epoch need not announce an event that the lost ranking just before it showed (seed 94009).
- `copy-back` counts as a lost disk, for work at a cut-off node (94019).
- The new comparison of `/v1/late` leaves out photos and texts (94013, 94017).

## Runs

There were 34 tortures, each on the newest commit of its time. The 32 that ran to their end had 1,077 faults, 858,117 acknowledged reports and 3,182 recomputed rankings. No receipt was lost or doubled, and no link passed 98% of its budget.
Twelve ran at the default 200 reports a second, and two of those kept every promise. The rest ran at 40 or 50.

These 13 kept every promise:

| Mode | Seeds, and the last one's commit |
|---|---|
| Three hubs and two mirrors; with districts, or detours too | 94003, 94012, 94033 at 27d67514 |
| `--apart --districts` | 94011, 94018, 94025, 94030 at 6bffba65 |
| `--shared --detours` | 94015, 94022, 94032 at 27d67514 |
| Mostly faults of hubs | 94016, 94024 at 763d4421 |
| `--next --districts` | 94029 at 6bffba65 |

### Wrong answers

| Seed, commit | What showed | Outcome |
|---|---|---|
| 94001, 2a105fab | A district bounded an unresolved group at 61, and it weighed 62. The run was stopped while its calls drained | Reported, and not seen again |
| 94004, 1ed9a2ea | An undone merge's split was announced again when a missing cloudlet returned | Reported, and not seen again |
| 94006, 4be99a26 | Rankings on demand named one revision, and counted by later rules on carried reports: 3 for 15 | Changed, and not seen again |
| 93101, 953f3b38, run by an author | A cut-off cloudlet showed an ID from an uncommitted draft, which the hubs then gave to another event | Changed, and not seen again |
| 94027, 75cc3f2f | A revision was read by a later gazetteer, and lost the form's reports: 974 for 1,029 | Fixed in efa66b61, and the seed's counts are right at b75a93aa. `revision-by-unlearnt-gazetteer` is left |

### Delays and refusals

| Seed | What showed | Outcome |
|---|---|---|
| 94008 | Nothing was published for 32 s after a hub's pause, which it took for its links' round trip | Fixed in e35e6e6f. An author's second run had one ranking at 5.7 s, in rain, which is not traced |
| 94008 | A ranking lacked the moves of a cloudlet whose budget was full, and said so | Open. The judge still objects |
| 94013, 94019, 94026, 94028 | With 5 s epochs, nine rankings took 5.1 to 7.1 s. Two epochs that were skipped after a blackout and a failover came 85 and 92 s late | Open: `short-epochs-fall-behind`. The single ones of 94019, 94026 and 94028 were not traced |
| 94023 | With 10 s epochs behind a terminal, Learn's exchanges after a restore made one ranking 8.5 s late | Open |
| 94027, both runs | A cloudlet with no fault was in no revision of one epoch. Once its budget was full until it crashed 10 s later; the other, on 12,000 bytes, is not traced | Open. Later rankings counted its reports |
| 94023, 94027, many planted runs | Up to 11 rankings on demand took over 20 s, at 200 reports a second | Open |
| 94005 | An audit never ended, since calls filled two links of 12,000 bytes | As documented |
| 94014 | An audit gave up on a mirrored cloudlet whose log was empty for the moment | Fixed in fb9bb52e. The seed's audit then passed |
| 94007, 94020, 94026 | Upgrades took 2 to 3 minutes among outages, so they, or faults queued behind them, outlasted the run | Open. No run with `--next --apart` passed as it ran |

### The checker's own mistakes

| Seed | Mistake |
|---|---|
| 94002, 94014 again | The new recount misordered provisional IDs, and could not name events that a cloudlet first shows without names |
| 94005 | `amend` asked for more than a terminal's budget |
| 94007, 94009, 94010 | The new check wanted answers during an upgrade, and before the first ranking |
| 94009, 94013, 94017, 94019 | The three loosenings above |
| 94500 | This had 150 s epochs and a lead forced to 60 s, to run four second Learns. All 17 rankings were right, and `crest verify` passed. The judge knows only the short lead, and wanted a cloudlet that was enrolled 45 s before the end. It was stopped while its calls drained |

### The recorder and the bug scripts

| Run | Commit | Result |
|---|---|---|
| Recorder with households, seeds 95001 and 95003: 26 faults, 2,972 reports | d7768765, 6bffba65 | Every promise kept |
| Recorder, seed 95002: 22 faults, 3,433 reports | 6bffba65 | Every promise kept |
| All 186 bug scripts, with the same eight adapted as before | 763d4421, b75a93aa | Right both times |

## Planted bugs

Of 22, the judge caught 20 at once. The other two had lost their effect, though they still fitted the code: a second guard caught the rolled-back log, and the short district made the hub panic. Both were moved, and are caught.

Two are new: a caller's words stay at another cloudlet, and a request gets its neighbour's answer.
A hub that drops handlings after starting from a summary gave 67 violations in a run of 90 s. It is not in the list: a like bug escaped three runs of 45 s, probably because no hub had sealed before it was killed. Detours, upgrades and the second Learn have no planted bug.

## Tests that are gone since 068a042

The earlier entry covers twenty. Of the nineteen since:

- Twelve tested bbolt's pages, or parking a log that had no room for a repair. The new log has neither, and its tests of damage ask for the same outcomes.
- Two tested handovers that lost and were removed. One marked a bug that is fixed.
- Two on decisions for counted calls became one with more cases. A witness now gets a closed row beside the crowd's open one.
- **The reader's two are weaker.** Training must beat the lexicon on three times the messages. `TestGoodNewsOfTooManyThingsEndsNothing` became a test of a list's length; five such conversations by hand ended nothing.

Seven files of conversations that the reader's tests use are now also its training data, so those tests show only that it remembers. `TestAMissingPersonIsNoPlace` now requires the name to stay.

## Code that was read

The introduction of an unknown leader, a new link's first sample, the last fiftieth, notes only to those concerned, the cache of revisions' counts, the halved Rank, the ledger's summary, the second Learn and Raft's lull. No fault was found by reading.
The lull's own reply does count as a vote in Raft's `VerifyLeader`, but freshness goes by the lease, which ignores it.

## A sealed set for the reader

330 messages and conversations, model-written and model-labelled before any of the reader or its training data had been read. Each build was scored once. A like model wrote the training texts, which flatters the new reader, and the set is too easy to rank close models.

Each cell gives 068a042, then 30b13b79, then the number of cases.

| | English | Spanish | French | Haitian Creole | Vietnamese |
|---|---|---|---|---|---|
| Direct pleas that call | 10, 10 of 10 | 9, 9 of 9 | 2, 8 of 8 | 1, 8 of 8 | 2, 8 of 8 |
| Indirect pleas that call | 12, 12 of 12 | 9, 9 of 9 | 3, 8 of 8 | 2, 7 of 8 | 0, 8 of 8 |
| Troubles with a right kind | 16, 16 of 16 | 14, 14 of 14 | 5, 13 of 13 | 6, 13 of 13 | 0, 13 of 13 |
| Jokes, memories, sympathy and appeals that vote | 3, 0 of 12 | 3, 0 of 10 | 9, 1 of 10 | 8, 0 of 10 | 10, 0 of 10 |
| Plain chatter that votes | 0, 0 of 8 | 0, 0 of 7 | 5, 0 of 7 | 7, 0 of 7 | 7, 0 of 7 |
| All-clears heard | 10, 9 of 10 | 7, 9 of 9 | 0, 7 of 8 | 0, 8 of 8 | 0, 7 of 8 |
| Standing troubles that a remark ends | 0, 0 of 10 | 0, 0 of 8 | 0, 0 of 8 | 0, 0 of 8 | 0, 0 of 8 |

Among the 157 texts that are no pleas, 068a042 made 9 calls, and 30b13b79 none. At 068a042, no Vietnamese conversation's trouble was in an event to begin with.

A model that had not written them read the judge's changes later, and found them sound. It named one more loosening: a hub that replaces another may lag its predecessor (`history/ledger.go`), which is tested both ways.

## Wrong guesses

- *The judge miscounts seed 94006.* The receipts agreed with the hub, until the carried copies were added, which have none.
- *The new bursts stall the hub in seed 94008.* The requests hung with the ranking, on round trips that spanned the hub's own pause.
- *Seed 94027 counts by a later catalog, since a restore lost the snapshot.* It was the reverse: the old catalog, and later words. No restore is needed.

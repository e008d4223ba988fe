# A stricter torture, and what it found

A model that wrote none of crest did this, while others changed it. The machine's load average was 20 to 220, so no time here is a measurement. All texts are model-written and model-labelled.

## The problem

The torture and the recorder passed, and were to be the proof of two claims: that cut-off sites rejoin without loss, and that no plea is lost, hidden or mixed. Reading them showed that neither could have failed on much of that.

| What was not checked | Now |
|---|---|
| Once any disk was emptied, every provisional ranking was dropped unjudged. Seed 92001 had "0 provisional rankings" | Reports are exported as each partition ends. Only a log that was lost or cloned before then is excused, and counted as such |
| A run of two minutes draws about 24 of 47 kinds, so `--apart` could have no partition | Each kind that a flag adds comes up |
| No mesh had a post, and a cloudlet restarted during its cut only by chance | Two more kinds |
| Staff and commanders picked among their newest calls, so they seldom decided on the same one | Staff keep an old call open, and a commander closes it unknowing. It must end open |
| A provisional ID could lead nowhere, or to an ID that was gone | It must be announced once the hubs rank its event in that epoch, lead to an ID in use, and give `merged_into` at every hub |
| `--next` left out every partition of the hubs | New hubs are behind relays too, and each upgrade cuts one hub off |
| Only ticked calls were traced | So is each later word of their senders, if the run's end leaves it 100 s |
| A `Learn` after a ranking could excuse a split that waited in it | Only one before it |
| A ranking without `moved` was excused its total of closed reports | No excuse |

Three planted bugs gave 30, 54 and 364 violations: no ID is led home, a closing beats an unseen reopening, and a node's decisions are dropped. The old judge had no check for the first two.

A second model read these changes. They bring these excuses:

- A provisional ranking of a log that is gone is not recomputed, as above.
- While any hub is cut off, a hub that replaced another counts as faulty for deadlines. Its relay cannot tell who calls, and cuts all.
- A cut-off node's decision may be lost with its disk or by a restore, as the manual says, but only if no time without faults lay between. Seed 92015 lost 74 so. A conflict is passed over if a retry made its closing twice.
- Likewise, a post's decision may go with its call's lost log, as 20 did in seed 92021. One more there, on a later word at another cloudlet, is not traced.
- An event may be announced as late after a restore, if a kept revision shows it wherever a lost one did. Seed 92020 was flagged for such a true announcement.

## Finds

| Find | Seen by | Outcome |
|---|---|---|
| Households that sent the same words at one building shared a row: 36 of 339 were in another's | Recorder | Fixed |
| A note at the hubs hid a shelter's reopening, so a later closing won | Conflicting decisions | Fixed |
| A district's past revision left out an event of 24, and gave `unexamined` as 12 | Seed 92001 | Fixed. That seed and 81263 no longer show it |
| Districts lacked the announcements of provisional IDs | Seeds 92001, 92002, 92009 | Fixed. The first fix never reached the published ranking, and made `crest verify` fail |
| Enrolling a cloudlet again lost its moves | Seed 92003 | Fixed |
| After a lost log, `crest verify` kept the snapshots and labels of steps that it doubted, and refused right revisions | Seeds 92011, 92012 | Fixed. The first patch was confirmed on the saved cluster, the second only by a unit test |
| In the new report log, one flipped bit in the newest root lost a lone report that was itself intact | Review | Fixed before it landed. Its tests had opened the log without the witness that every cloudlet has |
| "help", "S.O.S." and "ayudaaaaa" were no calls | `crest read` | Fixed |
| Two counties of one name became one district. Swapped axes and a cut-short download were accepted | 40 files | Fixed |
| A postcode, a town in lower case or "we left 12 Oak St" put a call on the wrong house | 33 texts | Fixed |
| On 12,000 bytes and 5 s epochs, a recent epoch is not revised while older ones are | Seeds 92003, 92500 | Open |
| A ranking took 5.2 s of its 5: `Learn` gave up on a cut cloudlet only after the end, and began again | Seed 92005 | Seen once |
| An upgrade ended 2 s after the run's patience. Staging took 145 s while every hub was replaced | Seed 92010 | Not traced: no log says whom it waited for |
| An event that a lost ruling had merged is announced as `late` after the restore, though it had been shown | Seeds 92001, 92014 | Changed, and not seen since |
| A cloudlet that had been away knew only a follower's key, and stayed unlinked until that hub led | Seed 92021 | Changed in 96230a2a. That seed has not run since |
| In a missed epoch, one half of a split lay at the whole's centre, 29 m off, with its right score. The judge took it for the other half: 49 violations | Seed 92026 | Open |
| In two provisional rankings, one event's `trend` differed from the replay's | Seed 92024 | Not traced here |
| The better reader takes a grave second message for a plea, so one household has three rows, and the first lacks the address | `calls/not_over_is_all_clear` | Kept: a stranger's plea under a shared name looks the same. The script no longer runs to its verdict |

## What held

- **Claims on a budget:** its fuzz test on 400 seeds, and 20 changes of leader in one window beside a stand-in, which reached 65% of the budget.
- **The report log:** a migration of 60,000 reports killed at ten moments; 159,441 receipts through 20 kills and spells of a file size limit; an index of another history.
- **Incidents:** after 162 handlings amid merges, splits, failovers and a restore, three hubs gave one list, by any paging or filter.
- **The new reader:** 110 of 111 fresh plain cases.
- **Address files:** 14 layouts were read rightly or refused, and a damaged book only cost the pins.
- **`disk_gb`:** nine bad values were refused. Over its size, a hub dropped photos, kept all calls and rankings, and said so.

## Adapted scripts

| Script | Verdict |
|---|---|
| The recorder's C1, on urgency | As strict. All other fields must be equal, and one remainder must explain every hub's urgency |
| Its I4, on provisional IDs | As strict, for announcements that it is older than |
| `two_hubs_lost` with `crest hubs recover` | The same outcome, by the command that was asked for. Backup and restore at the survivor alone do not recover it |
| Six scripts that parsed the old log's pages | As strict for the new format |

But the recorder sent only ticked calls from lone senders, a kilometre apart, and could see no mixing or hiding. A copy now sends households among crowds, shared devices, and later words at other cloudlets.
It requires that each plea heads one row with its own words, that rows stay open and listed until decided, and that witnesses are counted exactly. It has no rollbacks. Its first run found the first bug above.

## What is still looser than at 62bce8a

Each follows a documented rule: only new people bring a closed event back; a past ranking may count a cloudlet that was enrolled again; a revision may swap a clone's log for the kept one; and what a lost ranking showed is not late.
A late split of under 12 reporters may still wait, since no border can be drawn from so few. That release's torture had no splits. A step's `carried` is taken on trust.

## The twenty tests that were gone since 068a042

- Fourteen have successors. Three of those expect something else by design: the same row imported at two cloudlets is two calls; a lone report's new ID is announced as a split, not a merge; and a word just before a call is shown.
- Four tested the closings' samples and surroundings, which are gone. `test/rulings` holds their outcomes.
- Two had none, and are back: `TestAReportThatIsImportedAfterItsCloudletsMoveKeepsItsSite` and `TestAStrangerEchoesARowWhoseOnlyWordsWereTakenBack`.

## The last runs

| Run | Commit | Result |
|---|---|---|
| All 186 bug scripts, eight of them adapted | b88e0a48 | Right. The copy of `not_over_is_all_clear` is weaker: it takes the address in any open row that is tied to the call |
| The recorder with households: 16 faults, 1,572 reports | b6344e5e | No plea lost, hidden or mixed |
| The recorder as before: 18 faults, 3,257 reports | b6344e5e | Every promise kept |
| `--next --districts`, seed 92025 | b6344e5e | Every promise kept |
| `--apart --districts`, seeds 92024 and 92026 | b6344e5e, 7527c2c2 | Both failed, as above |

So of eight runs with `--apart --districts`, none passed as it ran. Seed 92020 passes the corrected judge.

## A sealed test of the reader

352 texts with typos and slang, and ten scenes, were written before any of the reader had been read, and scored once. Its training texts are by a like model, which flatters both.

| | 0a6588fe | b6344e5e |
|---|---|---|
| Pleas that are calls | 92 of 93 | 92 of 93 |
| Calls among 164 other texts | 4 | 2 |
| Troubles with a right kind | 74 of 75 | 73 of 75 |
| Jokes, memories, sympathy and appeals that vote | 4 of 48 | 3 of 48 |
| Plain chatter that votes | 1 of 41 | 3 of 41 |
| All-clears heard, of troubles that voted | 30 of 43 | 35 of 44 |
| Standing troubles that a remark ended | 1 of 48 | 0 of 49 |
| Events shown once, of 20 | 20, in 20 rows | 19, in 25 rows |

## Wrong guesses

- *Ties go to the wrong event.* The new lookups of `P-…-3` were taken for an old event's, by their number. They have their own list now.
- *A restarted post loses its decisions.* Exactly those after the restart were missing. They had come home in a second batch, just after a backup that was then restored.
- *The hub's revision is wrong in seed 92011.* Two leaders had agreed, and the replay was wrong.

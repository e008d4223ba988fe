# New seeds of the whole system

The goal was 2,000 new seeds that keep every promise on one build. **It is not met.** 487 ran, on ten commits, and nine failed. Only 62 ran on 2261adb5, the last of those, and none of them failed.
A seed takes about 40 CPU-s, so the goal needs some 22 CPU-hours.

```sh
crest-bench whole --seed 400001 --seeds 50 --shrink=false --keep kept
```

| First seed | Commit | Ran | Failed |
|---|---|---|---|
| 400001 | 21001be6 | 60 | |
| 400061 | e77f7078 | 50 | |
| 400111 | cac09e48 | 50 | 400142, 400155 |
| 400161 | cac09e48 | 50 | 400169, 400194 |
| 400211 | 06d59cab | 50 | 400256 |
| 400261 | 1215d393 | 50 | 400275, 400287 |
| 400311, with `--operations` | 3cdcf6e3 | 50 | 400311 |
| 400361 | a3534d9a | 50 | 400368 |
| 400411 | c0dae515 | 9, then stopped | |
| 400461 | 544478af | 6, then stopped | |
| 400511 | 2261adb5 | 62, then stopped | |

Any change of the product gives a seed another course. So a seed was run again on its own commit with only the fix, where the table says so.

| Seed | Broke | Cause | Now |
|---|---|---|---|
| 400169 | `rejoins` | [A half-sent segment looked like a lost hub](bugs/bug-half-sent-segment-doubts-the-hub.md) | Fixed, and it passes. |
| 400194, 400155 | `ruled` | [A split was refused for one old report](bugs/bug-split-refused-by-one-old-report.md) | Fixed. Neither ran again, and 400155 is known only by its message. |
| 400142, 400287 | Never ended | [A failed index spun](bugs/bug-failed-index-spins.md) | Fixed, and both pass. |
| 400311 | `clean` | A held plea that had been closed came back in the next operation | Fixed by 280ddc4c. |
| 400275 | `asked` | The judge | Mended, and its record passes. |
| 400256 | `called` | A full link, and then a lost disk | **Still fails.** |
| 400368 | `counted` | The judge could not know | The clients now read before a restore. |

**400275** looked like a wrong answer: the top 24 on demand lacked a resolved event with a score of 19, and ended at 18. But one of its reporters had written before the ruling, and only new people bring an event back.
The judge knew that of regular rankings. For those on demand it copied only each log's window, which the earlier report had left. It now keeps the whole log while an event is closed (51e54506). A second reader checked that.

**400256.** Staff made 15 decisions at a cloudlet that was deaf for six minutes, on 12,000 bytes. Its budget then let six home in one epoch, and four in the next. Its disk was emptied 12 minutes after its return, without a mirror, and five were lost.
The promises allow that, but the judge wants a decision home within an epoch. The first guess was that previews had taken the room. They took 860 bytes, which would probably not have been enough. An excuse for full links would loosen the judge, so none was made.

**400368.** Two revisions announced some events as `late`, and a restore lost both before any client had read them. The hubs rightly announce again what nobody has dismissed. The judge allows that only if it has read the first announcement.
A print in a replay showed that all three events had been announced. The judge is unchanged.
CI's seed 72 later met the same: the hub's log showed a revision 4 s before the hubs were stopped, which no client had read. An excuse for unread revisions would have loosened the judge. So the fault `restore` now has the clients read once more, for at most a second, before it stops the hubs. With only that change, seed 72's record has the first announcement of E-11, and passes. Seed 400368 was not run again.

## CI's own seeds

At c6af5044, the 20 with `--operations` passed, and 99 of the other 100. Seed 60 [found a bug](bugs/bug-stretched-grace-too-short.md), and passes with its fix.

## With operations, at e18de01c and ac2b52c1

| Seeds | Broke | Cause | With only its fix |
|---|---|---|---|
| 95006, 95101, 95179, 95251, 95260, 95296 | `clean`, `purged` | [A restore forgot who had heard of a drill](bugs/bug-restore-makes-carried-actors-real.md), by the logs of the first two | All pass. |
| 96050, an ordinary one | `ids` | [A paused hub accepted a loss again](bugs/bug-late-acceptance-resets-a-mark.md) | It passes. |

The judge's deadline for a site's decisions, which failed 400256, is unchanged. It could wait for an epoch in which the link had room. But that seed's commit and record are gone, so nothing shows how full such a link is, and a guessed share would loosen the judge blindly.

## At e36c43cb

400 ordinary seeds ran from 101001, and 600 with `--operations` from 100001. Six failed.

| Seed | Broke | Cause | Now |
|---|---|---|---|
| 101019 | `exact`, `ids` | [A revision counted the stored votes of a lost log](bugs/bug-stored-votes-outlive-a-loss.md) | It passes with only its fix. |
| 101033 | `on-time` | [Two leaders waited for the same dark fleet](bugs/bug-late-failover-waits-again.md) | **Still fails.** |
| 100110, with `--operations` | `clean` | [Calls without a time were dated by their arrival](bugs/bug-reboot-makes-actors-real.md) | **Still fails.** |
| 101190 | `on-time` | [Three lost packets silenced a leader](bugs/bug-chance-losses-silence-a-leader.md) | **Still fails.** |
| 100409, with `--operations` | `purged` | [A stand-in's catalog outlasted a purge](bugs/bug-purge-leaves-a-stand-ins-catalog.md) | **Still fails.** |
| 101311 | `revised` | [Not traced; probably a spent budget](bugs/bug-thin-link-misses-its-revision.md) | **Still fails.** |

The judge was right in the five that are traced, and is unchanged.

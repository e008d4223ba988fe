# A correction that is sent to another cloudlet

## The problem

A phone reports at one shelter, walks to the next, and withdraws its report there. At 068a042 that got a plain 201,
and the report stayed ranked. A correction was only ever linked within one log.

## Options

None but the last was built. The bytes are estimates from the encodings, for a daily case in which one report in a
thousand is such a correction: 166 an epoch.

| Option | Cost for each link and epoch | Why not |
|---|---|---|
| Refuse a correction whose target is missing | None | A correction may overtake its own report, and a corrected plea must never be refused. |
| Only say so in the receipt | None | The wrong report goes on counting. It is kept as part of the answer. |
| Send the correction itself to the target's cloudlet | Its text and photos, after a search | It is then in two logs, and one must be muted in the same step as the other starts to count. |
| Tell every cloudlet each correction's reporter and IDs | About 16 KB | That is over the whole byte target, and spreads phone numbers to 400 shelters. |
| Tell every cloudlet a hash, and let the one that has it answer | About 3 KB; nothing when there are none | Chosen. A shorter hash would take a third of that, but the store's index has no search by prefix. |

The correction counts where it was sent. The other cloudlet saves an ordinary withdrawal that names the winner. So the step,
`crest rank --steps` and `crest verify` know nothing of this: each log still explains its own counts.

The hubs store nothing. A cloudlet posts its claims on every new link until they are settled, so a failover, a restore or a
lost hub disk only repeats the search.

## Wrong guesses

The first three were found by reasoning through crossings of messages, before the test existed.

- *A family can be settled as soon as the losers have been told.* A loser that restarts before it obeys has forgotten that it was
  sought, and the winner no longer asks. A family is now settled only when each loser's new claim shows its withdrawal.
- *Claims can be judged as they come.* Half a family can look complete, be settled, and be sought again by the other half, for ever.
  A family's claims are now judged together.
- *A note always leads on to its winner.* With carried copies, two cloudlets bear each name, and the later answer starts a new search each
  time. A family in which nothing stands now seeks nothing.

The property test, with real stores, lost messages, restarts and changes of leader, passed its 100 fixed cases at once. Three other seeds failed
after 1, 90 and 335 cases:

- *Only changed claims need be posted again.* The hub may just have settled the unchanged ones, and then misses the note that leads to
  the winner. Two versions counted.
- *A settlement that crosses a new search can be ignored.* Nothing had changed, so nothing was posted, and the claim stayed open.

A hundred cases were too few for a protocol with this many crossings.

## Together with carried copies

Corrections and [carried reports](custody.md) were built side by side, and no test had both. On four real cloudlets, 30 reports were carried from a cut-off one to its neighbour, and eight were
corrected or withdrawn at three cloudlets. When the link returned, the complete ranking had 28 reporters, where 22 is right. There were three faults:

| Fault | Effect | Fix |
|---|---|---|
| A copy answered a search, or was the local target, so the original never heard | Withdrawn reports returned with their cloudlet | A copy that has lost is `Displaced`, and its family stays open until the first cloudlet answers |
| A cloudlet's note is newer than the winner that it names. Carried to the winner's log, it stood | No version counted | A note ranks below every other version |
| A correction that only changed a copy's photos left the vote with the copy | No version counted | Only a version from the same cloudlet can keep its target's vote |

The property test now also carries whole logs about at random. It refuted four guesses, each of which had passed the scripted cases:

| Guess | Failed after | Why |
|---|---|---|
| A copy that loses to a version from its own cloudlet needs no claim | 53 cases | The two may be joined only through a third cloudlet's version. |
| A version is beaten only if a claim names it as a missing target | 133 | Once the target's copy has come, no claim names it. The target then won by its time. |
| A note can end all of a family's versions in one commit | 736 | A copy can join two families between a verdict and its arrival. The winner was ended too. Each version now waits for its own verdict, and may count for a round trip. |
| A displaced copy need only keep silent, to end all searches | 1,164 | The late answer of a copy that had not lost started the next search. Now only a new version starts one (`Seeks`), so there are finitely many. |

## Limits

The first and last of these were [narrowed later](bugs/bug-withdrawal-leaves-resent-report.md), and the share [was raised](bugs/bug-corrections-lag.md).

- A copy hears only of searches that are still open. If its original is withdrawn later and that cloudlet is then cut off, the copy counts in the partial rankings.
- For a few seconds, or for as long as the first cloudlet is cut off, both versions count.
- `reporter` must name one device in the whole fleet. If two use one name and one `id`, a correction that overtakes its own report withdraws the other's.
- Names are told in order, within a sixteenth of each budget. On 12 KB that is about 30 an epoch, so a flood of strays delays true ones there.
  The hubs hold 1,024 claims for a cloudlet, and give up the oldest beyond that, or after a week.
- A report that was sent to two cloudlets counts at both, and a correction at one of those two replaces only that one's.

## A carrier's own corrections waited behind its copies

The recorder, with only carrying, kills and cuts (seed 9102), ended with four corrected reports still standing. One correction was over five minutes old, at 10 s epochs.
It was at p04, which had a budget of 12,000 bytes and 1,082 copies, and was still writing notes in the run's last second. None of its own corrections had taken effect in the last seven minutes.
Claims went out in the order of their origins, so the copies from p00 to p03 always came first, and the log was not read on while any claim waited.

A cloudlet now claims its own versions first, and reads on unless 1,024 wait (`strays.TestACarriersOwnCorrectionWaitsBehindNoCopies`).
The same seed then raised no flag. That is weak evidence, since its timing differed and p04 got only 351 copies. On 12,000 bytes, a correction still took up to 28 epochs in that run.

## A flood of corrections

A cloudlet kept only the latest 16,384 claims that a leader had given up, so a flood could push a true withdrawal out for good. It now keeps all, and posts them to the next leader only while no newer claim waits.
A leader still keeps only 65,536 endings for a cloudlet that is away.

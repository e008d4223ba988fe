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

## Limits

- For a few seconds, or for as long as the first cloudlet is cut off, both versions count.
- `reporter` must name one device in the whole fleet. If two use one name and one `id`, a correction that overtakes its own report withdraws the other's.
- Names are told in order, within a sixteenth of each budget. On 12 KB that is about 30 an epoch, so a flood of strays delays true ones there.
  The hubs hold 1,024 claims for a cloudlet, and give up the oldest beyond that, or after a week.
- A report that was sent to two cloudlets counts at both, and a correction at one of those two replaces only that one's.

# Changing the hubs

## The problem

The hubs were fixed in every node's settings. With two of three destroyed, no command brought the third back. None went from
one hub to three, and cloudlets never learned a hub's new address.

## The design

A numbered *roster* is an entry of the Raft log, and each hub keeps the newest beside its witness. The leader brings Raft's
configuration after it: a joining hub becomes a non-voter, and gets its vote once it says that it has held every committed entry.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the roster kept? | Beside the witness, and [later in the state folder too](bugs/bug-founder-runs-alone-again.md) | In the ledger: an emptied hub needs the roster to get a ledger, and a restore would bring back removed hubs |
| How does it spread? | By the log, and by the polls between hubs | By the log alone: a hub that was away does not know the new leader's key, and refuses it |
| How does a hub take a change? | Its connections follow the roster | A restart at each change was less code, but replacing three hubs takes twelve changes. It is used only when a lone hub gets its first log |
| Whom does the lease count? | The roster's voting hubs | Raft's configuration, which may be uncommitted |
| What does a cloudlet get? | Keys and addresses, over its link, if a 4-byte digest differs | A signed list: the link already proves the hub's key. A list on every link: 200 bytes for each cloudlet just after a failover |

**The lease.** A hub is listed as voting only after Raft has given it the vote, and as leaving before Raft takes that away. A leader ends any
such half-done change before it begins another. So the two sets differ by one hub at most, and a majority of one overlaps a majority of the other.

**`--hubs` pins the addresses.** A relay or emulator stands between only if the cloudlet sends nowhere else, so with the flag it follows keys alone.

## A wrong guess

The first version let every empty hub write the founders' first entry, since that is just a very old log, and the gate refuses its requests for votes.
But a hub that was once alone is its own majority there. It would elect itself without a request, on an empty disk, and then add the others to its empty log.
This was found by reading. Now only a hub that owes no entry writes the first one, and the store refuses a hub's vote for itself until it has caught up
(`hubs.TestOneHubGoesOnAfterTheOthersAreLostAndShutsThemOut`).

## Under load

All three hubs were replaced in turn while eight real cloudlets took reports, with 5 s epochs, no emulated links and a loaded machine. In five runs no epoch was absent, every probing call arrived, and `crest verify` passed.
At first a removed leader made way for the newest hub, which no cloudlet had visited, so it could not speak first: the worst delays were 12.6 and 4.3 s. With the oldest hub they were 2.9, 2.9 and 3.0 s.
In one run of each kind, one epoch's first revision was partial.

## What is left

- [Two clusters](bugs/bug-two-clusters.md) can run for as long as neither hears the other.
- A new hub cannot get a certificate from the cluster's authority, whose key is gone. Keeping that key would let whoever has the folder pose as any site to the browsers that trust it.
- The torture has no fault that changes the hubs. `consensus.TestHubsThatComeAndGoWhileOthersFailLoseNothing` mixes changes with restarts and emptied disks.

## Why a restore does not recover

A user who has lost two hubs of three may try `crest backup` and `crest restore` on the third. It then waits for the others. It could go on alone instead, but the documented way to restore
three machines is that same command on each in turn, while the others are silent. The first would shut out the rest, and so would each of them: three clusters, each publishing under the same epochs.
A timeout only makes that rarer. So the restore, and the waiting hub's log, name `crest hubs recover`, which works after a restore too.

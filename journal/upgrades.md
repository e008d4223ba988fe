# Upgrading a fleet without a visit

## The problem

Nodes of different releases did not connect. So an upgrade cut off every cloudlet that nobody had driven to, calls included, and crest could not send it the program.
The program is 60 MB, and 20.8 MB compressed: 54 minutes of a whole 64 kbps budget.

## The patch

Two stripped linux/amd64 builds, 66f3f75f (59.4 MB) and one with a few more features (60.6 MB). One run each on a loaded machine; `BenchmarkMake` in `upgrade/patch` takes the two as `OLD` and `NEW`.

| Way | Bytes | Time to make |
|---|---|---|
| The whole program, compressed | 20.8 MB | |
| `zstd -19 --long=27 --patch-from` | 5.56 MB | 57 s |
| `upgrade/patch` | 4.31 MB | 4.7 s, with 356 MB allocated |

A new build moves nearly every address, so exact matches are short. The patch follows bsdiff's idea: it allows near matches, and compresses their differences, which are mostly zero.
bsdiff itself was not measured on this pair. A hub makes the patch, since only it knows which builds the cloudlets run, so the time to make one matters.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a cloudlet trust? | A manifest with the cluster, a serial and each program's hash, signed by a key in the operator's folder. The patch is unsigned, and its result is checked | Signing patches: the key would be needed whenever a cloudlet returns with an odd build |
| Where is the plan? | Beside the ledger, passed from hub to hub | In the ledger: a hub that missed the switch cannot read the new log, and that is just the hub that needs the plan |
| How do releases tell that they cannot work together? | One byte, the dialect, in the link's handshake and in Raft's protocol name | A version for each message, with old code for each kept for ever |
| What does a cloudlet of another dialect get? | The base protocol: the link, the memo, health, calls in their plain form, and patches | Rankings too: that would freeze the step |
| How does a node switch? | It runs the new program as a child up to the point of opening its data, and then replaces its own process, with its ports open | A launcher that never changes: a second program to install, and the one whose bugs no upgrade could mend |
| When does it go back? | If the new release has not lasted 2 epochs at a hub, or 4 at a cloudlet, after three starts | At the first crash: a power cut during the trial would undo a sound release |

The installed binary stays as it is, and at each start hands over to the newest release in `dir/releases`. So a service file never changes, and a node whose folder is emptied upgrades again.

## Under faults

`torture.TestEveryHubIsReplacedAndTheFleetUpgradedUnderLoad` upgrades between two builds that share only the base protocol, while all three hubs are replaced by ones with the old build.

`crest-bench torture --next` does the same with real limits. With 8 cloudlets, 600 ms round trips, 2% loss and 5 s epochs, every epoch was ranked, but **the first after the switch came 5.8 s after its cut**, against a limit of 5 s.
The switch began 1.4 s after a cut, and took 7 s: an election, a link in the base protocol, the hub's word to switch, a restart, and another link.

| Change | Saves | Verdict |
|---|---|---|
| A cloudlet that has staged a release switches as soon as it meets a hub of another dialect | 1.4 to 1.9 s in that run's logs | Kept. The next run was still late, 6.9 s, on a machine with a load average over 100 |
| The leader tells the cloudlets to switch before it does | About 3.5 s, by estimate | Rejected. A release that fails at the hubs now never reaches a cloudlet, and with 5-minute epochs the seconds do not matter |

In a third run the switch fell amid the replacing of hubs, where the judge sets no limit, so it says nothing about that delay.

One run with every kind of fault besides (seed 3, 60 faults, 2 s epochs) carried out the upgrade, the audit and all three replacements, and was **not** clean.
The torture could not cut a replacement hub off, though it recorded that it had, so those faults are now left out of such runs.
And three rankings counted two carried reports that had been corrected at their carrier just after it had been told to count them.

Three more faults showed only in tests:

- On a loaded machine, the first cloudlet asked before the leader had copied its own program to patch from. It was sent the whole 21.5 MB, and the test ran out of time. The leader now fetches the base first.
- `crest upgrade` asked any hub for progress, and one that had not yet heard of the new release answered for the last, which was complete. It now goes by the serial.
- A release whose file was damaged and sent again was never made executable, since it counted as checked.

## Not built

- The code that reads earlier formats still runs at each start, where it was. The large parts already run once, from files of their own: a cloudlet's store, the rows of calls, the gallery and the cluster's folder.
  The rest is some 30 places that read a missing field in replicated or sealed history. Rewriting that would change the files' names, and every hub would have to do it at the same entry.
- A mirror gets its cloudlet's own program, so one of another platform is upgraded by hand.
- Going back does not undo a migration of stored data. If the old release refuses the data, the node tries the new one again.
- The two builds of the tests differ only in their names and dialects. [An upgrade from 2a105fa](upgrade-from-2a105fa.md) was run by script.

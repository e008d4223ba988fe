# Upgrading a fleet without a visit

## The problem

Nodes of different releases did not connect. So an upgrade cut off every cloudlet that nobody had driven to, calls included, and crest could not send it the program.
The program is 60 MB, and 20.8 MB compressed: 54 minutes of a whole 64 kbps budget.

## The patch

Two stripped linux/amd64 builds, 66f3f75f (59.4 MB) and one with this round's first features (60.6 MB). One run each on a loaded machine; `BenchmarkMake` in `upgrade/patch` takes the two as `OLD` and `NEW`.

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

## Not built

- The code that reads earlier formats still runs at each start, where it was. It has not been moved into migrations that run once.
- Mirrors have no link to the hubs, and are upgraded by hand.
- Going back does not undo a migration of stored data. If the old release refuses the data, the node tries the new one again.
- The two builds of the tests differ only in their names and dialects. No test yet spans a real change of format, since no earlier release can be upgraded this way.

# A hub whose disk is empty or older

## The problem

hashicorp/raft believes its store. A hub that returns with less votes as if it had never acknowledged
anything, and with the leader down it helps elect a hub that lacks a published ranking. A copy of a
folder is a valid folder, so nothing inside it can show that it is old.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Remove the member and add a new one, as etcd does | It needs an operator, or a way to notice the loss, which is the problem. |
| Distrust the disk at every start, and ask all other hubs how far they are | Safe against any rollback. But a hub that merely restarts while another is down could not rejoin, and a lone hub has nobody to ask. |
| Recognise a copy by its inodes and change times | It misses a folder that was moved aside and back, and any snapshot of the file system. |
| Keep the term and the last log position in a witness outside the folder | Chosen, with the second option for a hub that has no witness. |

The witness costs one more small transaction for each log write and each change of the ledger. It also
tells a lone hub exactly which IDs and epochs to skip, so IDs stay short. Its limit is an image of the
whole machine, which rolls it back too.

With a witness, a hub could safely vote at once for any candidate whose log reaches the witnessed
position, and two empty hubs would need no operator. It does not, since "no vote until caught up" is
the promise, and is easier to check from outside.

`crest init` does not write the witness. A copy of the fresh settings on a replacement machine would
then claim that the hub had never voted.

## Restoring

Writing a backup into each hub as a Raft snapshot is unsafe if only one hub gets it: its log then
disagrees with the others' below the snapshot. So `crest restore` leaves the file in an empty folder,
and a leader loads it only if the committed ledger is empty. One hub restored by mistake is just an
empty hub, and catches up.

## The library

- Its replication backs off to 10 s for a hub that has been down, so one that returns would be of no
  use for that long. The transport retries instead, and the library never sees the failure.
- It forwards nothing. A follower posts the command to the leader, and finds the outcome by a ticket
  when it applies the entry itself, so refusals need no second encoding.
- A snapshot is not a copy of the bbolt file, whose long read transaction would hold up a writer that
  must grow it. All but three of the ledger's values never change, so they are read one at a time.

## Found later

- Two hubs could hear the third, seed their witnesses and elect before it had heard them. It then took their log for
  its own promises, and could neither vote nor answer until it had caught up. A new cluster now waits
  until all are seeded. This was suspected of a failing test, wrongly: there a hub had been killed
  before it heard of the first ranking, and answered 404.
- Once a restarted hub revised its latest ranking, a rolled-back lone hub tried that too. The ledger
  refused, since the lost steps might hold that revision, and the hub exited.

## Why the witness is enough

Raft is safe only if a hub remembers its votes and the entries that it acknowledged. Suppose that a
ranking is on hubs A and B, B forgets it, and A is down: B and C would elect a leader without it. So:

- A hub writes its term and its last log position to `dir`, then to the witness, and only then
  replies. The witness therefore covers every promise that it ever made.
- At each start it takes the witness's term, so it follows no leader that it had turned down. It
  gives no vote in that term or an earlier one, so it never votes twice.
- While its log ends before the witness's position it neither votes nor stands. Raft's elections
  compare only last positions, so once it is level it refuses every candidate that it would have
  refused without the loss. What it acknowledges meanwhile is really on its disk.
- It answers reads only once it has also applied all that a leader had committed after it started.
- A hub **without a witness** is new, or lost that too. Whatever it promised, it promised to another
  hub, whose own witness covers it. So it waits to hear from *every* other hub, and takes the furthest
  of their witnesses as its own. On a first start all are empty, and the cluster begins once every
  hub has written its own.

**Snapshots.** After 1,024 entries a hub copies its ledger and drops all but the last 256 of the
log. A hub that is further behind gets the copy, and drops its own log. If that log
reached past the copy with entries that were never committed, the hub then starts itself again.

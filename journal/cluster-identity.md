# A cluster's identity, and a hub that lost everything

## The problem

Two clusters from one fleet file could not be told apart. A drill's state folder under new settings brought its admin
tokens along. And a lone hub that lost its state and its witness took itself for new: revoked tokens and keys
worked again, and E-1 was another event.

## The ID

| Option | Outcome |
|---|---|
| The leader draws one and tells everybody | Needs a protocol, and a cloudlet cannot check its folder before it links. |
| An upgrade step draws one and rewrites every file | 400 files to carry to the field. |
| A hash of the hubs' public keys | Chosen. They are random, and every node of an older cluster has them already. |

New settings name the ID too, so that it outlasts a change of keys. The ledger holds it, and so every backup does. Other
folders hold it in a file. A ledger from before IDs is known by its first cloudlets' keys. A cloudlet's folder from
then has no such sign, and is claimed by the first cluster that opens it.

## What cloudlets remember

| Option | Cost for each cloudlet | Outcome |
|---|---|---|
| The witness's whole record, each epoch | About 180 bytes with headers (estimated), and a sync | Half again on a push of some 360 bytes. |
| The highest ID that it saw, unsigned | Nothing | One stolen cloudlet could stop the hubs, and revocations are not covered. |
| A signed memo, sent when a revocation or an enrolment changes it | 92 bytes once, 125 with one revoked token; 29 at each link | Chosen. |

The memo needs no exact counters, since the time in milliseconds bounds them. The first version therefore had none, and
could not notice a hub put back, witness and all, from an image. One cloudlet is enough to reveal that, so about six are
told of each new ID: some 3 bytes an epoch on average in a fleet of 400.

A cloudlet opens a link with its memo's head, in the same flight as its greeting, so the usual link waits for nothing. Only if the
head claims more than the ledger has is the greeting held back for the memo itself. A memo that no hub signed is replaced.

Whatever a memo adds goes through one path, a new incarnation. The hub waits for an operator only if the memo is of an
older history than its own, and nobody has accepted a loss. It waits for a restore on the machine and not for a request,
because it knows of no token that it can trust.

## New, or lost?

A settings file on an empty disk looks the same either way. On one machine `crest init` leaves a mark in the state folder,
which goes with the disk. Across machines there is only the file, so a new hub listens first. With 5-minute epochs and a 12 KB
link, on real processes:

| Start | The API opened, or the hub refused, after |
|---|---|
| A new cluster, its cloudlet running | 1.3 s |
| After the loss, with a cloudlet that had not noticed | 20.0 s, at its next keep-alive. All 87 requests until then got 503. |
| After `crest restore --empty` | 1.2 s. The revoked token never worked. |

Waiting for ever for a first cloudlet would be safer still. But hubs are often set up, and tokens made, before any
cloudlet is installed. So after a minute of silence the hub starts, and stops if a cloudlet later remembers more.

## What failed

- A restore that lost nothing began no incarnation, and so would not have been announced. A restore now counts as a fact.
- The first rule for a lost witness was "it has no facts". A hub that systemd had started for a second on the new disk
  has some. The rule is now that it knows of no history as old as the backup's.
- Three restored hubs hold the bare backup until their leader adds the revocations. That was judged too short to matter,
  and a test then got in with a revoked token. A hub now answers nothing until its ledger has as many facts as its witness.
- A stolen lone hub is a lost disk and a new key at once, and the new key cannot vouch for old memos. The settings keep the former keys for that alone.

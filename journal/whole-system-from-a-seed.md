# The whole system, from a seed

## The problem

Only the rounds could be replayed. A torture of real processes took 7 to 30 minutes, and its failures ended as "not traced". It could not cut power or fill a disk, and its epochs lasted 1 to 5 s, so it never saw what a budget of 12,000 bytes means in five minutes.

## Where to put the seam

| Option | For | Against |
|---|---|---|
| Stock Go, in `testing/synctest` | No change to Go | Six runs of one seed all differed. A sync under a mutex stops the virtual clock |
| A host as a parameter of `hub.Run` and `cloudlet.Run`, with a changed runtime | Explicit. A prototype needed 53 lines for the network alone | A power cut must reach 107 files that call `os`, and bbolt, Pebble and Raft's store. A wrong clock must reach 349 calls of `time.Now`, and a logger 280 calls. Each new call could bypass it in silence. A crash or a pause still needs the runtime |
| **The host at the system call,** inherited by each goroutine | No line of the product knows of it. The supervisor, the link emulator and the operator's commands run as they are, so there is one torture | The overlay is larger, and fits one version of Go |

The first plan was the parameter. The runtime had to be changed in any case, and once a goroutine knows its process, the rest is a small Linux: about 1,400 lines for some 60 calls. A call that it lacks crashes the node with its number, so nothing is bypassed.

Two package-level variables of the product had to move: a lock that was held over a sync, and the random number that tells a cloudlet from its clone. The second made three of the first 21 seeds miss a clone, and looked like a bug of the hubs. Pebble keeps a package-level list of locked files, which outlives a killed process, so the simulator gives it a lock without that list.

## What it took to replay

| Source of difference | Remedy |
|---|---|
| The runtime's own goroutines share the run queue | The simulation has a queue of its own. The seed decides whether a woken goroutine goes first |
| Maps with pointer keys iterate by address, once they have over eight entries | Each address gets a number when it is first hashed, until its object is freed. This probably is why the prototype's runs differed with 50 cloudlets and not with five; the prototype was not run again to confirm it |
| Emptying a map draws a random number, and the list of mapped files empties or not by address | A map's seed uses up no number. One of seven seeds differed before this change, and none since. The cause is inferred from the code |
| The collector preempts goroutines, and empties pools | It runs while all else stands still. Finalizers never run |

Wrong guesses:

- **Give all pointers one hash.** Such maps seemed small. The glossary has one with tens of thousands of pairs, whose table then split without end.
- **Collect only between two instants.** The judge and `crest verify` take no virtual time, and allocated over 1.5 GB in one.
- **Never empty pools.** Go's list of all pools then kept every reader that had been built, and two days took 440 MB. That looked like a leak in the hub.
- **Let a killed node unwind with failing calls.** It was not built: the old process would read its successor's files through its mappings. A killed goroutine is now taken out of its wait queues and freed, so its heap goes too.

## True epochs

The torture's clients poll ten times a second, which was made for epochs of 5 s. They now slow down in proportion, but for the ten seconds after each cut. That first blamed a hub for 19 s: a second revision had overtaken the first within 23 ms, and the next sweep came late. A reader now sweeps at once if it has skipped a revision.
The relay that isolates a hub polled once for each held connection, and took a fifth of the CPU in a cut of 15 minutes. It now waits for the cut's end.

The rest of the cost is flat, and mostly the nodes' own polling and heartbeats: about 0.3 CPU-s a virtual minute with one hub, and 0.9 with three, on a machine with twice as many busy threads as cores.

## What the judge had to learn

Power cuts and full disks were new to it, and each broke a check on behaviour that is meant:

- A cloudlet that reboots twice without a link cannot place an epoch's end. It is missing from that ranking, and later rankings name the cut before. The judge allows that only after such a fault, only downwards, and only if no ranking of that epoch counts the cloudlet.
- A hub whose own disk is full stops with an error, and starts again. The judge allows that error, at that hub, and no panic.

The torture had no client that could show a site's boat going wrong, so it gained two faults: `boat-after-closing` and `two-boats`.

## What it found

Three are about clones, and need epochs of true length. The first is fixed, since the hub now tells a displaced session. The others are named in `known.go`.

| Name | Cause |
|---|---|
| `clone-until-a-keep-alive` | A hub notices a clone when the original calls again. It tells a displaced session nothing, so the original learns at its next keep-alive: 19 to 20 s in the logs, where 10 s are promised. Epochs of 5 s have a keep-alive of under 2 s |
| `clone-on-a-full-link` | A clone copies the record of what its link has spent. On 12,000 bytes in five minutes it could not call for 54 s, and in another seed not for three minutes. Once linked it may be unable to pay for its first message, so this can last for epochs |
| `clone-forgotten-at-a-failover` | The leader commits a forfeit mark only with its next ranking, up to five minutes later. If it loses the lead first, the next leader counts whichever process calls it. The mark needs a commit of its own |
| `far-hubs-miss-the-deadline` | The leader waits 4 s for a fleet that has just died. With hubs 600 ms apart the commit then took 1.16 s, and the ranking was read after 5.5 s |

Weak pointers still depend on when the collector runs. They only decide whether a cache is filled again, and no digest has differed for it.

## What it was shown to do

| Check | Result |
|---|---|
| The same digest twice | 12 of 12 small seeds, and 2 of 2 with 50 cloudlets and three hubs |
| A site's boat leaves a call closed; two boats show no conflict | Both found, each in one seed, with its fix taken out. The second first had no case at all: without an address, the two pleas stayed in two rows |
| The other planted bugs | All are caught but "a copy answers for its original", which neither of two loads showed. One run of 2664c3bb's own test, on real processes, missed it too. Whether it still changes anything is not known |
| The corrections and staff decisions that waited on a link of 12,000 bytes, and the row of `last_known` | Neither was lost or wrong in about 100 seeds. Those send far fewer corrections than the runs that showed the delay, so that is not traced |
| Six days of one hub and three cloudlets, with 65 faults | It took 1,369 CPU-s, and failed. All 1,773 rankings were right. The nodes' heaps grew from 120 MB in the second quarter to 235 MB in the last; at day five, 108 MB were Pebble's. That is not traced. And 85 of 588 later words of callers were in no row, which is traced below |

## The 85 words that were in no row

The judge wanted every later message of a caller in a row, at any age. [The promise](../docs/calls.md#one-row-for-each-household) ends after three hours at a cloudlet where the sender has not called. No earlier run was long enough to show the difference. The run's record gives these counts, by the sender's ticked calls:

| The message came | In a row | In none |
|---|---|---|
| At a cloudlet where its sender had ticked, at any age | 271 | 0 |
| At another, within three hours of a tick | 16 | 0 |
| At another, later | 216 | 85 |

The earliest of the 85 came 3 h 15 min after its call, the median 42 h, and the last 117 h. None of their senders had called at that cloudlet, by tick or by words, nor anywhere in the three hours before. So the ageing of the hub's filter of callers, which was the first suspect, is not the cause. Nor are the run's two restores, or the paging of long rows.

The judge now asks for a word at any age where its sender has called, and for three hours elsewhere. A call by words counts too, if it is in a row. In a run of under three hours it asks for the same as before. On the same record it judges 432 words, and finds no violation. It no longer asks for the 85, nor for 71 that were in a row anyway. Only 16 words tried the three hours at another cloudlet, so this run says little about those.

The limit is still a gap for a person in danger. Ana calls at one cloudlet, and nobody closes her row. Four hours later she sends "12 Oak Street" to another, and it reaches no row. A new plea does. `TestACallerWritesAgainHoursLater` marks that as `late-word-at-another-cloudlet`, and 2664c3bb has it too. No fix was tried. The hub would have to name the senders of all open rows, at any age, and its filter, its lookup and each cloudlet's list of callers all go by the time of a call.

That test first showed no gap at all. Under `testing/synctest` a log stamps its reports by the machine's real uptime, so four virtual hours were under two seconds to it. The test now sets the log's clock. Other tests of that small fleet that only sleep do not age their reports either.

## The first run of all 100 seeds on one build

It took 3 min 32 s on 28 cores, and two seeds failed for bugs that had no name. Both were first named in `known.go`. A review found that this only weakened the test, and each then took a few minutes to fix.

| Seed | What the logs show |
|---|---|
| 5 | p003, on 12,000 bytes, restarts while the leader is cut off. The lead changes twice in four minutes, and p003 hears no hub for six more. The cause was [the price of grace](link-budget.md#any-number-of-leaders). |
| 38 | A clone's loss is accepted, and the hub is then restored. A later revision of an epoch from before the backup announces E-30, which a lost ranking had shown. That ranking was a revision of the backup's own last epoch, and the restore remembered only the events of later epochs. |

The fix for seed 5 gave the seeds new courses, and two others failed. They are not fixed, and each is named by its own text.

| Seed | Bug |
|---|---|
| 30 | `clone-forgotten-at-a-failover`. The same clone as before is now counted for later epochs too. The summary prints only the first violation of a kind, which hid the third. |
| 61 | `revision-lacks-moves`. Real tortures had shown this once, and it can now be replayed. It is not traced. |

So about two seeds in a hundred fail on each new build, and any change to the product can fail CI until those bugs are fixed.

## Narrowing the judge

| Check | Was | Is |
|---|---|---|
| A cut that lags after reboots | Excused after any one power cut near the epoch's end | One reboot hides nothing, since the new boot dates its reports once it hears a hub. It takes a boot that took a report and then lost power too. The record now has each power cut, and not only each fault |
| A hub that stops for room | Excused at any time in a run that filled its disk | Only while the disk is full |
| A caller's other words | Owed only after a tick, and at another cloudlet only for three hours | Owed after any call that has a row, from five minutes before it, and at any cloudlet until three hours after the row's closing |
| Possible pleas | Not sent | Each has one row at every hub, with its sender's next word from any cloudlet |
| Ticks | No deadline | On a board within 5 s |

The planted bug "a copy answers for its original" was missed at both loads. More load was one wrong guess. Another was that `carry` lets the carrier count its copies, so the fault `copy-and-correct` was added, in which it never does. That missed it too, and its record showed why: the original was withdrawn all the same. Since the bug was first planted, the hubs have begun to pass word of every replaced report to the whole fleet (`roaming.Ending`), which repairs it. So the judge was right to find nothing. The planted bug now takes out both mechanisms, and is caught.

The judge still does not know `aged`. No fault of the torture brings counted reports back to a new disk, and if a ranking had it, its scores would fail the `exact` check.

One new seed showed the judge to be wrong. A hub in a minority ranked an epoch that had ended before a commander undid a mute, and counted the sender. A node that works by itself starts from the newest rules that it has, its step names them, and `crest rank` agreed. The judge now applies every ruling of a provisional step, which is as exact as before, and the manual says so.

## Two seeds at b030f53c in which the test was wrong

**Seed 23** left a cloudlet `data-lost` for good. Its clone had been the last to reach the hub, and its own link was down when the torture's operator accepted the loss. An acceptance covers only the log that the hubs have seen, so the original rightly needed another, and the operator never gave it. The operator now accepts once more, but only after a clone, and only if the cloudlet was unlinked at the first acceptance.

**Seed 11** announced a split that no ruling named. An undone merge had been announced as that split an epoch earlier, but its second part was not ranked then. When it was, four reports moved to it, and the first part had left the ranking. The hubs cannot tell whether those four are among the reports that they showed since the split, so they announce the move, as docs/identity.md says. Leaving it out would risk an ID that changes its meaning in silence. The judge now takes such a repetition within the window, if the ranking has that move, and lets it rename no scene.

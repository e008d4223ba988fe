# Ask the sender, and list what nobody answers

**Problem.** About one real plea in eleven got no row that a person reads (16 of 178, model-labelled). The misses hung on exact wording, and each round of training moved them to other sentences.

**Choice.** Stop resting on the reader. It now gives each message that is no call a chance of being a plea, from 0 to 9. Above 0, the sender is asked whether a life is in danger, and the message is listed until they answer.

## How the list travels

Far more messages are doubtful than are calls, and people read few of them. These are bytes up the stream of calls, per cloudlet and epoch, with 150 for each packet's headers and acknowledgement. Real alarms replayed 30 minutes in virtual time: 80 cloudlets of the region case (seed 5901), and 5 of a daily case (seed 5902). Nobody read the list.

| Option | Region: 10.8 reports, 2.2 stubs | Daily: 192 reports, 40 stubs |
|---|---|---|
| No list | 1,273 | 10,105 |
| Send each text at once, as a caller's is | 1,560 | 16,614 |
| **Send a stub, and the text when someone reads** | 1,313 | 10,522 |

A fifth of these generated reports make a stub, so in a large region nobody can read the whole list: its order, and the question, have to do the work.

The other options were not built:

| Option | Why not |
|---|---|
| A count in each cloudlet's health report, and a request of its own for the texts | The hubs would not know which cloudlet has the likeliest, so one page would ask the whole fleet. It also needs a second record of what the hubs have. |
| Stubs named by seq | A new disk uses the same seqs again, so a new stub would pass for an old one. They are named by origin. |
| The reader's hub forwards the request to the leader | A ledger entry does that already, and still holds when a cut-off cloudlet returns. |

A stub rides under the cursor of the calls, so it is committed once whatever crashes. A fetched text is an ordinary message, in a row like an unread text's, so decisions, answers, search and exports needed nothing new. Unread texts still travel at once: the reader cannot grade them.

**What it costs elsewhere.** In the region, a cloudlet's batches in the ledger rise from 2.1 an epoch to 3.7. The question in `POST /v1/reports` reads each report once more. On two loaded cores, three alternate runs took 8,900, 8,660 and 9,040 reports a second without it, and 7,850, 8,450 and 9,010 with it. A text that is not fetched is lost with an unmirrored disk.

## Which texts wait for a reader

A text that waits at its cloudlet cannot be read in a cut, is lost with a disk, and is not found by a search. In the region case 40% of the cloudlets go dark, and a tenth of those never return. Of real pleas, one in seven is only on this list.

Both remedies were built. These are IP bytes for a cloudlet and true epoch, with keep-alives, from `TestAWorkloadsCallsArriveInTime` (seed 71; 20, 32 and 100 cloudlets). In brackets is the share of the texts that travel.

| Option | Daily | State | Region's peak |
|---|---|---|---|
| Only stubs | 14,070 (5%) | 12,100 (4%) | 1,705 (5%) |
| Every text, behind the calls: "Follow a caller while the call is open, and send every possible plea" | 19,370 | 17,830 | 1,820 |
| **Ten texts an epoch, the likeliest first, and stubs beyond** | 15,400 (18%) | 13,190 (14%) | 1,800 (96%) |

Sending all deleted 600 lines, but a fifth of reports are possible pleas. It took the daily case's calls alone to 1.8 times the goal for everything, and had two fifths of all reports travel. The share ends the loss in a region, a lull and a night, which are nearest to real disasters. At a cloudlet with over about 50 reports an epoch for half an hour, the less likely texts still wait: `busy-cloudlet-keeps-possible-pleas`.

Sending those later, once the cloudlet is quiet, was not built. The cloudlet does not know which of them their senders have since answered.

A possible plea's sender is now followed at other cloudlets as a caller is, for three hours. The hub marks such a caller as a doubt, so that the words which follow join the possible plea's row and make no call.

Two possible pleas of one device used to share a row. They now join only on the signs that join two calls, and are otherwise kin. Kin had been thought to need calls, but three conditions in `needs` were all that tied them to those.

## Wrong guesses

- **Stubs would cost no packets,** since they ride along. In the daily case they added 4.6 packets an epoch: whenever the link looked for calls and found none that could go, the stubs went alone. They now wait until they are due, which gave back 670 of their 1,220 bytes, under an earlier reader.
- **A page needs the stubs that beat its last row.** The property test lost rows between pages. The next page begins at the row *after* the last, which may be far less likely, so texts fetched later landed before it. The bar is now that row.
- **A message that travels gets a row.** A former caller's doubtful text, hours after their row was closed, was dropped as idle, and so was a correction whose report was elsewhere. Each message now carries its chance.
- **Fetching a sender's other messages is bounded by time.** A device that floods would then send everything, once one message of its was read. Each reading allows 16 more.

## The answer

A yes is a correction with the form's tick, on every way in, so nothing downstream knows of questions. No question is stored on disk. After a restart a yes is about the sender's newest doubtful text, and a no counts only if there is just one.

At first an SMS yes joined all the sender's texts into one call, so that it would have the address. A model tester showed the harm: "A tree is down at 45 Pine Road" moved the call there, and a grandmother's house vanished into her grandchild's row. The call is now only the text that was asked about, and the hubs relate the others to it. A no went to the oldest open text, which could clear a morning's plea by an afternoon's answer; it now goes to the one last asked about.

Any text that begins with a yes counts as one, and only a bare "no" as a no. "Si el agua sube" thus makes a needless call, and "no power, no way out" stays listed.

A no needed a new field, `no_danger`. Without it the list would keep everyone who has said that they are fine.

## What conversations on real processes found

| Conversation | What happened | Cause and fix |
|---|---|---|
| "I feel dizzy", corrected to "14 Oak Street" | Nothing was listed | Every correction ended its message's stub, and the address had no chance of its own. Now only a no or a withdrawal does. Letting the correction inherit the chance was not built: another cloudlet lacks the first message. So a no became a fact, `DeniesDanger`, and the hub decides |
| "I feel dizzy", "15 Oak Street", a yes by the API | A call without a place, and a row of no urgency with the address | The address counted as written before the call, which fills nothing. The call now counts from the message that it replaces |
| "grandma lives at 1 Ash Road and has no car", "I feel dizzy" | One row, at the grandmother's | The rule for unread texts had nothing but places to part rows by. A possible plea now carries its third persons. Giving each its own row was rejected, since rows without a call have no kin, and "it is getting worse" would lose the address |

## No loop

The old limit was one receipt in ten minutes, unless the reply's text changed. A machine that sent words and blanks by turns was answered for ever. Any fixed pause has the same fault for a machine that is slower than the pause, and a lifetime limit would silence a person on their third day. So each sort of reply has a pause that doubles. Whatever a machine sends, and whatever its delay, every pause outgrows that delay. The script that got 200 texts now gets 2.

## Not checked

No native speaker has read the questions, and nobody knows how many people in danger would answer one.

# What a switch leaves behind

## The problem

A switch decided once what goes on, and the next operation knew nothing of the rest. Eighteen listed issues and finds of model testers came from that. A thing that had stayed behind turned out to be needed: a real victim's plea, a gate code, an answer. Or it came again by another way, and passed for new: in a bundle, a file, a cut-off hub's outbox, or after a look at a receipt.

The first step made the others possible. **A report that a share only keeps casts no vote.** So a share can grow after the switch, and no ranking, audit or mirror notices.

## What is needed after all

| Case | Option | Verdict |
|---|---|---|
| A late "this is not a drill" | Each reader also looks in the ended drills | As it was. Answers got through, but not the site's board, and a purge ended it |
| | Real senders in the list of operations | Rejected on paper. The list is in every commit and every order, so 300 denials would cost each link about 900 KB |
| | Restart the cloudlet at each fetch | Rejected on paper. A drill that turns real brings hundreds of denials |
| | **A numbered fetch, sent to each cloudlet once** | Chosen |
| A word that was ranked before its call came | Keep every recent report | Rejected before: a purge would delete little |
| | A fetch for each new caller | Rejected on paper. It costs every link about 100 bytes for each caller in the fleet |
| | **Only the sender of calls also reads the ended operation's recent words** | Chosen. They stay in that operation, so a purge deletes them |
| An answer on a closed call | Carry each one of the last two epochs | Built, and wrong: a purge left the call, with its name and number |
| | **Ask each cloudlet what it holds, and let it keep what it has not texted** | Chosen |

## What comes again

| Option | Verdict |
|---|---|
| Leave a closed call's copy out | Rejected. Its sender's unheard words would come without an address |
| List closed calls up to each cloudlet's cursor | Rejected on paper. A plea that its own cloudlet had read as none would be lost |
| A range of seqs for each boot, to keep IDs apart | Rejected on paper. Copies' boots overlap, and two logs in one operation defeat it |
| **One bit for each closed message and each ID, and the copy arrives closed** | Chosen. A later word reopens the row by the usual rules |

The bits are in words of 64 with hashed names, at 9 to 18 bytes a word. That is at most 36 bytes for a lone call, and under one for each call of a crowd. Each later switch writes them again.

A row of a file has no origin. Taking the old report back, hidden from the calls, [lost an address and was undone](bugs/bug-import-reopens-ended-calls.md).

## Wrong guesses

- A fetched plea was first sent on every link. After a restore it came before the denial, and its row got another ID. The cloudlet now waits until the hubs order the fetch again.
- The check for settled calls was only in the scan. The lookout for grave calls sent them all the same.
- Real reports in a drill were taken to be those before the form said "exercise". The plain model of a log found the others: a form that still said so from the drill before.
- Recent words were first given to any next operation. In a drill, "Testing the form" from just before made an actor's call real. Taking them from drills then lost a real victim's address, since lone addresses had just been left to those words. A drill keeps them again.

## What is left

**A word that waits across a switch does not reopen its sender's closed call at another cloudlet.** The hubs would have to go on naming closed callers, and cloudlets would then send all that those write for three hours, each as a row without a call. Sending an away cloudlet the closed callers costs four bytes each before its first plea, or three epochs for 10,000 on the least budget. Neither was built. The likeliest design is untried too: a returning cloudlet lists the senders of its unheard words, and the leader quotes their closed calls, which arrive closed until a word reopens them. A word that is a plea by itself gets its row.

An answer that a cloudlet holds counts as delivered, though its sender may not have read the receipt yet. It could stay until the purge, as recent words do. That is untried.

Both were mended later: see [words across a switch](words-across-a-switch.md) and [the unread answer](bugs/bug-unread-answer-dies-at-a-switch.md).

# A clone passed as complete while its original was silent

**Found by.** A model tester of the store.

**How it showed.** The original was paused with 20 reports that no hub had counted. A copy of its files ran, and a complete ranking counted 10 of 30.

**Cause.** A copy of the witness vouched for the copy of the folder.

**Fix.** The witness holds its file's birth time, so a copy knows that it is one. Without a mirror it is `data-lost` until an operator accepts that. With one, it holds its reports until the mirror answers. That also notices a machine that is put back from a backup of its files.

**Test.** `store.TestACopyOfAFolderAndItsWitnessIsLackingUntilThatIsAccepted`.

**Cost.** A cloudlet that is moved to another disk along with its witness needs `crest accept-loss`, although nothing is lost. Leaving the witness behind avoids that.

**What no fix can remove** (`rounds.TestACloneOfASilentCloudletIsNotCounted`). Take a cloudlet that is switched off, and later on. Take another that goes on out of reach, while an image of its blocks from the same moment is started. The started process reads the same bytes in both, and the hub gets the same messages. The first must count again, or no cloudlet would outlast a power cut. So does the second. The same holds for a copy without its witness and a move to a new machine. Only the original can tell, and the hub lists the cloudlet as `data-lost` once it has heard both.

**Later.** With [a chain of starts](../forks-of-a-history.md), the hub notices a clone from before any start that it has heard (`rounds.TestALogFromBeforeAStartThatAHubHeardIsLost`).
What is left needs all of these: an image of the blocks or a deleted witness, no mirror, and no start or counted report of the original's heard since the copy.
One sign goes unused there: the hub may have had a call from the original in the epoch after the copy. That call stays on the board, but the ranking does not take it for proof of a loss.

**Later still: the card's serial number.** The proof assumes that the started process reads the same bytes. An image that is written to another card does not:
the card has another serial number, which no copy of its blocks changes. The witness's seal now holds a hash of it, and two known numbers that differ make the witness a copy
(`durable.TestAnImageOnAnotherCardIsKnownForACopy`, on a made-up `/sys`; no real card was at hand). Hubs use the same seal.
We chose the disk's number over the machine's, since moving a card to a spare board is the usual repair, and loses nothing.

The proof still covers an image on the same card, and disks that show no number: virtual and encrypted ones, and two cards in one USB reader.
It also covers a copy without its witness, which is byte for byte the documented way to move a cloudlet.
The cost is one more false alarm: a card that moves between a slot and a USB reader shows another number, and needs `crest accept-loss` unless a mirror vouches for it.

# A clone passed as complete while its original was silent

**Found by.** The model tester `store`.

**How it showed.** The original was paused with 20 reports that no hub had counted. A copy of its files ran, and a complete ranking counted 10 of 30.

**Cause.** A copy of the witness vouched for the copy of the folder.

**Fix.** The witness holds its file's birth time, so a copy knows that it is one. Without a mirror it is `data-lost` until an operator accepts that. With one, it holds its reports until the mirror answers. That also notices a machine that is put back from a backup of its files.

**Test.** `store.TestACopyOfAFolderAndItsWitnessIsLackingUntilThatIsAccepted`.

**Cost.** A cloudlet that is moved to another disk along with its witness needs `crest accept-loss`, although nothing is lost. Leaving the witness behind avoids that.

**What no fix can remove** (`rounds.TestACloneOfASilentCloudletIsNotCounted`). Take a cloudlet that is switched off, and later on. Take another that goes on out of reach, while an image of its blocks from the same moment is started. The started process reads the same bytes in both, and the hub gets the same messages. The first must count again, or no cloudlet would outlast a power cut. So does the second. The same holds for a copy without its witness and a move to a new machine. Only the original can tell, and the hub lists the cloudlet as `data-lost` once it has heard both.

**Later.** With [a chain of starts](forks-of-a-history.md), the hub notices a clone from before any start that it has heard (`rounds.TestALogFromBeforeAStartThatAHubHeardIsLost`).
What is left needs all of these: an image of the blocks or a deleted witness, no mirror, and no start or counted report of the original's heard since the copy.
One sign goes unused there: the hub may have had a call from the original in the epoch after the copy. That call stays on the board, but the ranking does not take it for proof of a loss.

# A cloudlet that is rolled back along with its witness passes as complete

**Found by** a model's trial of [forks](../forks-of-a-history.md). No fix exists.

**It shows** if no hub has heard a later start or cut, and either the folder is copied back and its witness deleted, or the disk gets its own block image while its mirror is down.

**Two histories.** A cloudlet stops, and its folder or disk is copied. In the first history nothing more happens. In the second, it saves reports out of every hub's reach, and is then put back from the copy.
At the next start, the cloudlet reads the same bytes in both, and no node that it can reach has heard anything different. The first is the documented move to another machine, or a power cut that the mirror did not survive, and must count. So the second counts too.
A mirror that returns with those reports brings them back.

**Test:** `store.TestAFolderThatIsCopiedBackWithoutItsWitnessIsDoubted`, marked as open. Its control keeps the witness.

**Tried, and undone** ("Doubt a log that has reports and no witness"). Taking every missing witness for a loss makes that test pass, and fails `TestAFolderThatMovesWithoutItsWitnessIsNotDoubted`. No way to move a cloudlet would be left but `crest accept-loss`, and one whose witness is on a volatile disk would leave the rankings at every boot. The image of a disk would still pass.

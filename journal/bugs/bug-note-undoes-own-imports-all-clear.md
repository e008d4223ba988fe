# A first import's harmless note undid an all-clear, and a dry run missed refused notes

- **Found by** a model tester, as two leads that it had seen once each.
- **It showed** so: A log had a call, its sender's all-clear, and the call again with a gate code. One import undid the all-clear and exited with 0, while the same lines were refused as the log grew. And `--dry-run` exited with 0 for a second line with a new note and no sender, which the import refuses.
- **Cause:** The import knew only the all-clears that the cloudlets had when it began. The dry run looked at each row alone.
- **Fix:** The import also notes what it sends. If a file with notes repeats an ID, the dry run goes through it again in the order of sending, and refuses what a first import would.
- **Tests:** `importer.TestAHarmlessNoteUndoesNoAllClearOfTheSameImport`, and `TestADryRunHasTheVerdictOfALogsFirstImport`, which compares the two on 40 random logs.
- **Cost:** The second pass takes a dry run from 1.4 to 2.2 CPU-s for 2,000 rows, and from 11 to 17 for 20,000. At first every file with notes paid that. Without a repeated ID it is now 1.4 and 13.
- **Not done:** A dry run asks no cloudlet, so it cannot foresee what an earlier import causes.

# An upgraded folder might still run the old program

- **Found by** a model tester, with `upgrade_leaves_old_program`. Only that name was left.
- **Our reading:** After `crest upgrade --dir`, the commands in `cluster.json` still name the earlier release's program.
- **It does not show** from any released commit. The folder records the computation's version, and each of those has a lower one, or none.
- **Test:** `cluster.TestAnUpgradeFromAReleaseWithTheSameFilesLeavesItNoNode`.

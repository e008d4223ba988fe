# The new `crest up` ran the old release's nodes

**Found by.** A model tester of the operator's tools.

**How it showed.** With the new binary at another path, `crest upgrade` said that the folder was up to date, and all nodes ran 62bce8a.

**Cause.** The commands' programs were replaced only when the format of `cluster.json` rose, and it had not.

**Fix.** `cluster.json` names the computation's version, which rises with each release. An upgrade from a lower one has every node run this program.
The field is only added, so the format stays.

**Test.** `cluster.TestAnUpgradeFromAReleaseWithTheSameFilesLeavesItNoNode`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.

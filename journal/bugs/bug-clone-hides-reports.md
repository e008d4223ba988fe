# A clone's answer hid the reports of the log that was kept

- **Found by** a model's reading of the admitted limits, and model testers of the operator's tools and the store.
- **It showed** so: A clone answered for an epoch with a cut as high as the original's. After `accept-loss`, the original's 13 reports counted nowhere.
- **Cause:** A cut that was high enough passed for proof that those reports had counted.
- **Fix:** A step records each log's hash at its cut. If the kept log shows another, the epoch is revised. A log that says it is what is left of a damaged one is believed, so a repair revises nothing.
- **Tests:** `rounds.TestTheLogThatIsKeptCountsWhateverACloneAnswered`.
- **Cost:** About 30 bytes for each producer of a step. That revision has the kept log's cut, which may be lower. So has one after a rollback within an epoch that the cloudlet did not notice.
- A clone that runs while the original is silent has [its own entry](bug-clone-of-a-silent-cloudlet.md).

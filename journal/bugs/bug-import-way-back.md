# The way back from data-lost counted reports twice

- **Found by** model testers of the connectors and the operator's tools.
- **It showed** so: Ten reporters became 20, and withdrawn reports counted again.
- **Cause:** A report without an id got a new one, and a conflict that only missing photos caused was renamed.
- **Fix:** An export gives such a report's `record_hash`, and its own cloudlet finds it by seq. Rows are asked for without their photos before they are sent.
- **Tests:** `importer.TestACloudletsOwnExportAddsOnlyWhatItLacks`.
- **Cost:** An export cannot be imported while the cloudlet waits for its mirror, since it cannot say what it has.

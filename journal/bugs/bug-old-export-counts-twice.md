# An export by an earlier release counted beside its cloudlet

- **It showed** so: 068a042 exports 31 reports. After the upgrade the file is imported at a neighbour, and the first cloudlet returns. With one withdrawn, the event has 61 reporters. That release counted them twice too.
- **Cause:** An old report's origin is made of its log's identity and its seq. The old export has only the seq.
- **Fix:** Only the first cloudlet takes such a line, since it alone can compare the record with its log. Another refuses it and names three remedies, unless the first is retired.
  The leader also gives no carrier the custody of such copies while their first cloudlet serves, which covers those that are saved already.
- **Not chosen:** Matching by cloudlet and seq alone. Old exports are kept above all from cloudlets that lost a disk, whose new log has other reports under the same seqs. The copies would then never count, and nobody would be told.
  A fingerprint of the export's first line would name its log, but not in a part of a file, and an old and a new export of one folder would still be two sets of origins.
- **A wrong first try:** The importer vouched that the first cloudlet was retired, which it knows only with `--dir`, and so never across machines. The cloudlet now asks the hubs itself.
- **Cost:** A dead cloudlet's old export waits for one command, which retires it.
- **Tests:** `transfer.TestAnEarlierReleasesExportGoesOnlyWhereItCannotCountTwice`, `custody.TestCopiesThatNameNoLogCountOnlyOnceTheirCloudletIsRetired`.

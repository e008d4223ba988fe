# An export by an earlier release counts beside its cloudlet

- **It shows** so: 068a042 exports 31 reports. After the upgrade the file is imported at a neighbour, and the first cloudlet returns. With one withdrawn, the event has 61 reporters. That release counted them twice too.
- **Cause:** An old report's origin is made of its log's identity and its seq. The old export has only the seq.
- **Not chosen:** Matching by cloudlet and seq alone. Old exports are kept above all from cloudlets that lost a disk, whose new log has other reports under the same seqs. The copies would then never count, which is the worse error.
  Refusing the file would hold back the only copy of a dead cloudlet's pleas.
- **Meanwhile:** The import says so. This release exports an old folder with the right origins, without changing it.
- **Test:** `transfer.TestAnEarlierReleasesExportHasTheOriginsOfItsUpgradedLog`, marked.

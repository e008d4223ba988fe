# A second start on an empty folder hid a loss

**Found by** a model tester, with `second_empty_start_hides_loss`. A ranking was complete without 20 confirmed reports. Putting a backup back twice did the same.

**Cause.** A start moved the evidence from the witness into the folder's state. The witness then described the new log, so the evidence went with that folder.

**Fix.** `WITNESS.lacks` keeps what each of the witness's logs lacks, and is written before the witness moves on. An empty folder, or a copy of such a log, inherits that. It is a file of its own because the witness already takes 508 bytes of its sector.

**A first try** always raised the new folder's count of lost reports, which an existing test refused. A folder that finds a loss of its own keeps its own count, so `lost` is a lower bound.

**Tests.** `TestNoOrderOfFoldersHidesALoss` and `TestHeldReportsStayLostOnASecondEmptyFolder`.

**Cost.** 332 bytes, and one synced write whenever a loss begins or ends.

# A receipt's code stopped working

A model tester found it, with the script `record/code_dead_after_way_back`. After an export and an import, the code gave 404.

**Cause.** A code was looked up by its seq, which had changed.

**Fix.** A code's middle part depends on the origin alone, and finds a report that has moved. Its last part still binds the seq.

**Test.** `intake.TestACodeFindsItsReportUnderAnotherSeq`.

**Cost.** The first wrong code reads the whole log, and keeps four bytes for each report. Codes of earlier releases work only at their own seq.

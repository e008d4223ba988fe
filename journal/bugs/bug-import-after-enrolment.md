# An enrolment doubled the rows of a second import

- **Found by** a model tester of imports.
- **It showed** so: 40 rows, one enrolment and the same file again gave 68 reporters.
- **Cause:** A sender's cloudlet was a hash modulo the size of the fleet.
- **Fix:** The hash is over the cloudlets that the cluster began with, which the hubs' settings list. A retired one's rows go by rendezvous hashing, so a second retirement moves no others. Earlier releases' rows are looked for at each size that the fleet has had.
- **Tests:** `importer.TestEnrollingACloudletMovesNoRowAndNoSender`, `TestRetiringASecondCloudletMovesOnlyItsOwnRows`, `outage.TestAnImportIsSteadyAcrossAnEnrolment`.
- **Cost:** An enrolled cloudlet gets only rows that name it, until all the first ones are retired. `--dir` reads a hub's settings file. A retired cloudlet that came back got its stand-ins' rows again, until each cloudlet was asked for the file's senders and ids (`TestARetiredCloudletThatIsEnrolledAgainGetsNoRowTwice`, `TestRowsAtAnotherCloudletThanTheirOwnWaitWhileItIsDown`).

# A switch changed the rows that it carried

- **Found by** model testers, on real processes, in eight ways.
- **It showed** so: After `operation start --carry`, a call had another household's ID, or its ID gave 404. A crowd of 40 counted 18. An answer that waited never reached its caller, and one that had arrived vanished. A call that was reopened during the command was in no list. A restore across the switch dropped a call whose cloudlet was gone.
- **Cause:** The next journal got quotes, which have no counts, IDs or addressees. Late decisions were copied without their calls. A restore took only decisions.
- **Fix:** [Whole rows](../whole-rows-at-a-switch.md), checked before the switch. A restore takes the same way.
- **Tests:** `calls.TestEachRowThatIsNotClosedIsTheSameAfterASwitch`, `TestANewDisksCallsTakeNoIDOfAnEndedOperation`, `TestASwitchIsRefusedIfACallIsReopenedBehindIt`.
- **Cost:** A switch sorts its calls once more, in memory. A closed row goes along, and outlasts a purge, if an open row of its sender needs it. After a restore the hubs sort the backup's calls before they go on, where they used to give up after 3 s. Calls that were closed between the backup and the switch come back open.

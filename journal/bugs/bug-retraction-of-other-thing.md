# "Sorry, my mistake" freed a trapped household

**Found by.** A model tester of the clients.

**How it showed.** After a plea and a remark, a retraction of the remark marked the call all clear and ended the vote. So did "The gas was a false
alarm".

**Cause.** A retraction ended everything that its sender had said.

**Fix.** One that names a trouble ends that one. A bare one takes back its sender's last message, and ends a call only if that was the call.

**Test.** `feature.TestARetractionOfAnotherThingEndsNothing` and `TestARetractionOfALaterRemarkLeavesTheCall`.

**Cost.** After two different pleas, or a plea and an address, a bare "false alarm" is shown but marks nothing.

**Tried and failed.** Nothing.

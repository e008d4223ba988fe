# After Finish, the next person was the same sender

**Found by.** A model tester of the calls

**How it showed.** The next person's address and phone went on the last one's call.

**Cause.** Finish kept the cookie's reporter.

**Fix.** Finish gives the browser a new reporter.

**Test.** `TestWhoeverComesAfterFinishIsAnotherSender`.

**Cost.** One person who presses Finish between reports counts more than once, within the limits of an address.

**Tried and failed.** Nothing.

# People whose closed reports age out in an outage count as new

**Found by.** The model tester `core4`.

**How it showed.** Ten people reported an event, and it was resolved four epochs later while their cloudlet was paused for two. The same ten brought
it back. So did the same devices at the next cloudlet.

**Cause.** The hub asks who was closed only in the window of each later `Learn`. A reporter is a pair of cloudlet and device, as the contract says, so
the second case is by design, and the docs say so.

**Fix.** Open. It errs to the safe side: the event is shown, announced, and can be closed again.

**Test.** `rulings.TestPeopleWhoseReportsAgeOutDuringAnOutageAreNotNew`, marked as a known bug.

**Cost.** Nothing.

**Tried and failed.** Nothing was built. A step has the cuts of one window only, so asking about an earlier one needs a new kind of step; a revision
has that window, but may come after the return.

# People whose closed reports age out in an outage count as new

**Found by.** A model tester of the core.

**How it showed.** Ten people reported an event, and it was resolved four epochs later while their cloudlet was paused for two. The same ten brought
it back. So did the same devices at the next cloudlet.

**Cause.** The hub asks who was closed only in the window of each later `Learn`. A reporter is a pair of cloudlet and device, as the contract says, so
the second case is by design, and the docs say so.

**Fix.** Partly fixed. Any ranking of the ruling's first epoch asks too, until one has had every cloudlet, so the revision after the outage learns them.
An outage in which the cloudlet saved nothing gets no revision, though. So the trail keeps the senders of the reports that were sure to be sampled, and a ruling
that lacks a cloudlet takes its people from there. In a window of over 2,400 ranked reports, or a sampled one, some are still forgotten, and bring the event back, announced.

**Test.** `rulings.TestPeopleWhoseReportsAgeOutDuringAnOutageAreNotNew` and `TestNorAreTheyNewBeforeTheOutageIsRevised`. `TestNorAreTheyNewInACrowdThatIsLargerThanTheTrail` is marked as a known bug.

**Cost.** One more question in such a revision, and up to four bytes in the state for each report of the trail.

**Tried and failed.** Keeping a return on trial until the revision. It passed the test, but a complete ranking then no longer made a true return final,
which is promised. Keeping the event out until then would hide new people.

**Outcome.** Fixed. [Closings are counted at the cloudlets](../closings-at-the-cloudlets.md), and one that was away takes its census from its log when it returns. The marked test passes.

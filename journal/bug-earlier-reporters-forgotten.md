# People whose closed reports age out in an outage count as new

**Found by.** The model tester `core4`.

**How it showed.** Ten people reported an event, and it was resolved four epochs later while their cloudlet was paused for two. The same ten brought
it back. So did the same devices at the next cloudlet.

**Cause.** The hub asks who was closed only in the window of each later `Learn`. A reporter is a pair of cloudlet and device, as the contract says, so
the second case is by design, and the docs say so.

**Fix.** Any ranking of the ruling's first epoch asks too, until one has had every cloudlet. So the revision after the outage learns them. If they write again
before it, the return is on trial, and the ruling then holds again.

**Test.** `rulings.TestPeopleWhoseReportsAgeOutDuringAnOutageAreNotNew`. The marked test ran no revision, which a hub always does; this one runs it before and after
the people write, for six lengths of outage and both closings.

**Cost.** One more question in such a revision. The event may be shown, announced, until the revision is done.

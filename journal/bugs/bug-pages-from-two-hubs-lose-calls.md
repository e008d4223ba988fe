# A copy of the calls lacked pleas when its pages came from two hubs

**Found by.** A model tester of the feeds.

**How it showed.** A program followed the guide behind a load balancer, with three healthy hubs. With pages of two rows, its copy lacked 350 of 600 open calls at the newest `version`.

**Cause.** A hub waited until it had reached `since`, but a page's `next` said nothing of how far its hub had come. A follower that was a moment behind ended the list early, and the program went on from the first page's `version`. The whole list had the same gap.

**Fix.** `next` ends with the version that its hub had after reading the page. The next hub treats that as it does `since`: it catches up, or refuses a version of another history. So no page is older than the one before.

**Tests.** `api.TestACopyStaysTrueWhicheverHubServesEachPage`.

**Cost.** A later page at a lagging follower waits for the leader. Paging starts again after a change of places or borders, where it used to go on by other rules than the first page's.

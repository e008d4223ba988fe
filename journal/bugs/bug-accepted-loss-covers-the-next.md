# An accepted loss covered the next failed mount

**Found by** a model tester, with `accepted_loss_covers_the_next`. A second failed mount, just after `accept-loss`, lost 20 reports unannounced.

**Cause.** A log drew a new identity only if it owed nothing yet. The cloudlet had not yet noted the acceptance, so it came back under the accepted identity.

**Fix.** The log draws an identity whenever it is found to owe more.

**Test.** `TestEachFailedMountGivesTheLogAnotherIdentity`.

**Cost.** In that case the log still owes the first folder's reports, so importing the second folder is not enough: it takes another `accept-loss`.

# A revoked admin made a new token

**Found by.** A model tester, with `readers/revoked_admin_makes_token`.

**How it showed.** A request sent its headers, and its body 20 s after the token's revocation. It got a new admin's token.

**Cause.** The token was checked once, at the headers, by what one hub knew. A hub that lagged could also pass a revoked token's change to the leader.

**Fix.** A request's body gives no byte after its token is revoked. Each change also carries its token's hash, the `access.Warrant`, into the hubs' log, and every ledger refuses a command that follows that token's revocation.
Changes of the hubs, the clock and an upgrade, and a bundle's decisions, carry no warrant. For those the hub first catches up with the leader, and then reads the body.

**Not chosen.** Checking the author's name at the commit. A name is used again after a revocation, and the settings' token may claim any name.

**Tests.** `api.TestABodyThatComesAfterItsTokensRevocationChangesNothing` and `api.TestAHubThatHasNotHeardOfARevocationCommitsNothingForItsToken` try every route that changes anything.

**Cost.** 77 bytes for each decision in the log, and none in the ledger. The changes without a warrant wait one round trip to the leader, or 3 s if there is none.

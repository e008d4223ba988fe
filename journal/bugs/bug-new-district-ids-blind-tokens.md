# Correcting a district's name blinded its commander and its webhook

**Found by.** A model tester of the feeds.

**How it showed.** A file with only names was loaded again with "Saint Bernard" for "St Bernard". That district's token then got 200 with no calls, and its webhook fell silent. Nothing said so.

**Cause.** An ID is made from the name, and nothing compared the new IDs with the tokens'.

**Fix.** The load is refused if a token or webhook has an ID that is gone, or whose district's name has passed to another ID. The refusal names each. A token can still be left blind by a restore, by an earlier release, or by being made during the load. That is the trouble `token-blind`, and a token with no district left gets 403 in place of empty lists.

**Tests.** `api.TestDistrictsThatWouldBlindATokenAreRefused`, `api.TestATokenThatIsBlindAlreadyIsNotShownACalmDistrict`.

**Cost.** To rename a district that has tokens, the file must give its ID.

**Not chosen.** Passing a token on to the district with the most overlap would give a commander other people's calls unasked.

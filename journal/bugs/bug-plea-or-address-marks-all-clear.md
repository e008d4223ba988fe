# A caller's plea or address was an all-clear

**Found by.** Model testers of the calls and the operator's tools.

**How it showed.** "There is no boat" and "it is 45 Elm Avenue" marked a trapped caller all clear.

**Cause.** A dispute with no kind, or a kind of safety, ended any call.

**Fix.** A dispute whose words end nothing is an aside. A rescue ends only on word of the people who were trapped. The street in a house's address gives no kind.

**Test.** `feature.TestStandingTroublesStandAndAllClearsAreHeard` and `TestATroubleIsNoDenialForItsPlacesNameOrItsHearsay`.

**Cost.** An all-clear in an idiom arrives as a follow-up, which a commander must read.

**Tried and failed.** Nothing.

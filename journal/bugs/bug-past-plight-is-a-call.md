# A plight that is over makes a call beside good news

This is open, as `past-plight-is-a-call`.

**Found by.** A model tester, in one run on real processes. 57703f77 makes no call of these.

**How it shows.** "We were trapped but the road is open", and four texts like it, each made a call and a row.

**Cause.** The rule that good news takes no plea away reads the rest of the text alone, whatever its tense.

**Why it stays.** Without that rule real pleas got no row, which is worse. [A rule for the past tense](../good-news-beside-a-plea.md#a-plight-that-is-over-failed) lost seven true calls for ten false ones, and was reverted.

**Test.** `feature.TestAPlightThatIsOverIsNoCallBesideGoodNews`.

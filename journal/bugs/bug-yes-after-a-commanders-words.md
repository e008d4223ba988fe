# A texted yes made no call once a commander had written

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** A sender was asked whether a life is in danger. A commander wrote "Stay where you are", and YES then made no call and got no reply, however often it came.

**Cause.** The fix for a no that was meant for a commander gave every text to the commander's words, a yes too.

**Fix.** A yes always counts. Looking for a question mark in the commander's words was the other way, but people leave it out, and "Are you in danger?" has one.

**Tests.** `sms.TestATextAnswersTheLastThingThatItsPhoneWasSent`. It had demanded that such a yes make no call, and now demands that it make one.

**Cost.** A yes to a commander's "Can you get out?" makes a needless call of a possible plea, as in the last release.

**Later.** That call looked as if its sender had said that a life is in danger. The two yeses are the same bytes, so it stays a call, and now has a remark that the yes may answer the commander (`sms.TestAYesThatMayBeForACommanderSaysSo`).

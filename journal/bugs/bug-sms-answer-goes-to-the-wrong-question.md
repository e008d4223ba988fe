# A texted yes or no was given to the wrong question, or to none

**Found by.** Model testers of scenes and of outside systems.

**How it showed.** "Yup" made no call and got no reply. "No, I'm safe" made a call for a trapped person. A "No" to a commander's "Can you get out?" was shown as "Is a life in danger: No". A "No" that came late from Twilio's log denied a newer plea. A "Yes" was lost if its sender had called for someone else meanwhile.

**Cause.** The desk remembered only which text it had last asked about. It knew nothing of commanders' answers or of time, and took whatever was not on two short lists for a new report.

**Fix.** `turnOf` in `cloudlet/sms/question.go`. [The decision](../what-a-text-answers.md) has the rule and the options.

**Tests.** `sms.TestATextAnswersTheLastThingThatItsPhoneWasSent` (random talks with retries and restarts), `TestAnUnclearTextIsAskedAboutOnceMoreAndThenMakesACall`, `TestANoDeniesNothingThatWasAskedAfterItWasWritten`, `TestWhatCountsAsAYesOrANo`.

**Cost.** Two unclear texts within ten minutes of the question make a call, also if they are an address and a flat's number, or a machine's replies. A number can get one more text.

# Answers were texted twice, or out of order

A model tester found it, with the script `pleas/sms_new_secret_resends_answers`. `pleas/sms_new_disk_resends_answers`, `pleas/sms_answer_sent_by_two_cloudlets` and `pleas/sms_answers_out_of_order` belong with it.

**Cause.** The list of texted answers was on one disk, and depended on the gateway's secret. Each answer was retried by itself, for ever.

**Fix.** The list has only the answers' keys, and the hubs keep it too. A phone's answers wait for one another, and expire after a day of failures.

**Test.** `sms.TestAPhoneGetsEachAnswerOnceAndInOrder`, `calls.TestAnAnswerSaysWhetherItWasTexted`.

**Cost.** One small exchange and one entry for each texted answer.

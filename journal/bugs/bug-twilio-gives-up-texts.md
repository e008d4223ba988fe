# Texts were lost once Twilio gave up

- **Found by** a review of the documents' limits.
- **It showed** so: A plea that came while the cloudlet was down for more than five tries reached nobody.
- **Fix:** Each minute the cloudlet reads Twilio's list of messages, at `send_url`, and saves those that it lacks, with their own times. It leaves the last two minutes to the webhook.
- **Test:** `sms.TestEachMessageThatTwilioGaveUpIsSavedOnce`, against a stand-in that follows public copies of the API's description. The real service was not tried.
- **Cost:** A request a minute to Twilio, outside the link's budget. A message that is missed before a new disk or secret first runs is not fetched, since it cannot be told from one that was saved.

# One answer that the hub could not read stopped a revision for ever

- **Found by** two model testers (`revision_closes_link_for_ever`, `large_score_drops_the_cloudlet`).
- **It showed** so: 30 epochs after a cloudlet's return its reports were in no ranking, and the hub had closed another cloudlet's link 89 times. And a cloudlet with 273,000 reporters of one event, under the longest window and highest weight, was missing from every ranking.
- **Causes:**
  - A vote that was read by newer words lost a kind that its epoch lacked, but stayed `Guessed`. Without a kind, that bit means a photo without words, which the decoder refuses beside a name.
  - No sum could pass 2^39, which legal settings reach.
  - A bad answer closed the link and was forgotten. The cloudlet was back at once, so it never counted as away, and the revision asked it again.
- **Fix:**
  - The vote loses its guess with its kind.
  - A sum may reach 2^48, which is 139 million such reporters at one cloudlet. Shares and floors are worked out in 128 bits. They had overflowed from 2^40, and would have left a pull unanswered.
  - After its second bad answer about an epoch, a cloudlet counts as away for that epoch alone (`rounds/unusable.go`). It is asked again after 10 s, and then at doubling gaps of up to 11 minutes. So the usual way out opens: after 24 epochs the revision names it as missing, and counts the others' reports. A quiet cloudlet whose stand-in fails twice is made busy for 24 epochs.
- **Tests:** `message.TestEveryVoteIsReadAsItWasCast`, `TestEverySumIsReadAsItWasCounted`, `rounds.TestAnAnswerThatIsNeverReadableHoldsUpNoRevisionForEver`.
- **Cost:** Such a cloudlet is listed as `unreachable`, and only the hub's log has the true cause. No message has changed.

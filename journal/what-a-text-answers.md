# What a text answers

**The problem.** An SMS does not say what it answers. Five finds came from guessing: see [the bug](bugs/bug-sms-answer-goes-to-the-wrong-question.md).

**The rule.** A text answers the last question or commander's answer that its phone was sent before it was written. Where that is not known, a yes counts and a no does not. Any other text gets the question again, or makes a call if the pace of replies forbids that.

| Option | Result |
|---|---|
| Longer lists of yeses and noes | They took 0 of a model tester's 11 everyday yeses, and any list misses the next one in silence. The lists stay, but only spare the second question |
| Every unclear text makes a call at once | The manual's own "I feel dizzy", "12 Oak Street", "No" would be a call |
| Ask again without end | Two machines would text each other for ever |
| Receipts count as the last thing sent | A yes after a call for somebody else would be lost again. A receipt asks no question |
| Keep what was sent in a file | It needs room on a full disk, a purge and a mirror, and a new disk needs the rule for not knowing anyway. So it is in memory, and a restart falls back on the log and the commanders' answers |
| Take "No" and any calm rest for a no | "No estoy bien" and "không an toàn" mean the opposite. The rest must be a known phrase, and outside English a stop must come first |

**Time.** Kannel's time can be a day off, so it is compared only with the same phone's other texts. Against the question's time goes the moment at which the text reached the cloudlet, which catches a backlog at the bearerbox.

**A wrong guess.** The second unclear text was first to be saved as the yes. That would have put "A tree is down on Pine Road" into a call for another house, and out of the ranking. The call is a report of its own, which restates the first text with a remark.

**Later.** Giving a yes to a commander's words was wrong: [it lost calls](bugs/bug-yes-after-a-commanders-words.md). A yes now always counts.

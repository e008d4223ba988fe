# Good news of another thing of one kind ended a vote

- **Found by** model testers of the connectors and the rulings.
- **It showed** so: "My lights are working" ended its sender's report of a fallen power line. With the same pin, "Heron Bridge is fine" ended that of Pelican Bridge.
- **Cause:** A report and an all-clear were compared only by kind and by people, and one kind holds many troubles.
- **Fix:** A report keeps a byte for each of up to seven things that it speaks of, and an all-clear ends it only if it speaks of nothing else, brings all that was lacked, and names no other place. An unknown word thus leaves the vote standing. The sorts of crime, and the model's guess for idioms, are deleted.
- **Tests:** `feature.TestGoodNewsOfAnotherPartOfOneTroubleEndsNothing`, and `testdata/parts.txt`.
- **Figures,** of three model-written, model-labelled sets, by the rule's author. The first two were written before the code was read, to mislead in this way. Standing troubles lost, before and at first sight of the new rule: 40 of 126 (used to build it), 20 and 4 of 102, 9 and 3 of 102. All-clears heard: 48 and 48 of 53, 53 and 50 of 56. After mending, 3 of all 342.
- **Cost:** About 5 bytes for each vote that is packed or sent, and up to 30 for a dispute. All-clears heard in `conversations.txt` fell from 424 to 410 of 448.
- **Limit:** Two words share a byte about once in 200.

The first form of this fix failed two tests. With every name among its terms, a hostile load cost more bytes than its text, so a name's words are kept only beside a word such as "Bridge".
And "Bayou Noir Levee has NOT broken" was no denial where the levee is listed, since the words of a listed name give no kind; the model's guess stands in there.

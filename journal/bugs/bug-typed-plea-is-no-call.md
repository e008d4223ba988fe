# A request of the type TRAPPED was no call

- **Found by** model testers. In a real flood's export, 31% of 1,266 such requests were calls. So were only 27 of 50 messages about missing people.
- **It showed** so: "We also need food and water", of the type TRAPPED; "Trapped since yesterday at 61 Birch Street"; "My baby went missing last night"; "she is in labour".
- **Cause:** A tag was one feature among a text's hundreds, so calm details outweighed it. In the training messages a time came mostly with chatter and all-clears,
  and the danger of a missing person was left unlabelled.
- **Fix:** The model reads each tag by itself, and was taught a list of tags. A tag that pleads makes a call, unless the text would end that plea.
  Training adds times to messages of every stance, and labels missing people as in danger. `sense/spellings.txt` gives British words their American forms.
- **Outcome:** Six of the sample file's seven rows are calls, where one was. The seventh asks for rice.
- **Cost:** Of 1,222 held-out real messages from the public, 82 are calls, where 60 were.
- **Tests:** `feature/tag_test.go`.

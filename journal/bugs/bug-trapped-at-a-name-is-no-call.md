# "Trapped at" some places was no call

- **Found by** a model tester of the clients.
- **It showed** so: "Trapped at Walmart" and "Stuck at 412 Oak Drive, water rising" made no call, and "Trapped at 412 Government Street" no vote either.
- **Cause:** The model scores the words of a place's name. The rule that overrules it needed a subject, or the word "flood" or "fire".
- **Fix:** A text that opens with "trapped" and a place is a call, unless it goes on to good news. With "stuck" it is one if water is rising (`feature/plea.go`).
- **Test:** `feature.TestAPleaWithoutASubjectIsACallAtAnyPlace`.
- **Cost:** "Trapped at my in-laws" is a call. "Trapped in a meeting", with its "a", is still left to the model.

# An ordinary phone question made no reporter

- **Found by** a model tester of imports.
- **It showed** so: One phone under "Phone number where we can reach you" had five votes.
- **Cause:** Every word of the name had to be on a list.
- **Fix:** A clause on how to write the number, or what it is for, may have any words but one for somebody else. A survey's `phonenumber` among its questions is a question.
- **Tests:** `importer.TestAQuestionForTheSendersPhoneMakesAReporter`.
- **Cost:** Somebody else's phone, named in such a clause by an unknown word, is taken for the sender's.

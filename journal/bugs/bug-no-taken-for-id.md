# "Tel. No" and "Danger? Yes/No" were taken for the id

**Found by.** A model tester of the clients.

**How it showed.** A column "Life in danger? Yes/No" made no call, and gave its rows the ids "Yes" and "No". "Tel. No" and "Apt. No" cost a call its phone or flat. The exit status was 0.

**Cause.** A name is also looked up by its last step, and "no" is a name of the id.

**Fix.** Such a file is refused until `--column id=` settles it. A question is read without the answers that it offers, and a slash inside one question means "or".

**Test.** `importer.TestANoAtTheEndOfANameDoesNotMakeItTheID`, `TestAnAnswerIsReadAsItsQuestionMeansIt`.

**Cost.** One more refusal.

**Tried and failed.** Reading those columns rightly without a flag was rejected on paper: 62bce8a saved such rows under those ids, so a second import would have doubled them unasked.

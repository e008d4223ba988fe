# A foreign plea of one word under an unknown column makes no call

**Found by** a model tester, with `short_plea_in_unknown_column --word`. "Помогите" under "Update" makes no call, and the import exits with 0. Under "Message" it makes one.

**Cause.** A cell that no field takes must pass a stricter test than a message, so that names and codes make no calls. "Read short pleas, forms without text, and more addresses" and "Close the gaps that thirty unseen files showed" fixed the ten other pleas that the tester saw lost.

**Open.** `importer.TestAShortPleaUnderAnUnknownNameMakesACall` has the mark `one-word-plea-in-unknown-column`.

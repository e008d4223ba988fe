# A foreign plea of one word under an unknown column makes no call

**Found by** a model tester, with `short_plea_in_unknown_column --word`. "Помогите" under "Update" makes no call, and the import exits with 0. Under "Message" it makes one.

**Cause.** A cell that no field takes must pass a stricter test than a message, so that names and codes make no calls. "Read short pleas, forms without text, and more addresses" and "Close the gaps that thirty unseen files showed" fixed the ten other pleas that the tester saw lost.

**Failed attempt.** "Try reading any unknown word of an unknown column as a foreign plea" made calls of "Houma", "OSTEND" and "addr, msg", which three tests of ordinary files caught.
A lone word in Latin letters that the reader does not know is, to the importer, the same thing as a name that it does not know. No rule can send one and keep the other.

**Fix.** A word in another script than its column's name is read as a message would be, unless the column holds names.

**Test.** `importer.TestAShortPleaUnderAnUnknownNameMakesACall`.

**Cost.** A name in another script, in a short file's unknown column, makes a needless call.

# A viewer read a house number that followed its street, or was spelled out

**Found by.** A model tester of the clients, and others before.

**How it showed.** "Calle Sol 45 atrapados", "no. 45 personas", "apt E-14" and "calle Sol número doce" passed.

**Cause.** A number was a count if a counted word followed, whatever came before. Numbers in words had a few patterns, in place of the rule for digits.

**Fix.** A count or a numbered thing must also begin a sentence or follow a word that ends no street's name. Numbers in words go by the same rule.

**Tests.** `redact.TestAHouseNumberAfterItsStreetIsHiddenWhateverFollows`, `TestANumberInWordsIsANumber`.

**Cost.** Viewers lose more counts: "Oak Street 3 people hurt" and "two dogs". "Highway 45" still reads as a road, and numbers spelled in other languages pass.

A full stop after a street whose number follows it, as in "Calle Esperanza. 45 atrapados", or after a name, begins no count either: `redact.TestAViewerReadsNoAddressInAnOddForm`.

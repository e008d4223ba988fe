# A contact's name was an event's title

- **Found by** a model tester of the reader.
- **It showed** so: viewers read "People trapped at Luis Torres".
- **Cause:** A name with a sort of place in it was surely a place, and Torres and Hill are both. Nothing marked a name after "call" as a person's.
- **Fix:** A last word that is a common surname proves no place, unless a word such as "at" comes before the name. A name after "call", "contact" or "ask for" is a person's.
  A name with a possessive inside it is not: "my uncle Joe's Diner".
- **Test:** `feature.TestAContactWithThePlaceWordForASurnameNamesNoEvent`.
- **Cost:** "Fire. Cedar Hill" loses its name if the contact has those words too.
- **Left,** under `person-taken-for-place`: a name typed into the place box, or one that nothing marks and that is not this report's contact.

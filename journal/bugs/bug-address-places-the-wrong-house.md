# The address book put calls on the wrong house

- **Found by** a model tester, with a book that has one address in two towns.
- **It showed** so: "12 Oak St 70360" got the house in another postcode. "12 oak st slidell", "we left 12 Oak St" and "I live at 12 Oak St but my mother is trapped at the nursing home" got the nearest 12 Oak St.
- **Cause:** Only a name with a capital could speak against an address.
- **Fix:** An address places a call only if the words around it agree (`streets/wording.go`). A postcode counts as a second town, which doubles a book that has them.
- **Test:** `streets.TestAnAddressPlacesACallOnlyIfItsOtherWordsAgree`.
- **Cost:** An unknown word straight after an address, even a typo, costs the call its position. So does any other number of five digits, unless the town is known. The words that disown an address are a short list, with none in Vietnamese.

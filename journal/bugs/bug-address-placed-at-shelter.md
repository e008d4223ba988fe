# A trapped person's address was put at the sender's shelter

**Found by.** A model tester of the clients.

**How it showed.** "I am at Egret School. My mother is trapped at 20 Oak Street" was mapped at the school. Of two addresses, the first was taken even
if it was denied.

**Cause.** A listed place anywhere in the text placed an address that had no position, and addresses went by their order.

**Fix.** A place in another clause counts only if it is the address's town, street or neighbour. The address in the trouble's clause comes first.

**Test.** `feature.TestAnAddressIsNotPutAtAPlaceOfAnotherClause` and `TestOfTwoAddressesTheTroublesComesFirst`.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.

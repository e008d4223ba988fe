# Worse news was read as an all-clear

**Found by.** A model tester of the connectors.

**How it showed.** "The water hasn't gone down" and "Ya llegó el agua hasta el cuello" ended votes and marked calls. So did "Fire at Clear Creek School" and "Heard the school exploded".

**Cause.** The model sums words. It does not see a negated good word, water at a height, or a good word inside a name.

**Fix.** `checkDispute` makes such a text a report of trouble. Words between "at" and a facility are a name.

**Test.** `feature.TestATroubleIsNoDenialForItsPlacesNameOrItsHearsay`, and the conversations.

**Cost.** On 1,429 held-out real messages, precision went from 0.775 to 0.774 and F1 from 0.711 to 0.710, over all changes of reading.

**Tried and failed.** Turning round every dispute that has no good word made events of "fever broke" and "what fire?".

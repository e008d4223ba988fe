# A missed epoch gave an event a second ID

- **Found by** the torture with every kind of fault, in two runs of two with seed 1.
- **It showed** so: An event known only by name faded, a gazetteer placed the name, and the hubs missed some epochs. Those were published with the event under a new ID.
- **Cause:** A missed epoch may take the catalog from before it. Its live events got the names that they have later, but its lingering ones did not.
- **Fix:** Faded events get those names too.
- **Test:** `catalog.TestAFadedEventAlsoGoesByItsLaterNames`, and the torture.
- **Cost:** A pass over the faded events in each past step.

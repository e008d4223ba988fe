# "Our gas is back on" founded a gas leak, and "La luz volvió esta mañana" ended nothing

- **Found by** a model tester, with `good_news_makes_an_event` and `all_clear_with_a_time_is_unheard`. Both came with [the sure all-clear](../a-sure-all-clear.md).
- **Cause:** Gas, rivers, sewers and wires were listed as harms, and the return of any harm was a report. Any "up" made water a flood. "Mañana" and "yesterday" counted as hedges, and any later clause without a subject replaced the news. All our own sets had been written to find false all-clears, and few to find lost ones.
- **Fix:** Gas has two natures, as water has. Only a word that is a trouble by itself makes a report by coming back. Water must have *come* up, with no word of taps or thanks. A clause without a subject goes on only after "and" or "but", or with "again".
- **Then** another tester found that "The water is back in the house" founded a flood after "No running water". It can mean either, so it is no longer a report. It still ends no flood.
- **Measured** on a new grid of 1,142 true all-clears. The network alone hears 696. With the rules it heard 638 once the tester's sentences were mended, and it hears 688 now that the grid's misses are too.
- **Test:** `feature.TestBackIsReadByWhatComesBack`.

# Tortures of some old doubts

Earlier runs left failures that were [untraced](last-fault-check.md), or fixed on causes that were not proved. Their seeds ran again, with `--hubs 3 --for 2m --rate 40`, on a busy machine.
That rate is a fifth of the first runs', and the torture has changed since, so a seed does not repeat its faults. These runs trace nothing.

| Seed | Flags | It once showed | Result |
|---|---|---|---|
| 2 | `--apart` | Moves lost to a third gazetteer | Every promise kept |
| 92005 | `--mirrors 2` | A ranking of 5.2 s | Every promise kept |
| 92001 | `--apart --districts` | A shown event announced as late | `revised` 1, which was [crest](bugs/bug-revision-forgets-a-full-link.md) |
| 92014 | the same | The same | Every promise kept |
| 47004 | `--districts` | [A lost tie](bugs/bug-faded-event-loses-a-tie.md) | Every promise kept |
| 92001 | as above, after that fix | | Every promise kept |
| 47006 | `--shared --detours` | [Moves that were given up](bugs/bug-slow-moves-are-given-up.md) | Every promise kept |

The simulator also cut one link of twelve at each quarter second of a 5 s epoch. No ranking took over 0.9 s.

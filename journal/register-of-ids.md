# A register of IDs

## The problem

An ID must mean one event for ever. At 068a042 it failed to in four ways.

| What happened | Cause |
|---|---|
| A ranked event returned under a new ID after 2,048 others had faded | A step knows only its state, and the state goes to every hub twice an epoch, so it was bounded |
| Loading an unrelated gazetteer gave a bridge's ID to a gas leak 70 m away | After new words, an entry that had lost its reports took any that lay at its place, of any kind |
| The same load announced a split although no report had moved | The same leniency |
| One alias that replaced another after a lull merged an event away for good | Aliases were undone by looking at reports, and there were none |

## Decisions

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where do old entries go? | A register that only grows, beside the state. Each `Learn` commits just the records that it adds, and the ledger puts the register together from those. | A larger state | That cost 260 bytes an event in every later step ([measured before](bugs/bug-long-faded-new-id.md)). |
| How does a step ask it? | It is a value in the catalog that never changes, indexed by name and by band of latitude. | A call through `Source` | The step stays a function of its input, and a past epoch needs no version of the question. |
| When is an event back? | Kind, place and name must all agree. | The matcher's verdict | The matcher takes a related kind or a wrong pin, which is right only while other reports link the two. |
| How does an entry follow new words? | It keeps five bytes of hash for each of up to 32 of its reports, its *anchors*, and goes where those go. | Matching leniently | A neighbour's report can look like its own, but cannot be one. |
| How is an alias undone? | The entry notes the names that it has only by the alias, and keeps its parts as they were. | Evidence | An event may have no reports when its alias is dropped. |

An event that was never ranked is still forgotten after 512 later ones. Its ID is not given again.

## Checks

`events.TestAnIDMeansOneTroubleThroughLullsAliasesAndNewRules` holds random stories of lulls, aliases and renamed kinds against a model that knows only the true troubles.
`catalog.Register` is checked against a map, and the ledger's copy through a restart and a snapshot.

A model that had not written the register then tried it on real processes, with three hubs and six fresh events: a bridge told in Spanish, a gas leak at a house 80 m from it, two fires without pins, looting,
and a levee with no name. An alias joined the fires. Then came 1,440 other events with a restart of every node among them, the alias was dropped, and the leader was killed. After 720 more events, every node was restarted again.
All six came back under their IDs both times. So they did when the cluster was made by 068a042 and upgraded at the first restart.

It found one fault: a ruling on an event in the register was refused as "faded too long ago", although `Learn` could carry it out. The ledger now looks there too.

## Not measured

The register is held in memory, whole. Its size after a month was not measured.

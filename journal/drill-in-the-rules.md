# A drill is part of the rules, and never ends

**Problem.** Only the hubs' settings knew of a drill. The citizens' form and text messages did not say so, so a real victim would be taken for an actor. Taking `drill` out of the settings made the exercise's rankings `Actual` alerts. A cut-off cloudlet's own board was never marked.

| Option | Verdict |
|---|---|
| A flag in each cloudlet's settings too | Two owners. Existing drills, and cloudlets that are enrolled later, would lack it. |
| Mark each ranking by the time at which the drill ended | The actors' reports stay in the window, for ever under `--window all`, and their calls and incidents stay open. Every row of every format would need its own mark. |
| Refuse to start when the settings and the ledger differ | Safe, but it needs the ledger's mark anyway, and then stops a hub for nothing. |
| **A setting in the rules that nothing unsets** | Chosen. The rules already reach every cloudlet, are kept there across a restart, seed the cut-off boards, and are in every backup. |

A leader whose settings have `drill` adds it to the rules, which is how a drill of an earlier release gets it.

**Cost.** Putting `drill` into a real cluster's settings cannot be undone. Going from a drill to real use takes a new cluster.

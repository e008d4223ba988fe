# A real caller's next plea was dropped with the drill, if her first call was closed

- **Found by** a model tester, with `real_callers_second_plea_is_lost`.
- **It showed so:** Ana said that it was no drill, and her call was closed. Her next plea waited at a cut-off cloudlet until the storm had begun. It got no row, and the purge erased it.
- **Cause:** The cloudlets were told only of the real senders whose rows went along.
- **Fix:** They are told of every real sender, and keep all that the hubs lack of them.
- **Tried, and undone:** Her plain words also recalled her closed calls from the drill. A model tester showed with `real_callers_closed_calls_reopen` that those came back open, with any that she had only played. Such a word is in no row again. The undoing at first went too far, and dropped the word of a real caller whose call was open (`open_real_call_loses_a_word`).
- **Cost:** The order names each of those, at about 16 bytes.
- **Tests:** `calls.TestARealCallerIsKnownAfterADrillAlthoughHerCallIsClosed`, `store.TestARealCallersPlainWordOutlastsADrill`, and the tester's script.

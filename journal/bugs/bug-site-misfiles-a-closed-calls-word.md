# A site's page moved a closed call's word to another house

- **Found by** a model tester of switches and purges, at a068aee3.
- **It shows so:** Ana pleaded for 6 Ash Street, added "We have a dog with us", and pleaded for 90 Oak Avenue. Ash was closed, and the site acknowledged Oak. After `--carry`, the site's page had Oak open, with the dog in it. The hubs' row was right. It showed in 2 of 2 runs, at e18de01c too, and not without the switch.
- **Cause:** By reading, `withEndedWords` gives the ended operation's recent words without their closed plea. One is then filed under its sender's next call, whose decision never covered it.
- **Open.** No fix was tried, for lack of time.
- **Test:** `alarm.TestAClosedCallsWordStaysOutOfItsSendersCarriedCall`. It shows the misfiled word, and not the reopening.

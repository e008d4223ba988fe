# A long text came in parts, and cut a house number

- **Found by** a model tester, with `long_sms_sends_help_to_wrong_house`, through Kannel's driver for modems. "1284 Elm Street" gave a row at "84 Elm Street".
- **Cause:** Kannel joins parts only from an SMSC with an ID, and `deploy/kannel.conf` gave the modem none.
- **Fix:** It has one. Parts wait 60 s for a lost one, in place of 30 minutes.
- **Test:** `sms.TestTheShippedModemHasAnID` checks only the setting. The script shows its effect.
- **Cost:** Sites must change their own copy of the file.

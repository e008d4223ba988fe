# An address with the sender's children fills a brother's row

**Found by** a model tester, with `senders_address_fills_brothers_row kids`. It is open.

**Steps.** From one number, text "Help we are trapped", "My brother is trapped on his roof" and "12 Elm Street, my kids are here too".

**How it showed.** The brother's row had the sender's address, and the sender's had none.

**Cause,** from reading the code. Any other person in a text sets `OfOther`, and `scene.meant` takes that person for the one in the relative's plea.

**Test:** `alarm.TestAnAddressWithTheSendersKidsFillsNoBrothersRow`.

# Strangers past a router's limit were one flooding device

- **Found by** a model tester of the clients.
- **It showed** so: Twelve of twenty households were listed last and slowed, and a corrected address did not move its call.
- **Cause:** They share the reporter `form-crowd`, whose run was counted as one device's. Each correction counted as a new sender.
- **Fix:** That name has no run and cannot be muted for calls. A correction stays its row's sender's.
- **Tests:** `alarm.TestStrangersUnderTheFormsCrowdNameAreNoFlood`, `alarm.TestWhichRowAMessageReaches`.
- **Cost:** Calls under that name are not slowed.

# A stranger's bare address can fill the one call of a shared `reporter`

- **Found by** a model tester, with [bug-stranger-fills-a-sole-row.md](bug-stranger-fills-a-sole-row.md).
- **It showed** so: Under one API `reporter`, "When does the bus leave" and then "5 Oak Street" gave that address to another's call.
- **Cause:** A bare address goes on from the last message, which counted as the caller's unless it had a hazard, a place or a contact.
- **First fix, in part:** A remark that tells of no trouble counted as a stranger's too, unless it denied something.
- **No rule can tell the rest apart:** a caller may herself write a plea, "There is no bus" and "5 Oak Street". Her three reports are then the same, byte for byte, as when a stranger wrote the last two.
- **Fix:** So the cheaper error was chosen. After any remark that is not about a danger or a rescue, even a denial, an address heads a row that follows the call. It is in the call's history too, so [her address](bug-false-all-clear-on-a-call.md) is not lost. A stranger's no longer sends a boat to the wrong house.
- **Tried first:** The same rule in package `scene`. It sorted old messages anew, and an upgrade opened a row in a closed call. The cloudlet now sets the flag, so only new messages follow the rule.
- **Tried next** (50e86032): After any remark at all. Then "There is no boat" or "still no help", which trapped callers do write, split a caller from her own address.
- **Tests:** `alarm.TestABareAddressGoesOnFromTheLastMessage`.
- **Cost:** A caller who writes "my battery is low" and then an address has two rows.
- **Left:** A bare address after a plea, or after words about a rescue, fills its row, whoever typed it. Only a `reporter` for each person ends that.
- **Kept on purpose:** A later remark may be read as a plea. With no place or contact, it gets a row beside its device's first call, as its [kin](bug-graver-plea-lacks-its-address.md). Joining them would also join a stranger's "we cannot get out".
- **No fix exists for what is left**. A plea and then "5 Oak Street", under one `reporter`, are the same bytes whether the caller or a stranger typed the second. `TestABareAddressGoesOnFromTheLastMessage` wants the caller's to fill the row, and the marked `TestAStrangersBareAddressFillsNoRow` sends the same reports. The form parts people by Finish, and SMS by number.

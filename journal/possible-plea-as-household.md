# A possible plea as a household

## The problem

Model testers found five ways to send a boat to the wrong house, or to hide a call behind another's team. All had one root: the rules for later words, kin, corrections and all-clears knew only calls. A possible plea had a second, smaller set of rules, and stopped being anything once its sender called.

## Options

| Option | For | Against |
|---|---|---|
| Patch the second set: count a possible plea as standing, show words that fit no row, and spare decided pleas from a call | Small | Every rule stays written twice. The next variant is another patch. Not built |
| Treat it as a call once a commander has decided on it | Changes few rows | A decision would move messages, and a correction just before the assignment is still lost. Not built |
| **Sort it as a call, and record it as none** | One set of rules | The differences must be few, and named |

In the third, the sorter lets the message say `Danger`. It then differs in three ways: its role is `Apart`, it counts as no call, and a no ends it. A yes is an ordinary correction, so the row keeps its ID, its team and its messages.

## What the first attempt got wrong

- **Taking it out of the call's row broke a promise.** A fault test wants all that a device wrote before its call in the call's row, and failed in nine seeds of ten: "good morning 6" reads as a possible plea. I had expected kin to be enough. Now the plea keeps its own row, and the call's row shows it as `filed_elsewhere`.
- **Rows that follow a possible plea would have flooded the calls.** Any row with `follows` was listed among them. Most possible pleas are chatter, so such a row is now listed only if the row that it follows has a call or has been taken up.
- **The property tests found three more within 5,000 conversations.** A possible plea still merged into its sender's other call, through the rule for a household that writes under a new name. A remark after a second possible plea reached only that one, and not the row with the team. Taking back a call that had joined a possible plea left its address behind.

One difference from a call remains. A call that joins a possible plea heads the row, so the next message is compared with the call and not with the plea.

## Stored journals

The index sorts a journal again by today's rules. Two ways were open:

| | Rows after an upgrade | Code |
|---|---|---|
| New rules for all | Absorbed pleas come back as open rows, closed calls gain messages and reopen, and versions differ, so decisions must be judged leniently | 60 lines less |
| **Old messages keep the old rules** | The same in every field | `unfollowed.go`, 80 lines |

I chose the second, since an upgrade in a storm must not reopen a day's closed calls. Each message of format 8 is marked, and an old possible plea becomes a household with its sender's next message. So a row that 21001be6 had already joined wrongly stays so.

The check is a journal that 21001be6's own reader and sorter made from random conversations. The fixture has 500 messages and 189 rows, which are the same in every field, as are the counts and the list's version.

Six more such journals, of 1,000 messages and about 380 rows each, were compared once, and were the same too.

## What the simulator found afterwards

At 200 reports a second, 3 of 6,116 callers had a word from just before their call only among the possible pleas. I had left crowds out of the rows that show such words, to keep a crowd's row short. A bystander's first "Fire at the school" is just such a word. Crowds show them now, as they did before: `TestAllThatACallerWritesAroundACallIsAmongTheCalls`.

## Time

Sorting one device's messages, half of them possible pleas, took 44 µs for 5, 1.1 ms for 50 and 8.7 ms for 500. At 21001be6 it took 34 µs, 0.8 ms and 11.4 ms. Each is the best of five runs on an overloaded machine, where the same work for calls varied by a factor of two, so no difference is shown.

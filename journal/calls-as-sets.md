# Calls: messages that never change, and rows derived from them

## The problem

At 068a042 the hub changed a row in place as each message arrived, and a decision named a row and its version. Model testers kept finding faults of one kind:

| What happened | Why |
|---|---|
| Two pleas from "100 Main Street", 33 km apart, were one call. | A message had no identity, so a carried copy was known by its content. |
| An address that came just before its plea reached no row. | A message was judged once, by what had come before it. |
| An all-clear that was held for a mirror never marked its row. | Its first, poorer reading could not be replaced. |
| A carried export reopened closed calls. | The copies had new keys and new times. |
| A correction reset the wait that the board showed. | It overwrote the row's heading, time and all. |

Each earlier fix had added a rule for one order of arrival: `twin.go`, `order.go`, `carried.go`, `overtaken.go`. And no old rule of sorting could be dropped, since old decisions named the rows that it had made.

## The design

A message is known by its report's origin. A decision names the messages that its maker saw. Package `scene` computes rows from those two sets, and does no I/O.
It sorts one sender's messages at a time, in the order in which they were written. A new message has its sender's *thread* sorted again, and the difference is applied to the rows.

| Choice | Other option | Why |
|---|---|---|
| Sort one sender at a time, and add up the parts | Sort all of a row's messages | A crowd has thousands of senders, and one more must cost the others nothing. |
| A report may have several readings, and a total order picks one | The first reading stands | A held report is read without its log. With "first wins", the order of arrival is back. |
| A decision names a message *in a role* | It names only the message | An address in doubt is in its sender's history and heads a row of its own. Closing one must not close the other. |
| IDs, versions and places in line follow the order of arrival | Derive them too | They would change under a commander when a late message came. |
| Old entries become sets as the index first reads them, in `upgrade.go` | Keep the old sorters | Format 5's rules are gone. Format 4's stay, in short form, since only they can tell which neighbours a decision covered. |

The other options were reasoned about, and not built.

## How it is checked

- `TestRowsAreThoseOfAPlainModelInAnyOrderOfArrival` tells households' stories to a model of 60 lines that shares no code with `scene`. The hub gets the same messages shuffled, repeated and carried, while rows are closed.
  It passed 3,000 cases. Two planted faults, a correction by ID that finds no target and a wait that a correction resets, failed it after 3 cases and at the first.
- `TestAnyOrderOfArrivalGivesTheSameRows` holds the index to `scene.Rows` after each entry, for messages that need not make sense.
- The torture's judge wants a closing behind each closed row's newest message, and one history at every hub.

## A wrong guess

*A decision belongs to the role that it names.* A word came before its call, headed a row, and was acknowledged. Then the call came, the word moved to its row, and the decision was in no history, note and all.
Both property tests passed, since neither asked where decisions went. The torture reported a lost decision, and a check for this case then failed after 11 cases. Such a decision is now shown in the message's new row, where it sets no state.

## What is left

- **A thread is cut at 500 to 1,000 messages, by arrival,** or each message of a flood would cost a sort of all before it. So a flood's rows can depend on the order. That can only add a row.
- **The parts of one text** make two rows in either order: the plea, and the address that `follows` it. Nothing proves that both are one household's.

## A lead that was no fault

A recorder twice saw a call's `event` differ between hubs that it read seconds apart. From reading the code, that field is not stored for a call that came before its event was known.
It is matched against the newest ranking when the row is read, and a stored one is led through later merges. So a ranking between two reads changes it. The recorder's runs were not repeated.

# One owner for a closing

## Who is new

Only new reporters bring a closed event back. Someone who corrects a closed report at another cloudlet is a stranger there, and senders' names cross no link.

The old rule took such a visitor for new, unless the first cloudlet's count of those who had departed cancelled them. So it was wrong whenever that count was late or gone, and each fix added a timer:
an epoch's grace, a record of outages, a flag on overdue steps, and 64-bit sets of hashes. A cut link or a second correction still lifted a closing.

| Option | Earlier people lift it | A new person who corrects elsewhere lifts it | Fields in a sum |
|---|---|---|---|
| Visitors less departed, with timers | Across a cut, or by a second correction | Yes, an epoch or more later | 5 |
| A correction from elsewhere is never new | No | No, if the first cloudlet hears within the epoch | 0 |
| The same, and the first cloudlet counts the new people who have *moved* | No | Yes, at once | 1 |

The second row is the third with its count left out, which fails three tests. The last was chosen, since the second hides a real fire: the first report is withdrawn, and the correction is not new. Lateness now does no harm. Before the first cloudlet hears, the report itself is new. Afterwards it counts as moved.

A second correction names only the first, which may have faded. So a family's later versions inherit the flag of its first. An [earlier attempt](bugs/bug-second-correction-lifts-closing.md) guessed from the window alone, and failed.

**What it gives up.** Someone who has told of the event *only* in a correction is not new: their first report was of something else, or its cloudlet is cut off, or the correction overtook it.
They count in the score once another person brings the event back, and a plea of theirs is a call all the same. The hub has the same bytes in that history as in one where they are an earlier reporter.
The other way, a cloudlet's note does not say whether the version elsewhere is a withdrawal. A new person who withdraws there is taken for one of any earlier reporters who are repeating themselves, and the danger stands.

**That gave up too much.** The two histories have the same bytes only while the correctors could all be earlier reporters. On real processes, a fire of 8 reporters was resolved. Then 60 new people wrote to a cloudlet that died, and corrected their reports at another.
2664c3bb brought the fire back, and the new rule kept it out for good, with its incident closed. The test that covered this had been deleted with the old rule.

So a sum also counts its *roamers*, and a closing remembers how many reporters it had. Once the roamers are over twice that number, all but that number are new. Twice, because one person who corrects at two cloudlets is two roamers for an epoch.
A bound on all repeaters would have needed no new field, and was not built: repeaters include those who had given an all-clear before the ruling, whom no count of its reporters has.
Kept for good, the number made the state of 281 closings 6,094 bytes, against a test's limit of 4,096. So it is dropped once the closing has left the window and 100 rulings have followed.
Such a closing, one of an earlier release, or one of an event that no ranking had, has no such number, and a crowd of correctors does not lift it. Nor does one at a cut-off site's own board.

**A lower bar was tried,** for `correctors-leave-event-closed`: "Let correctors lift a closing once they outnumber its reporters". The marked test then passed. But in `TestACrowdThatIsKnownOnlyByCorrectionsBringsAClosedEventBack`,
earlier reporters who had each corrected at two cloudlets brought their resolved fire back. Four such people and eight new ones send the hub the same sums, so it was undone, and the bug stays.

## What a closing's state is

The step kept each part's trial. The ledger and the incidents each matched the words of its notes, and the incidents worked out again which merges and splits a commander had seen.

- `step/closing` is the state machine: out, on trial, back. One function gives the next state and what to announce.
- `ranking.Outcome` is the one reader of those announcements. A new typed field was not added, since it would be a second copy of what the note says, and old rankings lack it.
- An incident takes the parts that are one event at the closing's announcement, and the offshoots that it names. It goes by the author's view only until a step has spoken.

Every story in `test/rulings` now builds the incidents from its announcements, and holds them to the step's state. That found a disagreement at once: the step closed a part whose split had been announced but not read, and its incident stayed open.

## What stays apart

Which reports a closing took is still each cloudlet's [census](closings-at-the-cloudlets.md), since only the cloudlet has them. How many a false event's new reporters must outnumber is still worked out in `step/closing.go`.

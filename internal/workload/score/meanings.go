package score

import "fmt"

// meanings holds the true event that each ID stands for: the one that last gave
// its row half of its votes, from fewestPhones senders.
type meanings map[string]int32

// follow counts the IDs that turn into another event: their row now stands for
// a new one, and the old one gives it less than realPercent of its votes.
func (m meanings) follow(c *comparison, rows []*rankedEvent, r *Result) {
	for _, row := range rows {
		parts := row.largestParts()
		if len(parts) == 0 || parts[0] == noEvent {
			continue
		}
		if part := row.parts[parts[0]]; part.phones < fewestPhones || !part.atLeast(wholePercent, &row.share) {
			continue
		}
		old, known := m[row.ID]
		if left := row.parts[old]; known && left != nil && left.atLeast(realPercent, &row.share) {
			continue
		}
		if m[row.ID] = parts[0]; known {
			r.TurnedIDs++
			r.noteChange(c, fmt.Sprintf("turned: %v was %s and is now %s", row, c.names[old], c.names[parts[0]]))
		}
	}
	r.FollowedIDs = len(m)
}

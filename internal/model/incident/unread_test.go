package incident

import "testing"

// A commander read version 5. A restore then took the incident back to version 1, and a colleague has added a note.
func TestAVersionFromBeforeARestoreCoversNoLaterNote(t *testing.T) {
	in := Incident{History: []Step{{What: Ranked}, {What: Handled}}}
	for version, isUnread := range map[int]bool{1: true, 2: false, 5: true} {
		if got := in.HandledSince(version) != nil; got != isUnread {
			t.Errorf("at version %d the note is unread: %t", version, got)
		}
	}
}

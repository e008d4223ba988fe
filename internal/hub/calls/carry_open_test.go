package calls

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

func TestADiskThatIsLostLaterGivesNoEarlierOperationsIDAgain(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	closed := x.plead(1, 1, "ana", "#1 oak")
	x.close(closed)
	next, _ := x.switched(db, Choice{})
	var wrong error
	if next.plead(1, 2, "ben", "#2 oak").ID == closed.ID {
		wrong = fmt.Errorf("%s was Ana's, and is Ben's", closed.ID)
	}
	knownbug.Always(t, "id-returns-after-a-lost-disk", wrong)
}

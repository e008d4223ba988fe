package budget

import (
	"fmt"
	"os"
	"testing"

	"crest/internal/base/knownbug"
)

// Such a node looks like a new one.
func TestANodeThatHasLostEveryRecordGetsNoSecondBudget(t *testing.T) {
	overspends := func(losesIt bool) (wrong error) {
		simulate(t, func(t *testing.T, n *node) {
			spent := n.drain(Control)
			if n.check(n.book.Close()); losesIt {
				n.check(os.Remove(n.path))
			}
			n.open()
			if spent += n.drain(Control); spent > limit {
				wrong = fmt.Errorf("it has sent %d bytes of %d", spent, limit)
			}
		})
		return wrong
	}
	if err := overspends(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "lost-records-give-a-new-budget", overspends(true))
}

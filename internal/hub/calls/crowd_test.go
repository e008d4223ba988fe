package calls

import (
	"fmt"
	"testing"
)

func TestACrowdWithNoEventYetTakesNoNeighbour(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	for n := range 20 {
		d.deliver(d.from(fmt.Sprint("onlooker-", n), int64(n)))
	}
	d.deliver(d.from("next door", 65), d.from("one more", -25))
	if rows := d.rows(); len(rows) != 22 {
		t.Errorf("22 senders have the rows %s", d.board())
	}
}

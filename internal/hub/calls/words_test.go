package calls

import (
	"fmt"
	"testing"

	"crest/internal/model/call"
)

// A short row keeps its words only in its line, and a long one also in its record.
func TestASearchFindsEveryWordOfARowAsItGrows(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	for n := range fewItems + 3 {
		d.deliver(d.from(fmt.Sprint("onlooker-", n), 0, func(c *call.Call) { c.Crowd, c.Event, c.Text = true, 7, fmt.Sprintf("word%dx", n) }))
		d.rows()
		for _, sought := range []int{0, n / 2, n} {
			q := Query{States: []call.State{call.Open}, Search: NewSearch(fmt.Sprintf("word%dx", sought)), Limit: 9}
			if rows, _, _ := d.Page(q); len(rows) != 1 || len(check(d.Since(0, q)).Rows) != 1 {
				t.Fatalf("a row of %d messages is not found by the words of number %d", n+1, sought)
			}
		}
	}
}

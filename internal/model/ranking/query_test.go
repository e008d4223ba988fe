package ranking

import (
	"fmt"
	"strings"
	"testing"
)

func TestAQueryIsReadAsTypedOrRefusedWithItsCause(t *testing.T) {
	for typed, want := range map[[3]string]string{
		{" flood ", "", "+50"}:                  "top 50 of kind flood",
		{"", "[-90.1, 29.2, -89.8, 29.4]", "5"}: "top 5 in -90.1,29.2,-89.8,29.4",
		{"", "179,-18,-179,-16", "5"}:           "top 5 in 179,-18,-179,-16",
		{"", "-89.8,29.2,-90.1,29.4", ""}:       "swapped",
		{"", "-90.1,29.4,-89.8,29.2", ""}:       "swapped",
		{"", "0,0,0,0", ""}:                     "no area",
		{"", "29.2,-95.1,29.4,-94.8", ""}:       "longitudes first",
		{"", "NaN,1,2,3", ""}:                   "off the map",
		{"", "1,2,3", ""}:                       "not four numbers",
		{"", "90W,29N,89W,30N", ""}:             "not a number",
		{"", "", "0"}:                           "from 1",
		{"", "", "all"}:                         "whole number",
	} {
		q, err := ParseQuery(typed[0], typed[1], typed[2])
		if got := fmt.Sprint(q, " ", err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, want %s", typed, got, want)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add("-90.1,29.2,-89.8,29.4", "25")
	f.Fuzz(func(t *testing.T, box, k string) {
		q, err := ParseQuery("", box, k)
		if err != nil || !q.Narrows() {
			return
		}
		_, written, _ := strings.Cut(q.String(), " in ")
		if again, err := ParseQuery("", written, k); err != nil || again != q || q.K < 0 {
			t.Errorf("%v is read back as %v: %v", q, again, err)
		}
	})
}

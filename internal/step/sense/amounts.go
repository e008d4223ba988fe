package sense

import (
	_ "embed" // for the amounts
	"strconv"
	"strings"
	"sync"
)

//go:embed amounts.txt
var amountsFile string

// Measure is a sort of amount in amounts.txt.
type Measure string

// The measures. Depth and Length are in centimetres.
const (
	Count  Measure = "count"
	Anyone Measure = "anyone"
	Depth  Measure = "depth"
	Length Measure = "unit"
)

type measured struct {
	by   Measure
	word string
}

var amounts = sync.OnceValue(func() map[measured]int {
	all := map[measured]int{}
	for head, word := range listed(amountsFile) {
		by, digits, _ := strings.Cut(head, " ")
		all[measured{Measure(by), word}], _ = strconv.Atoi(digits) // Without a number the word has no amount.
	}
	return all
})

// Of returns the amount that a spelling stands for, or zero.
func (by Measure) Of(text string) int { return amounts()[measured{by, text}] }

package report

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Each function here compares two cells of one kind, and allows for what a spreadsheet does to that kind.

var (
	phoneCell  = regexp.MustCompile(`^\+?(\d ?)?\(?\d{3}[-) .]*\d{3}[- .]?\d{4}$`)
	numberCell = regexp.MustCompile(`^[+$]?\d+(?:\.(\d+))?$`)
	clockCell  = regexp.MustCompile(`(?i)^(\d\d?):(\d\d)(?::\d\d)? ?([ap]m)?$`)
	dateCell   = regexp.MustCompile(`^(\d{1,4})[-/](\d\d?)[-/](\d{1,4})$`)
	notDigits  = regexp.MustCompile(`\D`)
)

func phonesDiffer(a, b string) (differ, ofItsKind bool) {
	const national = 10
	if !phoneCell.MatchString(a) || !phoneCell.MatchString(b) {
		return false, false
	}
	a, b = notDigits.ReplaceAllString(a, ""), notDigits.ReplaceAllString(b, "")
	return a[len(a)-national:] != b[len(b)-national:], true
}

// numbersDiffer allows for rounding to the fewer decimals, and to 15 digits.
func numbersDiffer(a, b string) (differ, ofItsKind bool) {
	first, second := numberCell.FindStringSubmatch(a), numberCell.FindStringSubmatch(b)
	if first == nil || second == nil {
		return false, false
	}
	x, _ := strconv.ParseFloat(strings.TrimPrefix(a, "$"), 64)
	y, _ := strconv.ParseFloat(strings.TrimPrefix(b, "$"), 64)
	rounding := math.Pow10(-min(len(first[1]), len(second[1]))) / 2
	return math.Abs(x-y) > max(rounding*1.001, x*1e-14), true
}

// clocksDiffer leaves out the seconds.
func clocksDiffer(a, b string) (differ, ofItsKind bool) {
	first, second := clockCell.FindStringSubmatch(a), clockCell.FindStringSubmatch(b)
	if first == nil || second == nil {
		return false, false
	}
	hour := func(parts []string) int {
		n, _ := strconv.Atoi(parts[1])
		if parts[3] == "" {
			return n
		}
		if n %= 12; strings.EqualFold(parts[3], "pm") {
			n += 12
		}
		return n
	}
	return hour(first) != hour(second) || first[2] != second[2], true
}

// datesDiffer takes a date's figures in any order, and a year without its century.
func datesDiffer(a, b string) (differ, ofItsKind bool) {
	first, second := dateCell.FindStringSubmatch(a), dateCell.FindStringSubmatch(b)
	if first == nil || second == nil {
		return false, false
	}
	figures := func(parts []string) (all []int) {
		for _, part := range parts[1:] {
			n, _ := strconv.Atoi(part)
			all = append(all, n%100)
		}
		slices.Sort(all)
		return all
	}
	return !slices.Equal(figures(first), figures(second)), true
}

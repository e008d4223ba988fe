package table

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

var (
	numberSpellings = strings.NewReplacer(",", ".", "−", "-", "–", "-")
	// accountants write -1 as (1) or 1-.
	accountants = regexp.MustCompile(`^\(([\d.]+)\)$|^([\d.]+)-$`)
)

// Number reads a finite number with a decimal point or a decimal comma. A
// spreadsheet's leading apostrophe is ignored.
func Number(cell string) (float64, bool) {
	n, err := strconv.ParseFloat(cell, 64)
	if err != nil {
		cell = numberSpellings.Replace(strings.Trim(norm.NFKC.String(cell), "' "))
		n, err = strconv.ParseFloat(accountants.ReplaceAllString(cell, "-$1$2"), 64)
	}
	return n, err == nil && !math.IsNaN(n) && !math.IsInf(n, 0)
}

// Missing reports whether a cell is empty, or holds one of the marks that
// people and databases write for "no value".
func Missing(cell string) bool {
	if len(cell) > len("#value!") {
		return false
	}
	switch strings.ToLower(cell) {
	case "", "-", "--", "–", "—", "?", "n/a", "#n/a", "#div/0!", "#value!", "#ref!", "#name?", "#num!", "na", "nan", "null", "none", "unknown", `\n`:
		return true
	}
	return false
}

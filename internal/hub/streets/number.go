package streets

import (
	"regexp"
	"strings"

	"crest/internal/base/table"
)

// A fraction after a number makes another house. A letter may do so too, or name a door of the house with that number.
const (
	fraction = `(?: ?[½¼¾]|[ -][13]/[24]|\.5| ?(?i:bis)\b)`
	letter   = `[-/]?[A-Za-z]`
)

var (
	isFraction    = regexp.MustCompile(`^` + fraction + `$`)
	oneLetter     = regexp.MustCompile(`^ ?` + letter + `$`)
	numberAndPart = regexp.MustCompile(`\b(\d+(?:-\d+)??)(` + fraction + `|` + letter + `\b)`)
	oneSpelling   = strings.NewReplacer("½", "1/2", ".5", "1/2", "¼", "1/4", "¾", "3/4", " ", "", "-", "")
)

// anyLetter follows the number under which a book lists all the houses that add a letter to it.
const anyLetter = "+"

func exactNumber(number, part string) string {
	return strings.TrimSpace(number + " " + strings.ToLower(oneSpelling.Replace(strings.TrimPrefix(part, "/"))))
}

func isLetter(part string) bool { return oneLetter.MatchString(part) }

// listedNumbers returns the numbers under which a book has a house.
func listedNumbers(number, part string) []string {
	if isLetter(part) {
		return []string{exactNumber(number, part), number + anyLetter}
	}
	return []string{exactNumber(number, part)}
}

// soughtNumbers returns those under which a call's house may be, the best first.
func soughtNumbers(number, part string) []string {
	switch {
	case part == "":
		return []string{number, number + anyLetter}
	case isLetter(part):
		return []string{exactNumber(number, part), number}
	}
	return []string{exactNumber(number, part)}
}

// partAfter returns the fraction or letter that a text gives a number, or nothing.
func partAfter(number, text string) string {
	for _, parts := range numberAndPart.FindAllStringSubmatch(strings.Join(strings.Fields(text), " "), -1) {
		if parts[1] == number {
			return parts[2]
		}
	}
	return ""
}

// partAmong returns the cell that may be a number's fraction or letter, or nothing.
func partAmong(cells []string) string {
	for _, cell := range cells {
		if isFraction.MatchString(" " + cell) {
			return " " + cell
		} else if len(cell) == 1 && "A" <= cell && cell <= "D" {
			return cell
		}
	}
	return ""
}

// partIn returns the fraction that has a column of its own, whatever its name, or the letter in the unknown column after the number's, or nothing.
func partIn(row table.Row) string {
	for i, cell := range row.All {
		followsNumber := i > 0 && row.All[i-1].Column == row.Cells[numberField].Column && !isOfAField(cell, row)
		if len(cell.Text) <= len("1/2") && isFraction.MatchString(" "+cell.Text) || followsNumber && isLetter(cell.Text) && directions[fold(cell.Text)] == "" {
			return " " + cell.Text
		}
	}
	return ""
}

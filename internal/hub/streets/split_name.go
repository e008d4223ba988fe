package streets

import (
	"fmt"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// restOfName returns the words with which a street's name goes on in an unknown column, as "Oak" does with "Hollow Rd".
// It fails if a cell may as well be a part of the name as something else, since the wrong guess would list another street's house.
func restOfName(row table.Row) (rest []string, _ error) {
	at := func(field int) int {
		return slices.IndexFunc(row.All, func(cell table.Cell) bool { return cell.Column == row.Cells[field].Column })
	}
	name := at(streetField)
	own := tokensOf(flat.ReplaceAllString(row.Cells[streetField].Text, ""))
	if name < 0 || len(own) == 0 {
		return nil, nil
	}
	parts := streetOf(own)
	isOpen := parts.sort == "" && !isNumber(own[len(own)-1])
	touches := isOpen
	var doubtful *table.Cell
	for i, cell := range row.All {
		if i == name || !cell.Filled() {
			continue
		}
		isKnown := isOfAField(cell, row)
		follows, precedes := i > name && touches, i == name-1 && at(numberField) == i-1
		touches = touches && (i < name || !isKnown)
		if isKnown || !follows && !precedes && (!isOpen || row.Cells[sortField].Filled()) {
			continue
		}
		switch words := tokensOf(cell.Text); {
		case !mayBePartOfAName(cell.Text, words) || holds(words, own):
		case i > name && isOpen && doubtful == nil && !row.Cells[sortField].Filled() && streetOf(slices.Concat(own, words)).sort != "":
			return words, nil
		case follows || precedes:
			doubtful = &row.All[i]
		}
	}
	if doubtful != nil {
		return nil, fmt.Errorf("%.40q in the column %s may be a part of the street %.40q: put the whole name in the column street, or delete that column",
			doubtful.Text, doubtful.Column, row.Cells[streetField].Text)
	}
	return nil, nil
}

// mayBePartOfAName is false for a code, and for the sorts and directions that withStrayParts takes.
func mayBePartOfAName(text string, words []string) bool {
	const shortest = 3
	isName := func(word string) bool { return len(word) >= shortest && !isStreetWord(word) && keepers[word] == "" }
	return !strings.ContainsAny(text, "0123456789") && !isTruthValue.MatchString(text) && slices.ContainsFunc(words, isName)
}

package table

import (
	"fmt"
	"strings"
)

// attached names what a sheet holds beside its cells' values.
func (w *workbook) attached(sheet string) (named []string, err error) {
	const shown = 20
	name := func(what string, cells []string) {
		if len(cells) > shown {
			cells = append(cells[:shown], fmt.Sprintf("and %d more", len(cells)-shown))
		}
		if len(cells) > 0 {
			named = append(named, fmt.Sprintf("the %s of sheet %q, at %s", what, sheet, strings.Join(cells, ", ")))
		}
	}
	comments, err := w.file.GetComments(sheet)
	var cells []string
	for _, comment := range comments {
		text := comment.Text
		for _, run := range comment.Paragraph {
			text += run.Text
		}
		if w.matcher.checksUnread() && err == nil {
			err = w.matcher.unread(fmt.Sprintf("the comment at %.12s of sheet %.80q", comment.Cell, sheet), []string{text})
		}
		cells = append(cells, fmt.Sprintf("%.12s (%.200q)", comment.Cell, text))
	}
	name("comments", cells)
	if w.links && err == nil {
		cells, err = w.file.GetHyperLinkCells(sheet, "")
		name("targets of the links", cells)
	}
	if w.linkFormulas {
		named = append(named, fmt.Sprintf("the targets of any HYPERLINK formulas of sheet %q", sheet))
	}
	return named, err
}

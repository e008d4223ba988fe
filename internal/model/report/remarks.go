package report

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"
)

var (
	// rewritable matches a cell that a spreadsheet may write in another way: a truth value, a date, a time, or a number that is long or not whole.
	rewritable = regexp.MustCompile(`(?i)^(true|false|[+$]?\d{5,}|\pL{3}-\d+|\PL*\d[-/:.,%](\PL*\pL{0,3}\PL)*\pL{0,3})$`)
	// dayAndClock matches what may be a program's time, which can change at each export.
	dayAndClock = regexp.MustCompile(`^\d+[-/.]\d+[-/.]\d+,? \d+:\d\d|^[345]\d{4}\.\d+$`)
	// betweenWords takes a number's leading zeros along.
	betweenWords = regexp.MustCompile(`[^\pL\pM\d]+0*`)
	// figure matches a truth value, or some digits with the point before them.
	figure = regexp.MustCompile(`true|false|[.,]?\d+`)
)

// HasRemarksBeyond reports whether r has a remark that a saved report lacks, and that is not one of its remarks written in another way.
func (r *Report) HasRemarksBeyond(saved *Report) bool {
	known := wordsIn(saved.Remarks)
	return slices.ContainsFunc(strings.Split(r.Remarks, "; "), func(remark string) bool {
		column, cell, named := strings.Cut(remark, ": ")
		if !named || !rewritable.MatchString(cell) {
			return !strings.Contains(known, wordsIn(remark))
		}
		_, former, _ := strings.Cut("; "+saved.Remarks, "; "+column+": ")
		former, _, _ = strings.Cut(former, "; ")
		wasEmpty, wasWords := !strings.Contains(known, wordsIn(column)), former != "" && !figure.MatchString(strings.ToLower(former))
		if dayAndClock.MatchString(cell) {
			marksHaveIt := r.Time == "" && r.Marks.Any() && r.Marks == saved.Marks
			return wasWords || wasEmpty && !marksHaveIt
		}
		return wasEmpty || wasWords || isCorrected(former, cell)
	})
}

func wordsIn(text string) string {
	return betweenWords.ReplaceAllString(" "+norm.NFC.String(text)+" ", " ")
}

// isCorrected reports whether two cells have other values. Two numbers, phone numbers, clocks or dates are compared however they are written.
// Any others must be written in one way and have other figures, since a spreadsheet turns one kind into another.
func isCorrected(former, cell string) bool {
	for _, differ := range []func(a, b string) (differ, ofItsKind bool){phonesDiffer, numbersDiffer, clocksDiffer, datesDiffer} {
		if differs, ofItsKind := differ(former, cell); ofItsKind {
			return differs
		}
	}
	formerShape, formerFigures := shapeOf(former)
	shape, figures := shapeOf(cell)
	return shape == formerShape && !slices.Equal(figures, formerFigures)
}

// shapeOf returns a cell with the length of each figure in its place, and the figures sorted.
func shapeOf(cell string) (shape string, figures []string) {
	const digitsKept = 15 // by a spreadsheet
	shape = figure.ReplaceAllStringFunc(strings.ToLower(cell), func(f string) string {
		figures = append(figures, strings.TrimLeft(f[:min(len(f), digitsKept)], ".,0"))
		switch f[0] {
		case 't', 'f':
			return "?"
		case '.', ',':
			return f[:1] + strconv.Itoa(len(f))
		}
		return strconv.Itoa(max(len(f), len("12")))
	})
	slices.Sort(figures)
	return shape, figures
}

// WordsOfRemarks returns each of a report's Remarks, without the name of its column.
func WordsOfRemarks(remarks string) (all []string) {
	for remark := range strings.SplitSeq(remarks, "; ") {
		if _, words, isNamed := strings.Cut(remark, ": "); isNamed {
			remark = words
		}
		all = append(all, remark)
	}
	return all
}

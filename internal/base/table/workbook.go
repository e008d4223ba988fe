package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// maxWorkbookBytes limits a workbook's size when unpacked, all of which is held in memory.
const maxWorkbookBytes = 1 << 30

// workbook is an xlsx file. Its rows are those of the sheet that names the most fields, and of any like it.
type workbook struct {
	file    *excelize.File
	matcher *matcher
	sheets  []*sheet
	// groups are the sheets of a survey's repeated groups.
	groups []*sheet
	// merges, formulas and links say whether some sheet has merged cells, a formula to work out, or a hyperlink.
	merges, formulas, links bool
	// stale is true if the values that are stored with its formulas cannot be trusted.
	stale bool
	// linkFormulas is true if a formula makes a hyperlink.
	linkFormulas bool
	// records replaces file once that has been read, since unpacking it is slow.
	records []record
}

type sheet struct {
	under
	name string
	// first holds its first rows, and line says on which of them the header ends. above counts those before its start.
	first       [][]string
	line, above int
}

func newWorkbook(in io.Reader, m *matcher, layout *Layout) (w *workbook, err error) {
	defer recoverDamage(&err)
	// With both limits the same, the library writes no temporary files, and there is nothing to close.
	file, err := excelize.OpenReader(in, excelize.Options{UnzipSizeLimit: maxWorkbookBytes, UnzipXMLSizeLimit: maxWorkbookBytes})
	if err != nil {
		return nil, fmt.Errorf("the file is not an xlsx workbook of at most %d GiB unpacked (%w): %s", maxWorkbookBytes>>30, err, formats)
	}
	w = &workbook{file: file, matcher: m}
	w.findUnstored()
	var all []*sheet
	for _, name := range file.GetSheetList() {
		s, err := w.findHeader(name, m)
		if err != nil {
			return nil, err
		}
		if s.score > 0 {
			all = append(all, s)
		}
	}
	wanted := slices.DeleteFunc(slices.Clone(all), func(s *sheet) bool {
		if m.schema.Part != "" {
			return !strings.EqualFold(s.name, m.schema.Part)
		}
		visible, _ := file.GetSheetVisible(s.name)
		return !visible
	})
	if len(wanted) == 0 && m.schema.Part != "" {
		return nil, fmt.Errorf("there is no sheet %q with rows: choose one of %s", m.schema.Part, quoted(file.GetSheetList()))
	} else if len(wanted) == 0 {
		return nil, errors.New("the file is a zip archive, but has no xlsx sheet with rows: unzip it, or " + formats)
	}
	best := slices.MaxFunc(wanted, func(a, b *sheet) int { return m.score(a.fields) - m.score(b.fields) })
	if i := slices.IndexFunc(wanted, func(s *sheet) bool { return s != best && best.isGroupOf(s) }); i >= 0 && m.schema.Repeats != nil {
		best = wanted[i]
	}
	var read []string
	for _, s := range all {
		switch visible := slices.Contains(wanted, s); {
		case visible && s != best && m.schema.Repeats != nil && s.isGroupOf(best):
			w.groups, read = append(w.groups, s), append(read, fmt.Sprintf("%q as a repeated group", s.name))
		case visible && (slices.Equal(s.names, best.names) || m.alike(s.fields, best.fields)):
			titles, err := m.titles(s.heading, s.first[:s.above])
			if err != nil {
				return nil, fmt.Errorf("sheet %q: %w", s.name, err)
			}
			attached, err := w.attached(s.name)
			if err != nil {
				return nil, fmt.Errorf("sheet %q: %w", s.name, err)
			}
			layout.Attached = append(layout.Attached, attached...)
			s.under, w.sheets = m.under(s.heading, s.line+1), append(w.sheets, s)
			read, layout.Titles = append(read, fmt.Sprintf("%q below row %d", s.name, s.line)), append(layout.Titles, titles...)
		case visible && s.mayHoldRows(best) && (m.rivals(s.fields, best.fields) || slices.Contains(s.names, parentIndex)):
			return nil, m.rivalParts("sheet", best.name, s.name)
		case visible && s.continues(best):
			return nil, fmt.Errorf("sheet %.80q may go on with the rows of sheet %.80q, and has no header: give it one, or %s", s.name, best.name, m.schema.ChoosePart)
		default:
			if err := w.checkUnread(s.name); err != nil {
				return nil, err
			}
			layout.IgnoredParts = append(layout.IgnoredParts, s.name)
		}
	}
	properties, err := file.GetWorkbookProps()
	layout.Format, layout.Dates1904 = "xlsx, in sheet "+strings.Join(read, " and "), properties.Date1904 != nil && *properties.Date1904
	layout.Workbook = true
	return w, err
}

// parentName matches a column by which a survey's repeated group points to its submission.
var parentName = regexp.MustCompile(`^_(parent|submission_)_`)

// mayHoldRows is false for a bare header and a page of notes.
func (s *sheet) mayHoldRows(best *sheet) bool {
	isTable := len(s.names) > 1 || slices.Contains(best.names, s.names[0])
	return isTable && len(s.first) > s.line
}

// recoverDamage turns the library's panic at a damaged file into an error.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the workbook is damaged (%v): save it again", cause)
	}
}

func (w *workbook) findHeader(name string, m *matcher) (*sheet, error) {
	s := &sheet{name: name}
	err := w.rows(name, func(_ int, cells []string, _ map[int]error) bool {
		s.first = append(s.first, cells)
		return len(s.first) < sampleRows
	})
	for i, cells := range s.first {
		if h := m.newHeading(cells, true); h.score > s.score {
			s.heading, s.line = h, i+1
		}
	}
	best := max(s.line-1, 0)
	if at := m.headerAt(s.first, best, s.heading); at != best {
		s.heading, s.line = m.newHeading(s.first[at], true), at+1
	}
	if s.line > 0 {
		s.above = s.line - 1
		s.heading, s.line = m.withGroups(s.heading, s.first, s.above)
		s.line++
	}
	s.fields = m.fieldsIn(s.names, byWords)
	return s, err
}

// exponent is how some programs store a long whole number, such as a phone's.
var exponent = regexp.MustCompile(`^\d\.\d+E\d\d?$`)

// rows yields a sheet's values as they are stored, since their display may round them.
func (w *workbook) rows(name string, yield func(line int, cells []string, unknown map[int]error) bool) error {
	merged, err := w.mergedCells(name)
	if err != nil {
		return fmt.Errorf("sheet %q: %w", name, err)
	}
	rows, err := w.file.Rows(name)
	if err != nil {
		return fmt.Errorf("sheet %q: %w", name, err)
	}
	defer rows.Close()
	for line := 1; ; line++ {
		cells, more, err := nextRow(rows)
		if err != nil {
			return fmt.Errorf("sheet %q, row %d: %w", name, line, err)
		}
		unknown := w.calculate(name, line, cells)
		for i, cell := range cells {
			if cells[i] = strings.TrimFunc(strings.ReplaceAll(cell, "\r\n", "\n"), isPadding); exponent.MatchString(cell) {
				n, _ := Number(cell)
				cells[i] = strconv.FormatFloat(n, 'f', -1, 64)
			}
		}
		if !more || !yield(line, merged.fill(line, cells), unknown) {
			return nil
		}
	}
}

func nextRow(rows *excelize.Rows) (cells []string, more bool, err error) {
	defer recoverDamage(&err)
	if more = rows.Next(); more {
		cells, err = rows.Columns(excelize.Options{RawCellValue: true})
	}
	return cells, more, cmp.Or(err, rows.Error())
}

func (w *workbook) sample() (records []record) {
	for _, s := range w.sheets {
		u := s.under
		for i, cells := range s.first[s.line:] {
			if u.take(w.matcher, cells, s.line+1+i, 1) {
				records = append(records, record{header: u.header, values: cells})
			}
		}
	}
	return records
}

func (w *workbook) each(yield func(record) bool) error {
	several := len(w.sheets) > 1
	for ; len(w.sheets) > 0; w.sheets = w.sheets[1:] {
		s := w.sheets[0]
		unit, among := fmt.Sprintf("sheet %q, row", s.name), ""
		if several {
			among = s.name
		}
		err := w.rows(s.name, func(line int, cells []string, unknown map[int]error) bool {
			if line > s.line && (unknown != nil || s.take(w.matcher, cells, line, 1)) {
				w.records = append(w.records, record{at: At{unit, line}, sheet: among, header: s.header, values: cells, unknown: unknown})
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	if len(w.groups) > 0 {
		if err := w.joinGroups(); err != nil {
			return err
		}
	}
	w.file = nil
	slices.Values(w.records)(yield)
	return nil
}

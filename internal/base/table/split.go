package table

import (
	"errors"
	"strings"
	"unicode"
)

// maxRowLines limits how far the end of a quoted cell is looked for.
const maxRowLines = 1000

var errOpenQuote = errors.New(`a quote (") opens a cell and is not closed: close it, and double any quote inside`)

// splitter cuts one row into trimmed cells. It only peeks at its lines, so that
// after a stray quote the lines that follow can still be read as rows.
type splitter struct {
	in        *lines
	separator string
	// first and last are the row's lines so far, as offsets for peek.
	first, last int
	bytes       int
	// rest is the unread part of the last line.
	rest string
}

// split returns the cells of the row that starts at the given offset, and how
// many lines they take.
func split(in *lines, offset int, separator string) (cells []string, span int, err error) {
	s := splitter{in: in, separator: separator, first: offset, last: offset}
	s.rest, _ = in.peek(offset)
	cells = make([]string, 0, strings.Count(s.rest, separator)+1)
	for more := true; more; s.rest, more = strings.CutPrefix(s.rest, separator) {
		cell, err := s.cell()
		if err != nil {
			return nil, 1, err
		}
		cells = append(cells, strings.TrimFunc(cell, isPadding))
	}
	return cells, s.last - s.first + 1, nil
}

// cell reads up to the next separator or the end of the row.
func (s *splitter) cell() (string, error) {
	start, line := s.rest, s.last
	if inside, quoted := strings.CutPrefix(strings.TrimLeft(s.rest, " "), `"`); quoted {
		s.rest = inside
		cell, closed := s.quoted()
		if closed && (s.rest == "" || strings.HasPrefix(s.rest, s.separator)) {
			return cell, nil
		}
		if !closed || s.last != line {
			return "", errOpenQuote
		}
		// The quotes are part of the text, as in: "Help" she said.
	}
	cell, _, _ := strings.Cut(start, s.separator)
	s.rest = start[len(cell):]
	return cell, nil
}

// quoted reads through the closing quote and the spaces after it.
func (s *splitter) quoted() (cell string, closed bool) {
	var text strings.Builder
	for {
		before, after, found := strings.Cut(s.rest, `"`)
		text.WriteString(before)
		switch {
		case !found && !s.nextLine():
			return "", false
		case !found:
			text.WriteByte('\n')
		case strings.HasPrefix(after, `"`):
			text.WriteByte('"')
			s.rest = after[1:]
		default:
			s.rest = strings.TrimLeft(after, " ")
			return text.String(), true
		}
	}
}

func (s *splitter) nextLine() (ok bool) {
	s.last++
	s.rest, ok = s.in.peek(s.last)
	s.bytes += len(s.rest)
	return ok && s.last-s.first < maxRowLines && s.bytes < maxRowBytes
}

// isPadding includes the marks that pasting, or joining two files, leaves behind,
// and the separator of a JSON sequence.
func isPadding(r rune) bool {
	return unicode.IsSpace(r) || r == '\uFEFF' || r == '\u200B' || r == '\x1e'
}

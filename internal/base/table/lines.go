package table

import (
	"bufio"
	"bytes"
	"io"
)

// lines is a file's lines, with as much look-ahead as its user asks for.
type lines struct {
	scanner *bufio.Scanner
	ahead   []string
	// taken counts the lines dropped.
	taken int
	// skipping means that the rest of a line that was too long is being passed over.
	skipping bool
	// searched is how much of the unfinished line is known to hold no ending.
	searched int
}

func newLines(r io.Reader) *lines {
	l := &lines{scanner: bufio.NewScanner(r)}
	l.scanner.Buffer(make([]byte, 64<<10), 2*maxRowBytes)
	l.scanner.Split(l.split)
	return l
}

// split ends a line at CR, LF or CRLF. A line that is too long is cut short.
func (l *lines) split(data []byte, atEOF bool) (advance int, line []byte, err error) {
	end := lineEnd(data[l.searched:])
	if end >= 0 {
		end += l.searched
	}
	wasSkipping := l.skipping
	l.searched = 0
	switch {
	case end >= 0 && bytes.HasPrefix(data[end:], []byte("\r\n")):
		advance, line, l.skipping = end+2, data[:end], false
	case end >= 0 && (data[end] == '\n' || end+1 < len(data) || atEOF):
		advance, line, l.skipping = end+1, data[:end], false
	case len(data) > maxRowBytes:
		advance, line, l.skipping = maxRowBytes, data[:maxRowBytes], true
	case atEOF && len(data) > 0 && l.scanner.Err() == nil: // A failed read leaves no last line.
		advance, line = len(data), data
	default:
		l.searched = max(len(data)-1, 0)
		return 0, nil, nil
	}
	if wasSkipping {
		more, line, err := l.split(data[advance:], atEOF)
		return advance + more, line, err
	}
	return advance, line, nil
}

// lineEnd is bytes.IndexAny for CR and LF, at several times its speed.
func lineEnd(data []byte) int {
	const stride = 512
	for from := 0; from < len(data); from += stride {
		part := data[from:min(from+stride, len(data))]
		end := bytes.IndexByte(part, '\n')
		if end >= 0 {
			part = part[:end]
		}
		if cr := bytes.IndexByte(part, '\r'); cr >= 0 {
			return from + cr
		} else if end >= 0 {
			return from + end
		}
	}
	return -1
}

// peek returns the line that lies n after the next one, if the file has it.
func (l *lines) peek(n int) (string, bool) {
	for len(l.ahead) <= n {
		if !l.scanner.Scan() {
			return "", false
		}
		l.ahead = append(l.ahead, l.scanner.Text())
	}
	return l.ahead[n], true
}

// sample returns up to sampleRows of the next lines.
func (l *lines) sample() []string {
	l.peek(sampleRows - 1)
	return l.ahead[:min(sampleRows, len(l.ahead))]
}

// drop consumes n lines that were peeked at.
func (l *lines) drop(n int) {
	if n == len(l.ahead) {
		l.ahead = l.ahead[:0]
	} else {
		l.ahead = l.ahead[n:]
	}
	l.taken += n
}

func (l *lines) err() error { return l.scanner.Err() }

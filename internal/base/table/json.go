package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

var jsonStart = regexp.MustCompile(`^[\s\x1e\x{FEFF}]*(\{|\[\s*[\[\]{"])`)

var listOfObjects = regexp.MustCompile(`\[\s*\{`)

func looksLikeJSON(head []byte) bool {
	return jsonStart.Match(head) || objectALine(bytes.NewReader(head))
}

// objectALine goes by most lines, so that a damaged one does not decide.
func objectALine(head io.Reader) bool {
	good, bad := 0, 0
	for _, line := range newLines(head).sample() {
		if line = objectText(line); strings.HasPrefix(line, "{") && isJSON([]byte(line)) {
			good++
		} else if line != "" {
			bad++
		}
	}
	return good > 0 && good >= bad
}

// objectText leaves out the brackets and commas of an array around the objects.
func objectText(line string) string {
	return strings.TrimSpace(strings.TrimLeft(strings.TrimRight(strings.TrimFunc(line, isPadding), ",]"), "["))
}

// jsonFile is JSON whose rows are objects: one after another, in a list, or in
// lists inside an envelope, as with GeoJSON and the answers of most APIs.
type jsonFile struct {
	in      io.Reader
	head    string
	matcher *matcher
	layout  *Layout
	// byLine is true for an object a line. A damaged one then costs no other.
	byLine bool
	// list is where an envelope keeps its rows, and fields what the first of them has.
	list   string
	fields fieldSet
}

func newJSON(in io.Reader, m *matcher, layout *Layout) (*jsonFile, error) {
	// The head must hold a whole row. A failure to read is met again with the rows.
	start, _ := io.ReadAll(io.LimitReader(in, headBytes+maxRowBytes))
	head := string(start)
	f := &jsonFile{in: io.MultiReader(strings.NewReader(head), in), head: head, matcher: m, layout: layout}
	if err := f.findList(); err != nil {
		return nil, err
	}
	f.byLine = f.list == "" && objectALine(strings.NewReader(head))
	if layout.JSON, layout.Format = true, "JSON"; f.list != "" {
		layout.Format = fmt.Sprintf("JSON, in the list %.80q", f.list)
	}
	return f, nil
}

// fieldsOf returns the fields of an object, without noting its names as the file's.
func (f *jsonFile) fieldsOf(object string) fieldSet {
	m := &matcher{schema: f.matcher.schema, synonyms: f.matcher.synonyms, named: map[string]*column{}}
	if err := newDecoder(m).flatten(object); err != nil {
		f.matcher.overflowed.CompareAndSwap(false, m.overflowed.Load())
		return 0
	}
	return m.found()
}

// findList decides whether the first value is an envelope. It is if a list in it has several
// good rows, or an object with as many fields as itself, unless it is one of several good rows.
func (f *jsonFile) findList() error {
	var own []string
	best, lists, several := -1, 0, false
	w := newWalker(strings.NewReader(f.head))
	w.other = func(path string) { own = append(own, path) }
	w.item = func(path string, n int, object string) bool {
		if several = several || n > 1 && path == f.list; n > 1 || !strings.HasPrefix(object, "{") || !strings.EqualFold(path, cmp.Or(f.matcher.schema.Part, path)) {
			return true
		}
		fields := f.fieldsOf(object)
		if score := f.matcher.score(fields); score > best {
			f.list, f.fields, best, several = path, fields, score, false
		}
		lists++
		return path != "" && lists <= maxColumns && f.matcher.overflow() == nil
	}
	more := w.walk("", 0) == nil && w.More()
	if own = slices.Compact(slices.Sorted(slices.Values(own))); len(own)+lists > maxColumns {
		return errTooManyNames
	}
	if err := f.matcher.overflow(); err != nil {
		return err
	}
	fields := f.matcher.fieldsIn(own, byWords)
	switch part := f.matcher.schema.Part; {
	case f.list == "features": // GeoJSON, whose own "type" is no column
	case part != "" && best < 0:
		return fmt.Errorf("there is no list %q of objects in this JSON", part)
	case several && !more && f.matcher.lacking(f.fields) == nil:
	case part == "" && (best < f.matcher.score(fields) || more && (f.matcher.lacking(fields) == nil || f.matcher.lacking(f.fields) != nil)):
		f.list = ""
	}
	if f.list == "" && !more && f.keyed(own) {
		return errors.New("this JSON keeps its rows under names, not in a list: convert it, as with jq '[.[]]'")
	}
	return nil
}

// keyed reports whether an object has what a row needs only in several objects inside it.
func (f *jsonFile) keyed(paths []string) bool {
	inside := map[string][]string{}
	for _, path := range paths {
		if i := strings.LastIndexByte(path, '.'); path[i+1:] != "type" || i < 0 { // which any geometry has
			inside[path[:i+1]] = append(inside[path[:i+1]], path[i+1:])
		}
	}
	rows := 0
	for _, names := range inside {
		if f.matcher.lacking(f.matcher.fieldsIn(names, byLastStep)) == nil {
			rows++
		}
	}
	return rows > 1 && f.matcher.lacking(f.matcher.fieldsIn(inside[""], byWords)) != nil
}

func (f *jsonFile) sample() (records []record) {
	const sampleObjects = 10 * sampleRows // Rows may leave out their empty members.
	err := f.read(strings.NewReader(f.head), func(rec record) bool {
		records = append(records, rec)
		return len(records) < sampleObjects
	})
	if err != nil {
		records = append(records, record{at: At{"item", len(records) + 1}, err: cmp.Or(errors.Unwrap(err), err)})
	}
	return records
}

func (f *jsonFile) each(yield func(record) bool) error { return f.read(f.in, yield) }

func (f *jsonFile) read(in io.Reader, yield func(record) bool) error {
	if yield = f.matcher.withMembers(yield); f.byLine {
		return readLines(newLines(in), yield)
	}
	var rival error
	w, items, taken := newWalker(in), 0, false
	w.item = func(path string, n int, object string) bool {
		if n == 1 && path != f.list && f.matcher.schema.Part == "" {
			fields := f.fieldsOf(object)
			taken = f.matcher.alike(fields, f.fields)
			if !taken && f.matcher.has(fields, f.matcher.schema.Needs[0][0]) && f.matcher.rivals(fields, f.fields) {
				rival = f.matcher.rivalParts("list", f.list, path)
				return false
			}
		} else if n == 1 {
			taken = path == f.list
		}
		if !taken {
			if parts := &f.layout.IgnoredParts; n == 1 && len(*parts) < sampleRows && !slices.Contains(*parts, path) {
				*parts = append(*parts, path)
			}
			if f.matcher.checksUnread() {
				rival = f.matcher.unread(fmt.Sprintf("the list %.80q", path), stringsIn(object))
			}
			return rival == nil
		}
		items++
		return yield(record{at: At{"item", items}, object: object})
	}
	w.other = func(path string) {
		const geoJSONsOwn = "type"
		if beside := &f.layout.Beside; f.list != "" && path != "" && path != geoJSONsOwn && len(*beside) < sampleRows && !slices.Contains(*beside, path) {
			*beside = append(*beside, path)
		}
	}
	w.whole = f.list == ""
	for {
		switch err := w.walk("", 0); {
		case errors.Is(err, io.EOF), errors.Is(err, errStopped):
			return rival
		case err != nil:
			return fmt.Errorf("item %d: %w", items+1, fmt.Errorf("the JSON is damaged or cut off near byte %d (%w): export it again", w.InputOffset(), err))
		}
	}
}

func readLines(in *lines, yield func(record) bool) error {
	for line, ok := in.peek(0); ok; line, ok = in.peek(0) {
		in.drop(1)
		rec := record{at: At{"line", in.taken}, object: objectText(line)}
		if len(line) >= maxRowBytes {
			rec.err = errTooLong
		}
		if (rec.object != "" || rec.err != nil) && !yield(rec) {
			return nil
		}
	}
	return in.err()
}

package table

import (
	"cmp"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The ways to find a field, best first.
const (
	byName = iota
	byLastStep
	byWords
	byRespelling
)

// These bound the time and memory that a file of ever new names takes. A workbook has at most maxColumns.
const (
	maxColumns   = 1 << 14
	maxNameBytes = 500
)

var errTooManyNames = fmt.Errorf("the file has more than %d different column names: export only the columns that describe the reports", maxColumns)

// column is a name in a file, with the fields that it stands for.
type column struct {
	// label is the name, made to differ from all others. group is the cell above it.
	label, name, group, words string
	meanings                  []*meaning
	inList                    bool
	// replaced is true of a geometry's coordinates, which are read under other names.
	replaced atomic.Bool
	// usedAs is the fieldSet that it has given values to.
	usedAs atomic.Uint64
}

type meaning struct {
	// A lower rank is a better name.
	field, way, rank int
}

type synonym struct{ field, rank int }

// matcher finds a schema's fields among names. Once the Reader is made, it is safe for concurrent use.
type matcher struct {
	schema   Schema
	synonyms map[string][]synonym
	own      bool

	mu      sync.Mutex
	columns []*column
	named   map[string]*column
	// overflowed says that the file has too many names. The later ones then mean nothing.
	overflowed atomic.Bool
}

func newMatcher(s Schema) *matcher {
	m := &matcher{schema: s, synonyms: map[string][]synonym{}, named: map[string]*column{}}
	for i, field := range s.Fields {
		if m.open(i) {
			for rank, name := range strings.Fields(field.Name + " " + field.Synonyms) {
				m.synonyms[fold(name)] = append(m.synonyms[fold(name)], synonym{i, 2 * rank})
			}
		}
	}
	return m
}

// open reports whether the user has left a field's column to be found.
func (m *matcher) open(field int) bool {
	_, chosen := m.schema.Chosen[m.schema.Fields[field].Name]
	return !chosen
}

// column notes that the file has a name. inList is true for a member of a JSON list of objects.
func (m *matcher) column(name string, inList bool) *column { return m.labelled(name, name, "", inList) }

func (m *matcher) labelled(label, name, group string, inList bool) *column {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.named[label]
	if c == nil && len(m.columns) == maxColumns {
		m.overflowed.Store(true)
		return &column{}
	}
	if c == nil {
		c = &column{label: label, name: name, words: AllWords(name), meanings: m.given(label), inList: inList}
		if c.meanings == nil && (label == name || m.given(name) == nil) {
			c.meanings = m.meanings(name, inList, byWords)
		}
		m.named[label], m.columns = c, append(m.columns, c)
	}
	if c.group == "" && group != "" {
		c.group = group
	}
	return c
}

func unnamed(position int) string { return fmt.Sprint("#", position+1) }

// overflow returns an error once the file has shown too many names.
func (m *matcher) overflow() error {
	if m.overflowed.Load() {
		return errTooManyNames
	}
	return nil
}

func (m *matcher) header(h heading) []*column {
	columns, taken, seen := make([]*column, len(h.names)), map[string]bool{}, map[string]int{}
	for i, name := range h.names {
		name = strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "")
		label := cmp.Or(name, unnamed(i))
		for stem := label; taken[label]; {
			seen[stem]++
			label = fmt.Sprint(stem, " #", seen[stem]+1)
		}
		columns[i], taken[label] = m.labelled(label, name, cellAt(h.groups, i), false), true
	}
	return columns
}

func (m *matcher) names() []string {
	names := make([]string, len(m.columns))
	for i, c := range m.columns {
		names[i] = c.name
	}
	return names
}

func (m *matcher) useOwnNames() {
	m.own = true
	for _, c := range m.columns {
		c.meanings = m.meanings(c.name, false, byWords)
	}
}

// given returns the fields that the caller has given a name to.
func (m *matcher) given(name string) (all []*meaning) {
	for i, field := range m.schema.Fields {
		chosen := m.schema.Chosen[field.Name]
		isOwn := m.own && m.open(i) && m.schema.Own[strings.ToLower(name)] == field.Name
		if chosen != "" && strings.EqualFold(chosen, name) || isOwn || m.schema.Known[name] == field.Name {
			all = append(all, &meaning{field: i})
		}
	}
	return all
}

// meanings looks for a name in the ways up to the worst one.
func (m *matcher) meanings(name string, inList bool, worst int) []*meaning {
	all := m.given(name)
	if _, known := m.schema.Known[name]; all != nil || known || m.own || len(name) > maxNameBytes {
		return all
	}
	if all = m.likely(name, inList, worst); all == nil && m.schema.Respell != nil {
		if other := m.schema.Respell(name); other != name {
			all = m.likely(other, inList, worst)
		}
		for _, is := range all {
			is.way = byRespelling
		}
	}
	return all
}

func (m *matcher) likely(name string, inList bool, worst int) (all []*meaning) {
	if all = m.lookUp(name, byName); all != nil {
		return all
	}
	name = withoutRemark(name)
	if step := strings.LastIndexAny(name, "/.-:"); step >= 0 {
		all = m.lookUp(name[step+1:], byLastStep)
	}
	if all == nil && worst < byWords {
		return nil
	}
	spelt := AllWords(name)
	if all == nil {
		for i, field := range m.schema.Fields {
			if m.open(i) && field.Like != nil && field.Like.MatchString(spelt) {
				all = append(all, &meaning{field: i, way: byWords})
			}
		}
	}
	return slices.DeleteFunc(all, func(is *meaning) bool {
		field := m.schema.Fields[is.field]
		return inList && !field.InLists || field.Unlike != nil && field.Unlike.MatchString(spelt)
	})
}

func (m *matcher) lookUp(name string, way int) (all []*meaning) {
	for rest, qualified := fold(name), 0; ; qualified = 1 {
		for _, s := range m.synonyms[rest] {
			all = append(all, &meaning{field: s.field, way: way, rank: s.rank + qualified})
		}
		i := slices.IndexFunc(m.schema.Qualifiers, func(q string) bool { return strings.HasPrefix(rest, q) })
		if all != nil || i < 0 {
			return all
		}
		rest = rest[len(m.schema.Qualifiers[i]):]
	}
}

// fieldSet has a bit for each field.
type fieldSet uint64

func (s fieldSet) count() int { return bits.OnesCount64(uint64(s)) }

func fieldsOf(meanings []*meaning) (set fieldSet) {
	for _, is := range meanings {
		set |= 1 << is.field
	}
	return set
}

// fieldsIn returns the fields that names stand for, in any way up to the given one.
func (m *matcher) fieldsIn(names []string, worst int) (set fieldSet) {
	for _, name := range names {
		set |= fieldsOf(m.meanings(name, false, worst))
	}
	return set
}

func (m *matcher) found() (set fieldSet) {
	for _, c := range m.columns {
		set |= fieldsOf(c.meanings)
	}
	return set
}

func (m *matcher) has(set fieldSet, name string) bool {
	i := slices.IndexFunc(m.schema.Fields, func(f Field) bool { return f.Name == name })
	return i >= 0 && set&(1<<i) != 0
}

// lacking returns the first needed group that the set has no field of.
func (m *matcher) lacking(set fieldSet) []string {
	for _, group := range m.schema.Needs {
		if !slices.ContainsFunc(group, func(name string) bool { return m.has(set, name) }) {
			return group
		}
	}
	return nil
}

// score orders the parts of a file by how like its rows they are.
func (m *matcher) score(fields fieldSet) int {
	if m.lacking(fields) != nil {
		return 2 * fields.count()
	}
	return 2*fields.count() + 1
}

// alike reports whether a further sheet or list holds rows like the best one's:
// it has what rows need, and the two share most of their fields.
func (m *matcher) alike(other, best fieldSet) bool {
	return m.lacking(other&best) == nil && 2*(other&best).count() > (other|best).count()
}

// rivals reports whether a sheet or list that is not alike may hold rows all the same.
func (m *matcher) rivals(other, best fieldSet) bool {
	return m.has(other&best, m.schema.Needs[0][0]) || m.lacking(other) == nil && other.count() > 2
}

func (m *matcher) rivalParts(kind, best, other string) error {
	return fmt.Errorf("both %[1]s %.80[2]q and %[1]s %.80[3]q may hold rows, and their columns differ: %[4]s", kind, best, other, m.schema.ChoosePart)
}

// check refuses a file that lacks a chosen or needed column.
func (m *matcher) check() error {
	found, names := m.found(), strings.Join(m.names(), ", ")
	for _, field := range m.schema.Fields {
		if chosen := m.schema.Chosen[field.Name]; chosen != "" && !m.has(found, field.Name) {
			return fmt.Errorf("there is no column %q to take for %s: choose one of %.600q", chosen, field.Name, names)
		}
	}
	if group := m.lacking(found); group != nil && !m.schema.Whole {
		return fmt.Errorf("there is no column for %s among %.600q: %s", strings.Join(group, " or "), names, m.schema.Remedy)
	}
	return nil
}

var (
	remark    = regexp.MustCompile(`\(.*\)|\[.*\]`)
	camelHump = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
)

// fold keeps a name's letters and digits, without a remark such as a unit.
func fold(name string) string {
	return strings.ReplaceAll(Words(withoutRemark(name)), " ", "")
}

func withoutRemark(name string) string {
	if !strings.ContainsAny(name, "([") {
		return name
	}
	return remark.ReplaceAllString(name, "")
}

// AllWords is NameWords with those of any remark.
func AllWords(name string) string { return Words(camelHump.ReplaceAllString(name, "$1 $2")) }

// NameWords returns the words of a column's name, as a Field's Like sees them.
func NameWords(name string) string { return AllWords(withoutRemark(name)) }

// Words returns a text's words in lower case, without accents, with a space between them.
func Words(text string) string {
	return strings.Join(strings.Fields(strings.Map(func(r rune) rune {
		switch {
		case unicode.IsLetter(r) || unicode.IsDigit(r):
			return unicode.ToLower(r)
		case unicode.IsMark(r):
			return -1
		}
		return ' '
	}, norm.NFKD.String(text))), " ")
}

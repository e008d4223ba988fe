package table

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Repeats says how a survey's repeated group is read. A member that has a place of its own is a row of its own,
// after its submission's. Other members are lists in their submission's row.
type Repeats struct {
	// Locates and Tells report whether a name says where, and what has happened there. They get its fields' names.
	Locates, Tells func(name string, fields []string) bool
	// Sends and Writes report whether a name is that of a message's sender, and of its text. A member with both is a row too.
	Sends, Writes func(name string, fields []string) bool
	// Inherits reports whether a member takes a cell of its submission's, unless it has one for the same field.
	Inherits func(name string, fields []string) bool
}

// any reports whether some name passes a test.
func (m *matcher) any(names []string, test func(string, []string) bool) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return test(name, m.namesOf(m.fieldsIn([]string{name}, byWords)))
	})
}

func (m *matcher) namesOf(set fieldSet) (names []string) {
	for i, field := range m.schema.Fields {
		if set&(1<<i) != 0 {
			names = append(names, field.Name)
		}
	}
	return names
}

// areRows takes the names of a group's members.
func (m *matcher) areRows(names []string) bool {
	return m.any(names, m.schema.Repeats.Locates) && m.any(names, m.schema.Repeats.Tells)
}

func (m *matcher) inherited(above, own []Cell) []Cell {
	var has fieldSet
	for _, cell := range own {
		if cell.Filled() {
			has |= fieldsOf(cell.column.meanings)
		}
	}
	return slices.DeleteFunc(above, func(cell Cell) bool {
		fields := fieldsOf(cell.column.meanings)
		sameColumn := slices.ContainsFunc(own, func(other Cell) bool { return other.column == cell.column && other.Filled() })
		return sameColumn || fields&has != 0 || !m.schema.Repeats.Inherits(cell.column.name, m.namesOf(fields))
	})
}

// withMembers returns a yield that also gets the members of an object's lists that are rows of their own.
func (m *matcher) withMembers(yield func(record) bool) func(record) bool {
	return func(rec record) bool {
		var whole map[string]json.RawMessage
		if m.schema.Repeats == nil || m.own || !listOfObjects.MatchString(rec.object) || json.Unmarshal([]byte(rec.object), &whole) != nil {
			return yield(rec)
		}
		var members []record
		for _, key := range slices.Sorted(maps.Keys(whole)) {
			var list []map[string]json.RawMessage
			if json.Unmarshal(whole[key], &list) != nil {
				continue
			}
			names := map[string]json.RawMessage{}
			for _, member := range list {
				maps.Copy(names, member)
			}
			if !m.areRows(slices.Collect(maps.Keys(names))) && !m.areMessages(rec, list) {
				continue
			}
			for _, member := range list {
				members = append(members, record{at: rec.at, object: objectOf(member), parent: &rec})
			}
			delete(whole, key)
			rec.object = objectOf(whole)
		}
		return m.yieldFamily(rec, members, yield)
	}
}

// areMessages reports whether the members of a list have texts from different numbers, however deep those lie.
func (m *matcher) areMessages(parent record, list []map[string]json.RawMessage) bool {
	// The members' names must not become the file's columns yet.
	m = &matcher{schema: m.schema, synonyms: m.synonyms, named: map[string]*column{}}
	senders := map[string]bool{}
	for _, member := range list {
		cells, _ := newDecoder(m).members(record{at: parent.at, object: objectOf(member)}) // The parent's reading reports any error.
		under := func(test func(string, []string) bool) int {
			return slices.IndexFunc(cells, func(cell Cell) bool { return cell.Filled() && m.any([]string{cell.column.name}, test) })
		}
		if i := under(m.schema.Repeats.Sends); i >= 0 && isValue(cells[i].Text+strings.Join(cells[i].List, "")) && under(m.schema.Repeats.Writes) >= 0 {
			if senders[fmt.Sprint(cells[i].Text, cells[i].List)] = true; len(senders) > 1 {
				return true
			}
		}
	}
	return false
}

func objectOf(members map[string]json.RawMessage) string {
	object, _ := json.Marshal(members) // They were JSON.
	return string(object)
}

// yieldFamily leaves out a submission that only holds its members.
func (m *matcher) yieldFamily(parent record, members []record, yield func(record) bool) bool {
	if len(members) == 0 {
		return yield(parent)
	}
	cells, err := newDecoder(m).members(parent)
	tells := slices.ContainsFunc(cells, func(cell Cell) bool {
		return cell.Filled() && m.any([]string{cell.column.name}, m.schema.Repeats.Tells) || m.unread("", append([]string{cell.Text}, cell.List...)) != nil
	})
	if tells || err != nil {
		members = slices.Insert(members, 0, parent)
	}
	return !slices.ContainsFunc(members, func(rec record) bool { return !yield(rec) })
}

// The columns by which Kobo's sheet for a repeated group points to its submissions.
const (
	ownIndex    = "_index"
	parentIndex = "_parent_index"
	parentSheet = "_parent_table_name"
)

func (r record) under(name string) string {
	if i := slices.IndexFunc(r.header, func(c *column) bool { return c.name == name }); i >= 0 {
		return cellAt(r.values, i)
	}
	return ""
}

// isGroupOf reports whether a sheet is a repeated group of another's submissions.
func (s *sheet) isGroupOf(main *sheet) bool {
	i := slices.Index(s.names, parentSheet)
	namesAnother := i >= 0 && len(s.first) > s.line && !strings.HasPrefix(cellAt(s.first[s.line], i), strings.TrimRight(main.name, "."))
	return slices.Contains(s.names, parentIndex) && slices.Contains(main.names, ownIndex) && !namesAnother
}

// joinGroups adds the rows of the sheets of repeated groups to the submissions.
func (w *workbook) joinGroups() error {
	parents, members := map[string]*record{}, map[*record][]record{}
	for i := range w.records {
		parents[w.records[i].under(ownIndex)] = &w.records[i]
	}
	for _, s := range w.groups {
		areRows := w.matcher.areRows(s.names)
		err := w.rows(s.name, func(line int, cells []string, unknown map[int]error) bool {
			switch parent := parents[cellAt(cells, slices.Index(s.names, parentIndex))]; {
			case line <= s.line || countFilled(cells) == 0:
			case areRows || parent == nil:
				at := At{fmt.Sprintf("sheet %q, row", s.name), line}
				members[parent] = append(members[parent], record{at: at, header: w.matcher.header(s.heading), values: s.answers(cells), unknown: unknown, parent: parent})
			default:
				w.list(parent, s, cells)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	var all []record
	for i := range w.records {
		w.matcher.yieldFamily(w.records[i], members[&w.records[i]], func(rec record) bool { all = append(all, rec); return true })
	}
	w.records, w.groups = append(all, members[nil]...), nil
	return nil
}

// answers returns a member's cells without those that the app repeats from its submission.
func (s *sheet) answers(cells []string) []string {
	cells = slices.Clone(cells)
	for i := range cells {
		if parentName.MatchString(cellAt(s.names, i)) {
			cells[i] = ""
		}
	}
	return cells
}

func (w *workbook) list(parent *record, s *sheet, cells []string) {
	for i, text := range s.answers(cells) {
		if text == "" || cellAt(s.names, i) == ownIndex {
			continue
		}
		c := w.matcher.column(s.name+"/"+cellAt(s.names, i), true)
		at := slices.IndexFunc(parent.lists, func(cell Cell) bool { return cell.column == c })
		if at < 0 {
			at, parent.lists = len(parent.lists), append(parent.lists, Cell{column: c})
		}
		parent.lists[at].List = append(parent.lists[at].List, text)
	}
}

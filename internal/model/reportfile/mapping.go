package reportfile

import (
	"fmt"
	"slices"
	"strings"
)

// Mapping says all that must be decided about how a file is read. File.Guess proposes one, and a user may write or edit one.
type Mapping struct {
	// Sheet, Dates, Zone and Order are as in Options, which override them.
	Sheet, Dates, Zone, Order string
	// Columns are read in this order. Where only one cell can stand for a field, the first that is filled does.
	Columns []Column
	// Marks says of some cells whether they are a Ditto, or Words like any other.
	Marks []Verdict
	// Rows says of some rows, named by their cells that are no numbers, whether to Skip each, take it for a Report,
	// or take each of its empty cells for a Ditto.
	Rows []Verdict
}

// Undecided stands in a Mapping for what the user must decide.
const Undecided = "?"

// The verdicts on marks and on rows.
const (
	Ditto  = "ditto"
	Words  = "words"
	Skip   = "skip"
	Report = "report"
)

// Verdict is what a cell or a row that has some text is taken for.
type Verdict struct {
	Text, Is string
	// Note is printed beside it.
	Note string
}

// Column says what a column is read as. One that is read as two things is listed twice.
type Column struct {
	Name string `yaml:"-"`
	// Note is printed beside it.
	Note string `yaml:"-"`
	As   Role   `yaml:"as"`
	// Fallback has notes, a place or a position count only in a row that has no other.
	Fallback bool `yaml:"fallback,omitempty"`
	// Exact has a reporter such as "Resident" stand for one person.
	Exact bool `yaml:"exact,omitempty"`
	// Accounts has a reporter such as "ann" stand for one person, as a user's name in some program does.
	Accounts bool `yaml:"accounts,omitempty"`
	// Names has a short cell such as "Mira Mesa" make a call only if it names a peril.
	Names bool `yaml:"names,omitempty"`
	// Gives, unless empty, is what a number in the cell also answers: People or WaterCm.
	Gives string `yaml:"gives,omitempty"`
	// Negative gives a coordinate the minus that it lacks, and LonFirst turns a position round.
	Negative bool `yaml:"negative,omitempty"`
	LonFirst bool `yaml:"lon-first,omitempty"`
	// Unit is that of an accuracy, and Zone that of a time, where the cell names none.
	Unit string `yaml:"unit,omitempty"`
	Zone string `yaml:"zone,omitempty"`
	// Says stands for the name in a report: as the tag of a tick, or before an answer.
	Says string `yaml:"says,omitempty"`
	// Incoming lists a direction's cells that mark a citizen's message. Outgoing lists those of any column that mark one to them.
	Incoming []string `yaml:"incoming,omitempty"`
	Outgoing []string `yaml:"outgoing,omitempty"`
	// Values replaces whole cells before they are read.
	Values map[string]string `yaml:"values,omitempty"`
}

// Role is what a column is read as. docs/import.md describes each.
type Role string

// The roles that are no field of a report.
const (
	asDoubt     Role = Undecided
	asIgnore    Role = "ignore"
	asDetail    Role = "detail"
	asRemark    Role = "remark"
	asStatus    Role = "status"
	asName      Role = "name"
	asSender    Role = "sender"
	asCaller    Role = "caller"
	asOtherTel  Role = "other-phone"
	asForOthers Role = "for-others"
	asHalfOfDay Role = "am-pm"
	asTick      Role = "tick"
	asHarm      Role = "harm"
	asUrgent    Role = "urgent"
	asSafe      Role = "safe"
	asDirection Role = "direction"

	asHouseNumber Role = "house-number"
	asStreet      Role = "street"
	asStreetSide  Role = "street-side"
	asStreetType  Role = "street-type"
	asFlat        Role = "flat"
	asUnit        Role = "unit"
	asTown        Role = "town"
	asPostcode    Role = "postcode"
)

// as returns the role of a field's own column.
func as(field int) Role { return Role(fieldNames[field]) }

var (
	addressParts = []Role{asHouseNumber, asStreetSide, asStreet, asStreetType, asFlat, asUnit, asTown, asPostcode}
	questions    = []Role{as(dangerField), asHarm, asUrgent, asSafe}
	unsaved      = []Role{asName, asDetail, asStatus, asIgnore}
	// usualRoles are in the order in which a guess lists its columns.
	usualRoles = slices.Concat(
		[]Role{"id", "reporter", asSender, asCaller, "phone", asOtherTel, "contact", asForOthers, "producer", "received", "date", "time", asHalfOfDay, "timezone"},
		[]Role{"title", "text", "notes", "tags", asTick, "department"}, questions,
		[]Role{"place"}, addressParts, []Role{"position", "lat", "lon", "accuracy", "photos", asDirection, asRemark}, unsaved)
)

// field returns the field that the role is named for, or -1.
func (r Role) field() int { return slices.Index(fieldNames[:], string(r)) }

func (r Role) isOneOf(fields ...int) bool { return slices.Contains(fields, r.field()) }

func listed[T ~string](all []T) string {
	each := make([]string, len(all))
	for i, one := range all {
		each[i] = string(one)
	}
	return strings.Join(each, ", ")
}

// check refuses a role or an option that would mean nothing.
func (c Column) check() error {
	isOwnField := c.As.field() >= hereField && c.As.field() != truthField
	if c.As != asDoubt && !isOwnField && !slices.Contains(usualRoles, c.As) {
		return fmt.Errorf("%.40q is no role: write one of %s", c.As, listed(usualRoles))
	}
	for _, option := range []struct {
		name        string
		given, fits bool
	}{
		{"fallback", c.Fallback, c.As.isOneOf(textField, notesField, placeField, positionField, latField, lonField, accuracyField)},
		{"exact", c.Exact, c.As.isOneOf(reporterField)},
		{"accounts", c.Accounts, c.As.isOneOf(reporterField) || c.As == asSender},
		{"names", c.Names, c.As == asDetail || c.As == asRemark},
		{"gives", c.Gives != "", c.As == asDetail || c.As == asRemark || c.As == asHarm},
		{"negative", c.Negative, c.As.isOneOf(latField, lonField)},
		{"lon-first", c.LonFirst, c.As.isOneOf(placeField, positionField)},
		{"unit", c.Unit != "", c.As.isOneOf(accuracyField)},
		{"zone", c.Zone != "", c.As.isOneOf(receivedField, dateField, timeField)},
		{"says", c.Says != "", c.As == asTick || c.As == asOtherTel || slices.Contains(questions, c.As)},
		{"incoming", c.Incoming != nil, c.As == asDirection},
	} {
		if option.given && !option.fits && c.As != asDoubt {
			return fmt.Errorf("%s does not go with %s: remove it", option.name, c.As)
		}
	}
	switch {
	case c.As == asDirection && len(c.Incoming)+len(c.Outgoing) == 0:
		return fmt.Errorf("say which cells mark a citizen's message, as in {as: %s, incoming: [Inbound]}", asDirection)
	case c.Gives != "" && c.Gives != People && c.Gives != WaterCm:
		return fmt.Errorf("a column cannot give %.40q: write %s or %s", c.Gives, People, WaterCm)
	case c.Unit != "" && terms().metres[c.Unit] == 0:
		return fmt.Errorf("%.40q is no unit: write m, km, ft, yd or mi", c.Unit)
	case c.Zone != "" && !zoneInName.MatchString("("+c.Zone+")") && namedZone(c.Zone) == nil:
		return fmt.Errorf("%.40q is no zone: write one such as America/Chicago, or an offset such as -06:00", c.Zone)
	}
	return nil
}

// Doubts lists what is undecided, a sentence each.
func (m *Mapping) Doubts() (doubts []string) {
	add := func(undecided bool, name, note string) {
		if note == "" {
			note = fmt.Sprintf("the mapping still has %q for %.80q", Undecided, name)
		}
		if undecided && !slices.Contains(doubts, note) {
			doubts = append(doubts, note)
		}
	}
	for _, c := range m.Columns {
		add(c.As == asDoubt, c.Name, c.Note)
	}
	for _, v := range slices.Concat(m.Marks, m.Rows) {
		add(v.Is == Undecided, v.Text, v.Note)
	}
	return doubts
}

// saysSomething reports whether some column can give a report what it needs.
func (m *Mapping) saysSomething() bool {
	return m.hasWords() || slices.ContainsFunc(m.Columns, func(c Column) bool { return slices.Contains(questions, c.As) })
}

func (m *Mapping) hasWords() bool {
	return slices.ContainsFunc(m.Columns, func(c Column) bool {
		return c.As == asTick || c.As.isOneOf(textField, titleField, notesField, tagsField, photosField)
	})
}

func verdictOn(all []Verdict, text string) string {
	for _, v := range all {
		if strings.EqualFold(v.Text, text) {
			return v.Is
		}
	}
	return ""
}

// Refusal is the error for a file that only the user can say how to read.
type Refusal struct {
	Doubts  []string
	Mapping *Mapping
}

func (r *Refusal) Error() string {
	const shown = 10
	doubts := r.Doubts
	if len(doubts) > shown {
		doubts = append(doubts[:shown:shown], fmt.Sprintf("and %d more", len(doubts)-shown))
	}
	return fmt.Sprintf("%s\n\nThe file would be read by this mapping:\n\n%s\nNothing was read. Save the mapping with `crest import FILE --print-mapping > mapping.yaml`, "+
		"correct it where it has %q, and add --mapping mapping.yaml", strings.Join(doubts, ";\n"), r.Mapping.body(), Undecided)
}

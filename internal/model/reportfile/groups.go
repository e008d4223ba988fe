package reportfile

import (
	"fmt"
	"regexp"
	"slices"

	"crest/internal/base/table"
)

const staffWords = `taker|operator|staff|agent|enumerator|interviewer|office|agency|operador\w*|(taken|received|logged|entered|recorded|handled) by`

var (
	// staff matches whoever took a report down, and onlyStaff a name that says no more.
	staff     = regexp.MustCompile(`\b(` + staffWords + `)s?\b`)
	onlyStaff = regexp.MustCompile(`^(call )?(` + staffWords + `|dispatcher|volunteer)$`)
)

// checkGroups is the table.Schema's CheckGroups. It refuses a group that asks about danger, or makes a phone or a place somebody else's.
func (o Options) checkGroups(columns []table.Grouped) error {
	is := func(c table.Grouped, wanted ...int) bool {
		return slices.ContainsFunc(wanted, func(field int) bool { return c.Field == fields[field].Name })
	}
	open := func(field int) bool {
		_, decided := o.choice(field)
		return !decided
	}
	spans := func(group string, wanted ...int) bool {
		return slices.ContainsFunc(columns, func(c table.Grouped) bool { return c.Group == group && is(c, wanted...) })
	}
	asks := func(name string) bool { return sortOfSpare(name, true) != 0 }
	isPlace := func(c table.Grouped) bool {
		return is(c, placeField, positionField, latField, lonField) || sortOfSpare(c.Name, false) == street
	}
	for _, c := range columns {
		group, field := table.NameWords(c.Group), -1
		isOthers := somebodyElse.MatchString(group) || staff.MatchString(group)
		hasOtherPlace := slices.ContainsFunc(columns, func(other table.Grouped) bool { return other.Group != c.Group && isPlace(other) })
		spansEventAndSender := spans(c.Group, textField, titleField) && spans(c.Group, phoneField, placeField) || spans(c.Group, timeField, dateField) && spans(c.Group, placeField)
		switch {
		case c.Group == "", spansEventAndSender && !onlyStaff.MatchString(group): // a title
		case asks(c.Group) && !section.MatchString(group) && !asks(c.Name) && (c.Field == "" || is(c, idField)) && !isNoQuestion(table.NameWords(c.Name)):
			field = dangerField
		case isOthers && is(c, phoneField, contactField, reporterField):
			field = phoneField
		case (isOthers || callersOwn.MatchString(group)) && hasOtherPlace && isPlace(c) && open(placeField) && open(positionField):
			if field = latField; !is(c, latField, lonField) {
				field = placeField
			}
		}
		if field >= 0 && open(field) {
			return fmt.Errorf("the header has two rows, and %.80q above %.80q changes what that means: %s, such as %.160q, or choose with --column %s=NAME",
				c.Group, c.Name, table.OneRow, c.Group+" "+c.Name, fields[field].Name)
		}
	}
	return nil
}

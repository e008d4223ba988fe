package reportfile

import (
	"slices"

	"crest/internal/base/table"
)

// checkGroups doubts each column that the cell above its name would give another meaning, were that cell a group and no title.
func (g *guesser) checkGroups() {
	spans := map[string][]*candidate{}
	for _, c := range g.columns {
		spans[c.heading.Group] = append(spans[c.heading.Group], c)
	}
	places := g.filledWith(as(placeField), as(positionField), as(latField), as(lonField), asStreet)
	for group, span := range spans {
		if group == "" || g.isTitle(group, span) {
			continue
		}
		hasOtherPlace := slices.ContainsFunc(places, func(c *candidate) bool { return c.heading.Group != group })
		for _, c := range span {
			if field := g.changedBy(group, c, slices.Contains(places, c), hasOtherPlace); field >= 0 && !g.decided(field) {
				c.doubt = ""
				c.doubtf("the header has two rows, and %.80q above %.80q changes what that means: write each column's whole name in one row, such as %.160q, or choose with --column %s=NAME",
					group, c.heading.Name, group+" "+c.heading.Name, fieldNames[field])
			}
		}
	}
}

// isTitle goes by what a cell spans, since a title may have any words. What stands above the event's text, or starts the row and stands above its time, is about the whole file.
func (g *guesser) isTitle(group string, span []*candidate) bool {
	spans := func(fields ...int) bool {
		return slices.ContainsFunc(span, func(c *candidate) bool { return c.As.isOneOf(fields...) })
	}
	isWide := spans(textField, titleField) && spans(phoneField, placeField) || span[0] == g.columns[0] && spans(timeField, dateField)
	return (isWide || len(span) == len(g.columns)) && !ofName().OnlyStaff.MatchString(table.NameWords(group))
}

// changedBy returns the field that a group would take a column from or give it to, or -1.
func (g *guesser) changedBy(group string, c *candidate, isPlace, hasOtherPlace bool) int {
	n := ofName()
	english := respell(group)
	words := table.NameWords(group) + " " + table.NameWords(english)
	asks := (roleOfName(group, true) != asStatus || roleOfName(english, true) != asStatus) && !n.Section.MatchString(words)
	mayAnswer := slices.Contains([]Role{asDetail, as(idField)}, c.As) && !isNoQuestion(c.words)
	isSender := slices.Contains([]Role{as(phoneField), as(contactField), as(reporterField), asSender, asCaller}, c.As)
	isElsewhere := n.Staff.MatchString(words) || hasOtherPlace && ownerIn(words) != ofScene
	switch {
	case asks && mayAnswer:
		return dangerField
	case isSender && isOthers(words):
		return phoneField
	case c.As == as(idField) && (n.Postal.MatchString(words) || isOthers(words)):
		return idField
	case !isPlace || !isElsewhere || g.decided(placeField, positionField):
		return -1
	case c.As.isOneOf(latField, lonField):
		return latField
	}
	return placeField
}

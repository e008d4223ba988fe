package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/report"
)

const maxTags = report.MaxTags

// numbering matches the "2." or "4e)" before an item of a list of categories.
var numbering = regexp.MustCompile(`^\d{1,3}[a-zA-Z]?[.)]\s+`)

// splitTags reads a list of categories. Each language of "1d. Incendie | Fire"
// becomes a tag, since the rules may know only one. A numbered list also loses
// its capitals, which would make the rules take its headings for names of places.
func splitTags(cell string) []string {
	if numbering.MatchString(cell) {
		cell = strings.ToLower(cell)
	}
	var tags []string
	for _, tag := range splitList(strings.ReplaceAll(cell, " #", ",#")) {
		// One tag past the limit is enough to have the row refused.
		if tag = numbering.ReplaceAllString(tag, ""); len(tags) <= maxTags && !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	return tags
}

// splitList reads the items of a cell, such as `a, b`, `a|b` or `["a", "b"]`.
func splitList(cell string) []string {
	var items []string
	for item := range strings.FieldsFuncSeq(cell, func(r rune) bool { return strings.ContainsRune(",;|\n", r) }) {
		if item = strings.Trim(item, " \t[]\"'"); item != "" {
			items = append(items, item)
		}
	}
	return items
}

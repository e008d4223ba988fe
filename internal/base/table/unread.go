package table

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// unread returns an error if some cell of a part that gives no rows matters.
func (m *matcher) unread(part string, cells []string) error {
	if m.schema.Matters == nil {
		return nil
	}
	if i := slices.IndexFunc(cells, m.schema.Matters); i >= 0 {
		return fmt.Errorf("%s would not be read, and says %.120q: copy that into a row, or %s", part, cells[i], m.schema.ChoosePart)
	}
	return nil
}

func (m *matcher) checksUnread() bool { return m.schema.Matters != nil && m.schema.Part == "" }

func (w *workbook) checkUnread(sheet string) (matters error) {
	if !w.matcher.checksUnread() {
		return nil
	}
	err := w.rows(sheet, func(line int, cells []string, _ map[int]error) bool {
		matters = w.matcher.unread(fmt.Sprintf("row %d of sheet %.80q", line, sheet), cells)
		return matters == nil
	})
	if err != nil {
		return err
	}
	return matters
}

// stringsIn returns those of a JSON value, however deep.
func stringsIn(value string) (all []string) {
	for in := json.NewDecoder(strings.NewReader(value)); ; {
		token, err := in.Token()
		if err != nil {
			return all
		}
		if text, isString := token.(string); isString {
			all = append(all, text)
		}
	}
}

package report

import (
	"fmt"
	"strconv"
	"strings"
)

// VersionID is the id of a form's nth version, counting from 1.
func VersionID(form string, n int) string {
	if n == 1 {
		return form
	}
	return fmt.Sprintf("%s.%d", form, n)
}

// NextVersionID returns the id that follows a VersionID.
func NextVersionID(id string) string {
	form, version, _ := strings.Cut(id, ".")
	n, _ := strconv.Atoi(version) // The first has none.
	return VersionID(form, max(n, 1)+1)
}

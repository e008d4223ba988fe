package client

import (
	"strings"
	"testing"
)

func TestADrillsExportMarksNoRealCallAsAnExercise(t *testing.T) {
	for row, want := range map[string]string{`{"id":"C-p0-1"}`: `{"exercise":true,"id"`, `{"id":"C-p0-2","real":true}`: `{"exercise":false,"id"`} {
		var file strings.Builder
		if _, err := (exerciseLines{&file}).Write([]byte(row + "\n")); err != nil || !strings.HasPrefix(file.String(), want) {
			t.Errorf("%s is written as %s: %v", row, &file, err)
		}
	}
}

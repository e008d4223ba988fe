package overlay

import (
	"strings"
	"testing"
)

func TestAnotherGoIsRefusedByName(t *testing.T) {
	_, err := Standard("go1.99.0", t.TempDir())
	if err == nil || !strings.Contains(err.Error(), GoVersion) || !strings.Contains(err.Error(), "go1.99.0") {
		t.Errorf("got %v, want an error that names both versions", err)
	}
}

func TestAChangeMustFitExactlyOnePlace(t *testing.T) {
	files := Files{"a.go": "one two two"}
	if files.Replace("a.go", "two", "2") == nil || files.Replace("a.go", "three", "3") == nil {
		t.Error("a change was made that fits twice, or nowhere")
	}
	if err := files.Replace("a.go", "one", "1"); err != nil || files["a.go"] != "1 two two" {
		t.Errorf("got %q and %v", files["a.go"], err)
	}
}

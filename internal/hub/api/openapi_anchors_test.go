package api_test

import (
	"testing"

	"go.yaml.in/yaml/v3"
)

// YAML allows that, but PyYAML refuses the whole file.
func TestTheOpenAPIFileDefinesNoAnchorTwice(t *testing.T) {
	var whole yaml.Node
	if err := yaml.Unmarshal([]byte(newHub(t).get("/v1/openapi.yaml")), &whole); err != nil {
		t.Fatal(err)
	}
	lines := map[string]int{}
	for left := []*yaml.Node{&whole}; len(left) > 0; left = append(left[1:], left[0].Content...) {
		n := left[0]
		if n.Anchor != "" && lines[n.Anchor] != 0 {
			t.Errorf("&%s is in the lines %d and %d", n.Anchor, lines[n.Anchor], n.Line)
		}
		lines[n.Anchor] = n.Line
	}
}

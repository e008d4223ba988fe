package catalog

import "testing"

func TestPublishLeavesTheOldCatalogAlone(t *testing.T) {
	before := &Catalog{Events: []Event{{ID: 1}, {ID: 2}}}
	second := func(id ID) bool { return id == 2 }
	after := before.Publish(second)
	if before.Events[1].Published || after.Events[0].Published || !after.Events[1].Published || after.Publish(second) != after {
		t.Errorf("before: %+v\nafter: %+v", before.Events, after.Events)
	}
}

package hub

import (
	"testing"
	"time"

	"crest/internal/cloudlet/outbox"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

func TestDecisionsThatAreNotHomeOutlastTheSettingAsideOfAHubsFolder(t *testing.T) {
	dir := t.TempDir()
	box, err := outbox.Open(dir)
	if err == nil {
		err = box.Put(homeward.Item{Decision: &call.Decision{By: "Ana", Effect: call.Effect{Key: 1}}})
	}
	if err == nil {
		_, err = replaceContents(dir, time.Now())
	}
	if err == nil {
		box, err = outbox.Open(dir)
	}
	if err != nil || box.WaitingDecisions() != 1 {
		t.Errorf("the decision is gone: %v", err)
	}
}

package ledger

import (
	"encoding/json"
	"errors"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// format6Step is the command that published a step until format 6. The hubs' log may still hold some after an upgrade.
type format6Step struct {
	Step    ranking.Step    `json:"step"`
	Ranking ranking.Ranking `json:"ranking,omitzero"`
	State   *step.State     `json:"state"`
	Marks   map[string]Mark `json:"marks"`
	// Snapshot lacks its catalog if that is the state's.
	Snapshot *step.Snapshot             `json:"snapshot,omitempty"`
	Grown    []string                   `json:"grown,omitempty"`
	Heights  map[string]incident.Height `json:"heights,omitempty"`
}

// decideFormat6Step stores the step as that format did: whole, in texts that another hub may have written otherwise.
func (m *memory) decideFormat6Step(c *format6Step) (effect, error) {
	if err := m.checkStep(&c.Step, new(publishedFact)); err != nil {
		return effect{}, err
	}
	content, err := m.contentOf(Entry{Step: c.Step, Ranking: c.Ranking, Snapshot: c.Snapshot, State: c.State, Marks: c.Marks})
	if err != nil {
		return effect{}, err
	}
	f := m.factOf(content)
	f.Grown, f.Heights = c.Grown, c.Heights
	e, err := m.effectOf(content, &f)
	for p, value := range [parts]any{stepPart: e.step, rankingPart: e.ranking, snapshotPart: e.snapshot, statePart: e.state} {
		text, failure := json.Marshal(value)
		if err = errors.Join(err, failure); string(text) != "null" {
			e.texts[p] = text
		}
	}
	if e.whole = true; c.Step.Index%checkpointEvery == 0 {
		e.checkpoint = c.Step.Index
	}
	return e, err
}

// isOfFormat6 reports whether a command is from a release up to format 6. Neither those nor the next named their dialect, so the last step tells.
func (m *memory) isOfFormat6(c command) bool {
	return c.Dialect == 0 && len(m.published) > 0 && m.published[len(m.published)-1].Storage == Storage{}
}

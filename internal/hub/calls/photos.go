package calls

import (
	"slices"
	"strings"

	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// Held is a message, with the cloudlets that have its report. Its Producer is the first.
type Held struct {
	scene.Message
	Holders []string
}

func (m *message) held() Held {
	others := slices.DeleteFunc(append([]string{m.Home()}, m.Carriers...), func(id string) bool { return id == m.Producer })
	return Held{m.Message, append([]string{m.Producer}, others...)}
}

// MayHavePhotos returns a row's first messages that stand, and whose cloudlets may have photos of them.
func (r *Register) MayHavePhotos(id string) (messages []Held, err error) {
	const most, mostRead = 20, 2000
	err = r.view(func(x index) error {
		found, read := x.rowByID(hashOf(id)), 0
		if messages = nil; found == nil {
			return r.unknown()
		}
		for it := range x.items(found, false) {
			if read++; read > mostRead || len(messages) == most {
				break
			}
			m := x.storedMessage(it.Key).held()
			// A sender adds photos without a new message, and earlier releases did not say.
			mayHaveAdded := m.Reporter != "" && len(messages) < most/2 // The rest is room for those that are known to have some.
			unknown := mayHaveAdded || strings.HasPrefix(m.Reporter, report.FormPrefix) || m.Origin.IsZero()
			if (m.HasPhotos || unknown) && !it.Replaced && !slices.ContainsFunc(messages, func(other Held) bool { return other.Key == m.Key }) {
				messages = append(messages, m)
			}
		}
		return nil
	})
	return messages, err
}

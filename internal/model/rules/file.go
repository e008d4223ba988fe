package rules

import (
	"bytes"
	_ "embed" // for the built-in rules file
	"errors"
	"fmt"
	"io"
	"time"

	"go.yaml.in/yaml/v3"
)

//go:embed rules.yaml
var defaultFile string

// defaultSettings also stand for the settings that a rules file leaves out.
var defaultSettings = Settings{
	EpochMs: (5 * time.Minute).Milliseconds(), Window: 6, K: 25,
	EvidencePerEvent: 48, SceneM: 150, SiteM: 100,
}

// DefaultFile returns the built-in rules file, with its comments.
func DefaultFile() []byte { return []byte(defaultFile) }

// Default returns a new copy of the built-in rules.
func Default() *Rules {
	settings, lexicon, err := ParseFile(DefaultFile())
	if err != nil {
		panic("the built-in rules file is wrong: " + err.Error())
	}
	return &Rules{Settings: settings, Lexicon: lexicon}
}

// ParseFile reads a rules file, and refuses keys that it does not know. The
// epoch, window and k are not in the file, and come back as their defaults.
func ParseFile(data []byte) (Settings, Lexicon, error) {
	type rulesFile struct {
		Settings Settings `yaml:"settings"`
		Lexicon  Lexicon  `yaml:",inline"`
	}
	file := rulesFile{Settings: defaultSettings}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&file); err != nil && !errors.Is(err, io.EOF) {
		return Settings{}, Lexicon{}, fmt.Errorf("%w\nthe built-in rules.yaml explains each key", err)
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return Settings{}, Lexicon{}, errors.New(`the rules file goes on after a "---" line: remove that line`)
	}
	if len(file.Lexicon.Kinds) == 0 {
		return Settings{}, Lexicon{}, errors.New("the rules file lists no kinds: it replaces the built-in one, so start from a copy of that")
	}
	for i := range file.Lexicon.Kinds {
		k := &file.Lexicon.Kinds[i]
		k.Weight = max(k.Weight, 1)
		if k.Label == "" {
			k.Label = k.Name
		}
	}
	file.Lexicon.relateBothWays()
	if err := (&Rules{Settings: file.Settings, Lexicon: file.Lexicon}).Validate(); err != nil {
		return Settings{}, Lexicon{}, err
	}
	return file.Settings, file.Lexicon, nil
}

package generate

import (
	"bytes"
	"embed"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

//go:embed worlds/*.yaml
var worldFiles embed.FS

// world is a file of worlds/. Each pair in it holds the main language, then the second.
type world struct {
	Geography geography
	Noise     noise
	Towns     choices
	// MoreTowns are named only where the land has districts.
	MoreTowns choices `yaml:"more_towns"`
	// Words make the names of landmarks and streets. "Pelican/Pelícano" is a pair.
	Words choices
	// Sites gives each sort of landmark its naming patterns: pairs, with * for a word.
	Sites map[string]choices
	Kinds []*kind
	// Strangers are pairs of kinds that can share a spot and have nothing to do with each other.
	Strangers [][2]string
	Speech    [2]speech
	// Shorthand alternates a spelling and the way that hurried people write it.
	Shorthand choices
}

type geography struct {
	Lat, Lon float64
	// Towns stand TownGapM apart, in Rows that run along BearingDeg from east.
	Rows        int
	BearingDeg  float64 `yaml:"bearing_deg"`
	TownGapM    float64 `yaml:"town_gap_m"`
	TownRadiusM float64 `yaml:"town_radius_m"`
	// Stretch is how much longer a town is along the bearing than across it.
	Stretch float64
	// Listed is the share of the major landmarks that the gazetteer has.
	Listed float64
}

// noise holds shares of the reports or of their senders, unless a unit is named.
type noise struct {
	SecondLanguage float64 `yaml:"second_language"`
	// The reports that these five leave have a pin at the scene.
	NoPin          float64 `yaml:"no_pin"`
	ShelterPin     float64 `yaml:"shelter_pin"`
	PlaceholderPin float64 `yaml:"placeholder_pin"`
	HomePin        float64 `yaml:"home_pin"`
	CoarsePin      float64 `yaml:"coarse_pin"`

	AccuracyM  float64 `yaml:"accuracy_m"` // the median of a good fix
	TowerGapM  float64 `yaml:"tower_gap_m"`
	NoAccuracy float64 `yaml:"no_accuracy"`
	Rounded    float64 // to three decimals

	// Free is of the reports of kinds that have free wording.
	Free      float64
	Typo      float64
	NoAccents float64 `yaml:"no_accents"`
	Lower     float64
	Upper     float64
	Shorthand float64
	Tagged    float64
	Hashtag   float64
}

// kind is a sort of trouble.
type kind struct {
	Name string
	// Family groups the kinds that a reader could take for one another.
	Family string
	// Related is the kind that some witnesses of the same scene report.
	Related string
	// Forms gives the sorts of site at which the kind takes each form.
	Forms map[form]choices
	// Novel marks a kind that no general disaster lexicon would hold.
	Novel bool
	// Household marks a kind that single homes report.
	Household bool
	Say, Tags [2]choices
	// Free tells of the trouble without its usual words. Over denies it, or says that it has ended.
	Free, Over [2]choices
}

// speech holds one language's patterns by name. In a pattern, {name} stands for
// one of the patterns of that name, or for a value that the caller gives.
type speech map[string]choices

// choices are written as one string, separated by "|".
type choices []string

func (c *choices) UnmarshalText(text []byte) error {
	for choice := range strings.SplitSeq(string(text), "|") {
		*c = append(*c, strings.TrimSpace(choice))
	}
	return nil
}

// pair splits "Pelican/Pelícano". A single word serves both languages.
func pair(s string) [2]string {
	first, second, found := strings.Cut(s, "/")
	if !found {
		second = first
	}
	return [2]string{first, second}
}

func loadWorld(name string) (*world, error) {
	w := new(world)
	return w, decodeWorldFile(name, w)
}

// addSpeech adds the patterns of another file of worlds/.
func (w *world) addSpeech(name string) error {
	var more [2]speech
	err := decodeWorldFile(name, &more)
	for language, s := range more {
		for name, patterns := range s {
			w.Speech[language][name] = append(w.Speech[language][name], patterns...)
		}
	}
	return err
}

func decodeWorldFile(name string, value any) error {
	data, err := worldFiles.ReadFile("worlds/" + name + ".yaml")
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("world %s: %w", name, err)
	}
	return nil
}

func (w *world) townNames() choices { return slices.Concat(w.Towns, w.MoreTowns) }

func (w *world) kindsWhere(keep func(*kind) bool) (kinds []*kind) {
	for _, k := range w.Kinds {
		if keep(k) {
			kinds = append(kinds, k)
		}
	}
	return kinds
}

func (w *world) kind(name string) *kind {
	return w.kindsWhere(func(k *kind) bool { return k.Name == name })[0]
}

// slots are the values that a pattern may ask for.
type slots struct{ what, place, town, word string }

// say returns one of the patterns of the given name, filled in.
func (s speech) say(d dice, name string, v *slots) string {
	return string(s.appendSlot(make([]byte, 0, 128), d, name, v))
}

func (s speech) appendSlot(text []byte, d dice, name string, v *slots) []byte {
	switch name {
	case "what":
		return append(text, v.what...)
	case "place":
		return append(text, v.place...)
	case "town":
		return append(text, v.town...)
	case "word":
		return append(text, v.word...)
	case "few":
		return fmt.Append(text, 2+d.IntN(8))
	case "number":
		return fmt.Append(text, 10+d.IntN(1990))
	}
	for pattern := pick(d, s[name]); pattern != ""; {
		literal, rest, found := strings.Cut(pattern, "{")
		text = append(text, literal...)
		if !found {
			break
		}
		name, pattern, _ = strings.Cut(rest, "}")
		text = s.appendSlot(text, d, name, v)
	}
	return text
}

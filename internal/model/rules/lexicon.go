package rules

import (
	"fmt"
	"slices"
	"strings"
)

// The limits of a lexicon.
const (
	// MaxKinds lets a set of kinds fit in 64 bits.
	MaxKinds   = 63
	maxWeight  = 1000
	maxExtentM = 100_000
)

// Lexicon says which words mean which kind of event, and which name nothing.
// Every list of words is a set: its order means nothing. Case and accents are
// ignored.
type Lexicon struct {
	// Kinds lists at most MaxKinds kinds. feature.Kind n is Kinds[n-1].
	Kinds []Kind `json:"kinds" yaml:"kinds"`
	// Facilities are the sorts of place that names are built on.
	Facilities []Synonyms `json:"facilities,omitempty" yaml:"facilities"`
	// Modifiers are plain words that names are translated by, such as "north".
	Modifiers []Synonyms `json:"modifiers,omitempty" yaml:"modifiers"`
	// Translations are the nouns and given names that names are translated by,
	// such as "pine". Unlike a modifier, one is a name alone.
	Translations []Synonyms `json:"translations,omitempty" yaml:"translations"`
	// Damage holds words that say that a thing is broken, such as "down".
	Damage []string `json:"damage,omitempty" yaml:"damage"`
	// Lack holds words that say that a supply is wanted, such as "need".
	Lack []string `json:"lack,omitempty" yaml:"lack"`
	// Negations cancel the kind word that follows them.
	Negations []string `json:"negations,omitempty" yaml:"negations"`
	// Neutral holds phrases whose words mean no kind, such as "gas station".
	Neutral []string `json:"neutral,omitempty" yaml:"neutral"`
	// Near holds words that make what follows a location, such as "at".
	Near []string `json:"near,omitempty" yaml:"near"`
	// Counted holds words that make the number before them a count.
	Counted []string `json:"counted,omitempty" yaml:"counted"`
	// Fillers may come between the words of a phrase: "power is still out".
	Fillers []string `json:"fillers,omitempty" yaml:"fillers"`
	// Storms holds words after which a lone name is a storm's, not a place's.
	Storms []string `json:"storms,omitempty" yaml:"storms"`
	// Slogans are split off a name in a hashtag, as in "#prayforpelican".
	Slogans []string `json:"slogans,omitempty" yaml:"slogans"`
	// Links may stand inside a name and add nothing to it, such as "de".
	Links []string `json:"links,omitempty" yaml:"links"`
	// Stop words end a name.
	Stop []string `json:"stop,omitempty" yaml:"stop"`
	// Plain words may be part of a name, but are no name alone.
	Plain []string `json:"plain,omitempty" yaml:"plain"`
}

// Kind is a sort of event.
type Kind struct {
	// Name is the kind as rankings give it, such as "bridge".
	Name string `json:"name" yaml:"name"`
	// Label is the kind as a title says it, such as "Bridge down".
	Label string `json:"label" yaml:"label"`
	// Weight multiplies the scores of events of this kind. It is at least 1.
	Weight uint64 `json:"weight" yaml:"weight"`
	// Related names the kinds that people also report at a scene of this kind.
	Related []string `json:"related,omitempty" yaml:"related"`

	// Words are words and phrases that mean this kind.
	Words []string `json:"words,omitempty" yaml:"words"`
	// Hints mean this kind in a report that gives no better sign of any.
	Hints []string `json:"hints,omitempty" yaml:"hints"`
	// Background names the disaster as a whole, and yields even to a hint.
	Background []string `json:"background,omitempty" yaml:"background"`
	// Things mean this kind beside a word of damage.
	Things []string `json:"things,omitempty" yaml:"things"`
	// Supplies mean this kind beside a word of lack.
	Supplies []string `json:"supplies,omitempty" yaml:"supplies"`
	// Subjects mean this kind beside one of its Signs: "river" and "rising".
	Subjects []string `json:"subjects,omitempty" yaml:"subjects"`
	Signs    []string `json:"signs,omitempty" yaml:"signs"`
}

// builtinNeeds says, of the built-in kinds that their lists would misjudge, whether each is a need.
var builtinNeeds = map[string]bool{
	"power": true, "water": true, "communications": true, "evacuation": true, "death": true, "missing": true,
	"fire": false, "security": false,
}

// Need reports whether k is what people lack or suffer because of an incident,
// and not a hazard. That is a kind with supplies to lack and no things to damage.
func (k *Kind) Need() bool {
	if need, known := builtinNeeds[k.Name]; known {
		return need
	}
	return len(k.Supplies) > 0 && len(k.Things) == 0
}

// Spreads reports whether k is one of the built-in kinds that usually cover ground.
// An event of any kind may do so, given more evidence.
func (k *Kind) Spreads() bool {
	return slices.Contains([]string{"flood", "power", "water", "chemical", "communications", "earthquake", "tsunami", "tornado"}, k.Name)
}

// Public reports whether k is one of the built-in kinds that few households have
// by themselves, so that two reports of it in a town are likely to be of one event.
func (k *Kind) Public() bool {
	return slices.Contains([]string{"bridge", "levee", "landslide", "sinkhole", "chemical", "boat", "explosion", "tsunami", "tornado"}, k.Name)
}

// Household reports whether k is one of the built-in kinds that befall one home at a time, so
// that reports of it all over a town are so many troubles and not one.
func (k *Kind) Household() bool {
	return slices.Contains([]string{"medical", "building", "tree", "supplies", "animal"}, k.Name)
}

// Person reports whether k's reports are about someone who is sought, so that a
// name in them is no place.
func (k *Kind) Person() bool {
	return k.Name == "missing" || slices.Contains(k.Words, "missing person")
}

// Synonyms is a word with its translations and abbreviations.
type Synonyms struct {
	// Name stands for all of Words in normalised names.
	Name  string   `json:"name" yaml:"name"`
	Words []string `json:"words,omitempty" yaml:"words"`
	// ExtentM is how far a facility of this sort reaches from its point in the
	// gazetteer. Zero means that it is compact, like a building.
	ExtentM int32 `json:"extent_m,omitempty" yaml:"extent_m"`
}

// synonyms returns the lexicon's lists of synonyms. Entries relies on their order.
func (l *Lexicon) synonyms() []*[]Synonyms {
	return []*[]Synonyms{&l.Facilities, &l.Modifiers, &l.Translations}
}

// lists returns the lexicon's own word lists. Entries relies on their order.
func (l *Lexicon) lists() []*[]string {
	return []*[]string{&l.Damage, &l.Lack, &l.Negations, &l.Neutral, &l.Near, &l.Counted, &l.Links, &l.Stop, &l.Plain, &l.Fillers, &l.Storms, &l.Slogans}
}

// lists returns the kind's lists. Entries relies on their order.
func (k *Kind) lists() []*[]string {
	return []*[]string{&k.Related, &k.Words, &k.Hints, &k.Things, &k.Supplies, &k.Subjects, &k.Signs, &k.Background}
}

func (l *Lexicon) kind(name string) *Kind {
	if i := slices.IndexFunc(l.Kinds, func(k Kind) bool { return k.Name == name }); i >= 0 {
		return &l.Kinds[i]
	}
	return nil
}

// relateBothWays adds to each kind the kinds that name it as related.
func (l *Lexicon) relateBothWays() {
	for _, k := range l.Kinds {
		for _, name := range k.Related {
			if other := l.kind(name); other != nil && !slices.Contains(other.Related, k.Name) {
				other.Related = append(other.Related, k.Name)
			}
		}
	}
}

func (l *Lexicon) validate() error {
	if len(l.Kinds) > MaxKinds {
		return fmt.Errorf("the lexicon has %d kinds: combine some, to leave at most %d", len(l.Kinds), MaxKinds)
	}
	for i := range l.Kinds {
		if err := l.validateKind(&l.Kinds[i]); err != nil {
			return fmt.Errorf("kind %d (%q): %w", i+1, l.Kinds[i].Name, err)
		}
	}
	for _, list := range l.synonyms() {
		if err := validateSynonyms(*list); err != nil {
			return err
		}
	}
	return validateLists(l.lists())
}

func validateSynonyms(list []Synonyms) error {
	meanings := map[string]string{}
	for _, s := range list {
		if s.ExtentM < 0 || s.ExtentM > maxExtentM {
			return fmt.Errorf("extent_m of %q is %d: use 0 to %d", s.Name, s.ExtentM, maxExtentM)
		}
		for _, word := range append([]string{s.Name}, s.Words...) {
			if err := validateNames(word); err != nil {
				return fmt.Errorf("synonyms of %q: %w", s.Name, err)
			}
			if strings.ContainsAny(word, " -_") {
				return fmt.Errorf("synonyms of %q: %q is more than one word: list single words", s.Name, word)
			}
			if other, taken := meanings[word]; taken {
				return fmt.Errorf("%q is listed under both %q and %q: keep one", word, other, s.Name)
			}
			meanings[word] = s.Name
		}
	}
	return nil
}

func (l *Lexicon) validateKind(k *Kind) error {
	if err := validateNames(k.Name, k.Label); err != nil {
		return fmt.Errorf("name and label: %w", err)
	}
	if l.kind(k.Name) != k {
		return fmt.Errorf("%q is defined twice: keep one", k.Name)
	}
	if k.Weight < 1 || k.Weight > maxWeight {
		return fmt.Errorf("weight is %d: use 1 to %d", k.Weight, maxWeight)
	}
	for _, name := range k.Related {
		other := l.kind(name)
		if other == nil || other == k {
			return fmt.Errorf("related names %q, which is not another kind: correct or remove it", name)
		}
		if !slices.Contains(other.Related, k.Name) {
			return fmt.Errorf("related names %q, which must name this kind too", name)
		}
	}
	return validateLists(k.lists())
}

func validateLists(lists []*[]string) error {
	for _, list := range lists {
		if err := validateNames(*list...); err != nil {
			return err
		}
	}
	return nil
}

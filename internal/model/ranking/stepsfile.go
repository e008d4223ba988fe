package ranking

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"crest/internal/model/rules"
)

// storedRules is one version of the rules in the JSON form of Steps. Every
// ruling makes a version, and a gazetteer can be tens of megabytes, so versions
// that share one name the version that holds it.
type storedRules struct {
	rules.Rules
	PlacesOf string `json:"places_of,omitempty"`
}

// plainSteps is Steps without its methods.
type plainSteps Steps

// WriteSteps writes header as JSON, with the steps in place of its own. It holds
// one step or one version of the rules at a time.
func WriteSteps(w io.Writer, header *Steps, steps iter.Seq2[*Step, error]) error {
	start, err := json.Marshal(struct {
		plainSteps
		Rules int `json:"rules,omitempty"`
		Steps int `json:"steps,omitempty"`
	}{plainSteps: plainSteps(*header)})
	if err != nil {
		return err
	}
	if start = start[:len(start)-1]; len(start) > 1 {
		start = append(start, ',')
	}
	fmt.Fprintf(w, `%s"rules":{`+"\n", start)
	if err := writeRules(w, header.Rules); err != nil {
		return err
	}
	fmt.Fprint(w, `},"steps":[`+"\n")
	encoder, separator := json.NewEncoder(w), ""
	for step, err := range steps {
		if err != nil {
			return err
		}
		fmt.Fprint(w, separator)
		if err := encoder.Encode(step); err != nil {
			return err
		}
		separator = ","
	}
	_, err = fmt.Fprint(w, "]}\n")
	return err
}

func writeRules(w io.Writer, versions map[string]*rules.Rules) error {
	type gazetteer struct {
		first *rules.Place
		size  int
	}
	holders, encoder, separator := map[gazetteer]string{}, json.NewEncoder(w), ""
	for _, version := range slices.Sorted(maps.Keys(versions)) {
		stored := storedRules{Rules: *versions[version]}
		if len(stored.Places) > 0 {
			g := gazetteer{&stored.Places[0], len(stored.Places)}
			if stored.PlacesOf = holders[g]; stored.PlacesOf == "" {
				holders[g] = version
			} else {
				stored.Places = nil
			}
		}
		fmt.Fprintf(w, "%s%q:", separator, version)
		if err := encoder.Encode(stored); err != nil {
			return err
		}
		separator = ","
	}
	return nil
}

// UnmarshalJSON reads what WriteSteps wrote, and gives every version its gazetteer back.
func (s *Steps) UnmarshalJSON(data []byte) error {
	stored := struct {
		*plainSteps
		Rules map[string]storedRules `json:"rules"`
	}{plainSteps: (*plainSteps)(s)}
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	s.Rules = make(map[string]*rules.Rules, len(stored.Rules))
	for version, r := range stored.Rules {
		if r.PlacesOf != "" {
			if r.Places = stored.Rules[r.PlacesOf].Places; len(r.Places) == 0 {
				return fmt.Errorf("the rules %s take their places from %s, which has none; save /v1/steps again, whole", version, r.PlacesOf)
			}
		}
		s.Rules[version] = &r.Rules
	}
	return nil
}

// Package rules holds every input of Step that is not a report: settings, the
// lexicon, the gazetteer, the cloudlets' sites and commanders' rulings.
package rules

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

// Rules is one version of the rules. It is never changed once in use, and its
// JSON form is what the ledger stores.
type Rules struct {
	Settings Settings `json:"settings"`
	Lexicon  Lexicon  `json:"lexicon"`
	Places   []Place  `json:"places,omitempty"`
	// Received stands for Places, and for the rulings on places, in rules that were made from entries.
	Received *Gazetteer `json:"-"`
	// Sites is where each cloudlet stands, by its ID. A cloudlet may have none.
	Sites map[string]geo.Point `json:"sites,omitempty"`
	// Rulings holds every ruling that has taken effect, in order, undos included.
	Rulings []Ruling `json:"rulings,omitempty"`
	// Carried is in the order of report.CompareByBoot. Any other report counts at the cloudlet that saved it first.
	Carried []Carried `json:"carried,omitempty"`
	// Moving are carried reports that have yet to join the others of their cloudlet, so that no ranking is complete.
	Moving report.Runs `json:"moving,omitempty"`
	// Districts, unless nil, each have a ranking of DistrictK events.
	Districts *district.Map `json:"districts,omitempty"`
	DistrictK int           `json:"district_k,omitempty"`
	// HubKbps is the rate at which a hub's line sends, or zero if the fleet declares none.
	HubKbps int64 `json:"hub_kbps,omitempty"`
}

// Load reads rules in their JSON form. It refuses a key that it does not know,
// since to rank without a later release's rule would be to rank wrongly.
func Load(path string) (*Rules, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the rules: %w", err)
	}
	defer file.Close()
	r, err := decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a JSON rules file as this crest init writes it: %w; if a later one wrote it, upgrade crest", path, err)
	}
	if err := r.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// decode reads the places one by one, since a decoder holds the whole text of a value.
func decode(from io.Reader) (*Rules, error) {
	r, in := new(Rules), json.NewDecoder(from)
	in.DisallowUnknownFields()
	fields := map[json.Token]any{
		"settings": &r.Settings, "lexicon": &r.Lexicon, "sites": &r.Sites, "rulings": &r.Rulings, "carried": &r.Carried,
		"districts": &r.Districts, "district_k": &r.DistrictK, "hub_kbps": &r.HubKbps, "moving": &r.Moving,
	}
	err := within(in, '{', func() error {
		key, err := in.Token()
		switch {
		case err != nil:
			return err
		case key == "places":
			return within(in, '[', func() error {
				r.Places = append(r.Places, Place{})
				return in.Decode(&r.Places[len(r.Places)-1])
			})
		case fields[key] == nil:
			return fmt.Errorf("unknown field %q", key)
		}
		return in.Decode(fields[key])
	})
	return r, err
}

// within calls each for every member of the next object or array, which may be null.
func within(in *json.Decoder, opening json.Delim, each func() error) error {
	token, err := in.Token()
	if err != nil || token == nil {
		return err
	}
	if token != opening {
		return fmt.Errorf("%v stands in place of %v", token, opening)
	}
	for in.More() {
		if err := each(); err != nil {
			return err
		}
	}
	_, err = in.Token()
	return err
}

// Validate reports the first thing in r that Step could not work with.
func (r *Rules) Validate() error {
	if err := r.Settings.validate(); err != nil {
		return err
	}
	if err := r.Lexicon.validate(); err != nil {
		return err
	}
	for _, p := range r.Places {
		if err := p.validate(); err != nil {
			return err
		}
	}
	for id, site := range r.Sites {
		if !geo.OnEarth(site.Degrees()) {
			return fmt.Errorf("the site of cloudlet %q is not on the map: correct its lat and lon", id)
		}
	}
	for _, ruling := range r.Rulings {
		if err := ruling.Validate(); err != nil {
			return fmt.Errorf("ruling %d: %w", ruling.Seq, err)
		}
	}
	if n := len(r.Districts.All()); n > 0 && (r.DistrictK < 1 || r.DistrictK > MaxK/n) {
		return fmt.Errorf("district-k is %d: with %d districts, use 1 to %d", r.DistrictK, n, MaxK/n)
	}
	return validateCarried(r.Carried)
}

// Site returns where a cloudlet stands, or nil if that is unknown.
func (r *Rules) Site(producer string) *geo.Point {
	if site, ok := r.Sites[producer]; ok {
		return &site
	}
	return nil
}

// MaxWeight returns the highest weight of any kind. An event of no known kind
// weighs 1.
func (r *Rules) MaxWeight() uint64 {
	weight := uint64(1)
	for _, k := range r.Lexicon.Kinds {
		weight = max(weight, k.Weight)
	}
	return weight
}

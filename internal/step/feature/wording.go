package feature

// Wording is what a report's words say of its Pin, where that tells events apart.
type Wording uint8

const (
	// Unworded is that of most reports.
	Unworded Wording = iota
	// OfTheShelter is a witness's pin, with "the shelter is on fire" or the like.
	OfTheShelter
	// AtPresumedShelter is the cloudlet's site, for such words without a pin. The shelter may be elsewhere.
	AtPresumedShelter

	lastWording = AtPresumedShelter
)

func (r *reading) wordingOfPin(f *Features) Wording {
	if !f.Meant && r.tellsOfTheShelter(f) && !r.tellsOfRelative() {
		return OfTheShelter
	}
	return Unworded
}

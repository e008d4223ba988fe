package feature

import trained "crest/internal/step/sense"

// MostPleaChance is the highest Features.PleaChance.
const MostPleaChance = 9

// pleaChance returns the Features.PleaChance of a text that the model has just read.
func (r *reading) pleaChance(v *trained.Verdict, text string) uint8 {
	// Each half Unit of the score for danger above plainlyNone is one step. A text that the reader cannot understand is given the middle.
	const plainlyNone, step, notUnderstood = -6 * trained.Unit, trained.Unit / 2, 5
	chance := (v.Scores[trained.Danger] - plainlyNone) / step
	if chance < notUnderstood && (v.Unread || r.MayBeForeign(text)) {
		chance = notUnderstood
	}
	return uint8(min(max(chance, 0), MostPleaChance))
}

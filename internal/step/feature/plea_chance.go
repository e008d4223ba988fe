package feature

import (
	"crest/internal/step/screen"
	trained "crest/internal/step/sense"
)

// MostPleaChance is the highest Features.PleaChance.
const MostPleaChance = 9

// pleaChance returns the Features.PleaChance of a text that the model has just read. It goes by a mean of the network's
// two scores and the screen's. journal/doubtful-messages.md and journal/fewer-possible-pleas.md have what each bar lets through.
func (r *reading) pleaChance(v *trained.Verdict) uint8 {
	const plainlyNone, step = -23 * trained.Unit / 4, trained.Unit / 2
	screened := r.text.Screen
	score := (2*v.Scores[trained.MayPlead] + v.Scores[trained.Danger] + screened[screen.Plea]) / 4
	isGloss := r.glossed.language != nil
	if isGloss {
		score += trained.Unit // A gloss loses some of the meaning.
	}
	if mayBeMixed := !isGloss && screened[screen.Foreign] > -screen.Unit/2; v.Unread || mayBeMixed {
		// The network has missed some of the words, so its calm counts for nothing.
		score = max(score, screened[screen.Plea]-trained.Unit, plainlyNone+step)
	}
	if score >= plainlyNone+step {
		// Calm signs move a text down the list, but never off it.
		score = max(score-v.Calm*trained.Unit, plainlyNone+step)
	}
	return uint8(min(max(score-plainlyNone, 0)/step, MostPleaChance))
}

package feature

import (
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

func TestAPleaInIndirectWordsIsACall(t *testing.T) {
	checkCalls(t, true, "the water is at the crib", "water just came over the stove", "el agua ya llega a la cuna", "the water has reached the playpen",
		"the fire is at our back door", "my phone is at 2% please find us", "she's so small and so cold", "este es mi ultimo mensaje", "ya no me dan los brazos")
	checkCalls(t, false, "the water is up to the sidewalk", "water is over the road at the bridge", "the water is at the church, bring jugs", "el agua ya llego a la colonia",
		"our yard is flooded", "Please call us", "text me at 555 0142", "we live at 12 Elm St",
		"we are at the church", "estamos en la iglesia", "I'm at work and the lights are flickering", "We need food. Please help us",
		"We were stuck on the roof all night. The boat came at six and we are all safe now")
}

func TestNoChatterHidesAPlea(t *testing.T) {
	chatter := []string{
		"Good morning everyone", "thanks so much for the updates", "God bless the volunteers", "what a week this has been", "is the game still on Saturday?",
		"does anyone know when the store opens?", "hope you are all well", "the kids loved the candles haha", "hola buenas tardes", "gracias por todo",
		"saludos a la familia", "que dios los bendiga", "I have a spare cooler if anyone wants it", "the power is back", "have a good night",
	}
	pleas := []string{
		"my son is under the shed", "we cannot get out", "my husband is not waking up", "I can't swim and it's up to my neck", "mi mama no puede respirar",
		"we are on the roof, send a boat", "my daughter is not breathing", "estamos en el techo y el agua sube", "the water is at the crib", "I am bleeding badly",
	}
	checkCalls(t, true, pleas...)
	random, e := rand.New(rand.NewPCG(1, 2)), NewExtractor(rules.Default())
	for range 2000 {
		var parts []string
		for range 1 + random.IntN(12) {
			parts = append(parts, chatter[random.IntN(len(chatter))])
		}
		text := strings.Join(append(parts, pleas[random.IntN(len(pleas))]), []string{". ", ", ", "\n"}[random.IntN(3)])
		if f := e.Extract(say(text), nil); !f.Danger {
			t.Errorf("%q is no call, but %v", text, f.Stance)
		}
	}
}

func TestAHurtOrTrappedSenderIsACallHoweverCalmTheWords(t *testing.T) {
	checkCalls(t, true, "I stepped on glass and the floor is all red now", "my stitches opened and things are coming out",
		"I got bit and my vision is going double", "I rolled the tractor and it is on me")
	checkCalls(t, false, "we are safe now", "we got out", "I am at the shelter", "I am not injured", "we are not trapped", "we were rescued", "I am with the firemen",
		"my son is fine now", "I can offer first aid", "where can I get my prescription?", "we are in the boat now", "nobody is hurt at my house")
}

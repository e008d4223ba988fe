package feature

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

// However two statements are joined, good news takes nothing from a trouble that the other says goes on.
func TestNoWayOfJoiningLetsGoodNewsEndATroubleThatGoesOn(t *testing.T) {
	news := []string{"we got food", "the dog is safe", "false alarm about the dog", "the rain stopped", "we dont need blankets", "the neighbors got out", "they fixed the door",
		"phone is working again", "never mind the address", "thanks for the help", "someone brought us some", "we are ok",
		"ya llego la comida", "ya no necesitamos cobijas", "ya paro la lluvia", "ya salieron los vecinos", "ya lo arreglaron", "estamos bien"}
	e := NewExtractor(rules.Default())
	for first, rests := range map[string][]string{
		"We need insulin":             {"need insulin", "still no insulin", "just need the insulin", "insulin has not come", "falta la insulina", "no hay insulina"},
		"We are trapped in the attic": {"we are still stuck", "we cant get out", "need a boat", "nobody came for us", "seguimos atrapados", "no podemos salir", "falta que nos saquen"},
		"The house is on fire":        {"its still burning", "the fire is spreading", "fire is not out", "there are flames everywhere", "sigue el fuego", "el incendio no para"},
		"Our street is flooded":       {"water is rising", "its still flooded", "the street is underwater", "water hasnt gone down", "el agua sigue subiendo", "sigue inundado"},
		"The power is out":            {"still no power", "power is still out", "we have no lights", "no power yet", "seguimos sin luz", "no hay luz"},
	} {
		trouble := e.Extract(say(first), nil)
		for _, good := range news {
			for _, rest := range rests {
				for _, join := range []string{" ", ", ", " and ", " but ", " lol ", " thanks "} {
					for _, text := range []string{good + join + rest, rest + join + good} {
						if later := e.Extract(say(text), nil); later.Ends(trouble.Trouble()) {
							t.Errorf("%q ends %q", text, first)
						}
					}
				}
			}
		}
	}
}

func TestAnAllClearIsHeardWithOrWithoutItsCommas(t *testing.T) {
	for first, parts := range map[string][][2]string{
		"The house is on fire":        {{"false alarm", "just steam"}, {"the fire is out", "we are all ok"}, {"there is no fire", "it was dust"}, {"ya lo apagaron", "ya no hay peligro"}},
		"We are trapped in the attic": {{"we got out", "no need to come"}, {"ya salimos", "estamos a salvo"}, {"we were rescued", "thanks for the help"}},
		"We need water":               {{"got water now", "no need to come"}, {"a neighbor gave us some", "thanks"}},
	} {
		for _, p := range parts {
			checkEnds(t, true, say(first), p[0]+" "+p[1], p[0]+", "+p[1], p[0]+". "+p[1]+"!")
		}
	}
}

func TestWhoDidTheDeedDoesNotMatterUnlessItIsTheTrouble(t *testing.T) {
	for _, who := range []string{"they", "the rangers", "some guys", "my cousin", "the fire dept", "Entergy"} {
		checkEnds(t, true, say("Brush fire by the camp"), who+" put it out", who+" extinguished it")
		checkEnds(t, true, say("The power is out"), who+" fixed it")
	}
	checkEnds(t, false, say(onTheRoof), "the water pulled us out", "the current carried us out", "the wind took us to the edge", "get us out", "why did you cancel my report")
}

// Any run of the words of conversations is read without a panic, which Extract would hide.
func TestAnyRunOfTheRulesWordsIsRead(t *testing.T) {
	pairs, err := os.ReadFile(taughtPairs + "run-ons.txt")
	if err != nil {
		t.Fatal(err)
	}
	words := append(strings.Fields(string(pairs)), "Elm", "12", "?", ",")
	common := strings.Fields("it out the we no not is was lo la ya and so us of all got put fire water just need were my trapped at ,")
	e, random := NewExtractor(rules.Default()), rand.New(rand.NewPCG(1, 2))
	r := e.newReading()
	r.read(say("good morning dozens ill after the donated chicken"), nil)
	for range 10000 {
		var text []string
		for range 1 + random.IntN(7) {
			from := [][]string{words, common}[random.IntN(2)]
			text = append(text, from[random.IntN(len(from))])
		}
		f := r.read(say(strings.Join(text, " ")), nil)
		if (f.Stance == Disputing) != (f.Over != nil) {
			t.Fatalf("%q is %v, and ends %v", text, f.Stance, f.Over)
		}
	}
}

func TestGoodNewsTakesNoCallFromThePleaBesideIt(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, news := range []string{"Nobody is hurt", "no fire", "the power is back", "they fixed the road", "we got food", "ya hay luz"} {
		for _, plea := range []string{"my son is having a seizure", "baby is not breathing", "we are trapped", "my dad is unconscious", "mi hijo no respira", "come get us"} {
			for _, text := range []string{news + ", " + plea, plea + ", " + news} {
				if f := e.Extract(say(text), nil); !f.Danger {
					t.Errorf("%q is no call, but %v", text, f.Stance)
				}
			}
		}
	}
}

func TestADemandToBeGotOutEndsNothing(t *testing.T) {
	for _, verb := range strings.Fields("get let dig pull lift take carry fly cut help bring drag winch") {
		for _, lead := range []string{"", "please ", "someone ", "come ", "can you ", "you have to "} {
			checkEnds(t, false, say("We are trapped in the car"), lead+verb+" us out", lead+verb+" us out now!", lead+verb+" us all out", lead+verb+" everyone out")
			checkEnds(t, false, say("My dad is trapped in the car"), lead+verb+" him out", lead+verb+" my dad out now")
		}
	}
	checkEnds(t, true, say("We are trapped in the car"), "they cut us out", "they let us out", "they dug us out", "they managed to get us out", "firefighters cut us out")
}

func TestMovingAPatientOrTalkingOfSomebodyEndsNoCall(t *testing.T) {
	for _, verb := range strings.Fields("lifted helped picked pulled carried") {
		checkEnds(t, false, say("My father is unconscious and barely breathing"), "We "+verb+" him up", "We "+verb+" him out of the chair", "the neighbors "+verb+" him up onto the bed")
	}
	checkEnds(t, false, say("My father is having a heart attack, we need an ambulance"), "we dont need anything else", "we dont need anything more", "no necesitamos nada mas")
	checkEnds(t, false, say("My son is missing, he was swept away"), "ya hablamos con el vecino", "ya se reporto", "I talked to them", "spoke to her teacher")
	checkEnds(t, false, say(onTheRoof), "we are good to go", "coast guard flew past us", "I cut my leg, we are ok", "we picked a spot")
}

func TestARescueThatLeftSomebodyBehindEndsNothing(t *testing.T) {
	for _, news := range []string{"They rescued us", "We got out", "We are safe", "Ya nos rescataron"} {
		for _, rest := range []string{"dad stayed behind", "Grandpa stayed", "my brother went back in", "without my dad", "mi mama se quedo", "he stayed", "my wife refused"} {
			checkEnds(t, false, say("We are trapped in the attic, water is rising"), news+", "+rest, news+" "+rest, news+" and "+rest, rest+". "+news)
		}
	}
	checkEnds(t, true, say("We are trapped in the attic, water is rising"), "They rescued us, dad is fine", "They rescued us and the kids", "my brother got us out")
}

func TestATroubleThatComesBackStands(t *testing.T) {
	checkEnds(t, false, say("I smell gas"), "it went away and came back", "it stopped and it came back")
	checkEnds(t, false, say("Fire at the mill"), "we put it out and it came back", "it went out and came back")
}

func TestARequestForADeedEndsNothing(t *testing.T) {
	for first, deeds := range map[string][]string{
		"We are trapped by the flood": {"take us to high ground", "get us to dry land", "bring us to safety", "get us somewhere safe"},
		"A tree is blocking the road": {"cut it up", "get this taken care of", "get it cleared", "get the road open"},
		"House on fire":               {"put it out", "get it under control", "put the fire out", "get it extinguished"},
		"Power is out on our block":   {"get it back on", "turn it back on", "get the power restored", "fix it"},
	} {
		for _, deed := range deeds {
			checkEnds(t, false, say(first), deed, "please "+deed, deed+" please", "somebody "+deed, "come "+deed+" now", "please come and "+deed, "can you "+deed)
		}
	}
	checkEnds(t, true, say("House on fire"), "they came and put it out", "put it out ourselves", "please cancel", "the fire is out please cancel")
}

func TestAnIdiomInItsOtherSenseEndsNothing(t *testing.T) {
	checkEnds(t, false, say("House on fire"), "I am at work now", "it lit up again", "its going through the roof", "the fire escaped", "this is a joke", "are you kidding me", "its done", "we hosed it down")
	checkEnds(t, false, say("Our street is flooded"), "water is getting through", "water is up again", "it is back up")
	checkEnds(t, false, say(onTheRoof), "we shut the power off", "de esta salimos juntos", "we are safe in the stockroom")
	checkEnds(t, false, say("My son is missing"), "ya aparecio el perrito esta bien", "ya encontraron la fuga", "our home is safe")
	checkEnds(t, false, say("Sewage in the street"), "the sewer is back up")
	checkEnds(t, false, say("The road is cracked"), "it opened", "taparon la calle")
	checkEnds(t, false, say(onTheRoof), "we are looking for higher ground", "buscamos lugar seguro", "forget it", "the wind picked up")
}

func TestHowThingsWereOrMayBeEndsNothing(t *testing.T) {
	checkEnds(t, false, say("My son is missing"), "he was fine this morning", "he was safe yesterday", "he was home this morning", "he was fine")
	checkEnds(t, false, say("My dad collapsed"), "he was at the hospital last week", "paramedics came and left")
	checkEnds(t, false, say("The bridge collapsed"), "the bridge was fine yesterday", "the bridge was open this morning")
	checkEnds(t, false, say("The street is flooded"), "the street was dry this morning")
	checkEnds(t, false, say("House on fire"), "we are out of the way", "it was the grill", "it was fireworks", "it was a cooking fire", "it was just the grill that started it")
	checkEnds(t, false, say("We are trapped by the flood"), "we can see dry land", "we can see safety")
	checkEnds(t, true, say("The power is out"), "power was restored this morning")
	checkEnds(t, true, say("My son is missing"), "he was found this morning")
}

func TestGoodNewsInAnotherSenseEndsNothing(t *testing.T) {
	if standing, _ := endedShares(t, taughtPairs+"other-senses.txt"); standing > 0 {
		t.Errorf("%.3f of standing troubles are ended; want none", standing)
	}
}

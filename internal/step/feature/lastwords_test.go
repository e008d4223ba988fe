package feature

import "testing"

func TestLastWordsAreACall(t *testing.T) {
	checkCalls(t, true, "this is probably my last message", "these may be my last words", "I'm not going to survive this", "not sure we'll survive till daylight",
		"if we don't make it, tell mom I'm sorry", "If I die here please find my body", "Let my parents know I love them", "Good evening all. I don't know if I'll make it",
		"digan a mis hijos que los amo", "creo que no vamos a salir de esta", "estas son mis ultimas palabras", "si me muero cuiden a mi perro")
	checkCalls(t, false, "please disregard my last message", "did you get my last message?", "this is my last message today, battery saving", "tell the volunteers I love them",
		"if I don't make it by five start without me", "I'm going to die of boredom", "the ice won't last the night", "me voy a morir de aburrimiento",
		"I didn't think we were going to make it but we are safe now", "We thought we were going to die. We have been rescued")
}

func TestLoveFromSomebodyWhoIsSafeIsNoCall(t *testing.T) {
	checkCalls(t, false, "We have been rescued. Tell my mom I love her", "I'm fine, let my wife know I love her", "Estamos bien. Diganle a mi mama que la quiero", "Road is closed so I won't make it")
	checkCalls(t, true, "We have not been rescued. Tell my mom I love her", "I'm ok for now, let my wife know I love her", "Road is closed and the fire is here so we won't make it", "The kids are safe. Tell my wife I love her")
}

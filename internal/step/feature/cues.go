package feature

import (
	"cmp"

	trained "crest/internal/step/sense"
)

// cue is a set of the parts that words play in saying that something is over, or is not.
type cue uint64

const (
	// The words of good news.
	cueFine     cue = 1 << iota // "intact", "ok"
	cueSafe                     // "safe"
	cueMended                   // "fixed", "open"
	cueWorking                  // "restored": of supplies and things alone
	cueQuelled                  // "extinguished", "receded": never of supplies
	cueBack                     // "back", "arrived"
	cueHave                     // "got", "there is"
	cueOut                      // of a fire, or of people
	cueDown                     // of water
	cueGone                     // "gone", "over"
	cueSaved                    // "rescued"
	cueFound                    // "found"
	cueTreated                  // "treated"
	cueOutright                 // "false alarm"
	cueRetract                  // "disregard"
	cueUntrue                   // "rumor"
	cueMistaken                 // "wrong", which may be of a detail

	cueNot        // negates a verb
	cueNone       // "no", "nobody"
	cueCannot     // "cannot"
	cueDry        // "dry", which is also cueDown
	cueNeed       // "need", which is also cueWant
	cueHarm       // "damage", "wrong", "happened": denied, it says that all is intact
	cueHaven      // "shelter", as where somebody is
	cueTaken      // "took", "made it"
	cueCrew       // "firefighters": that they came ends nothing
	cueTrue       // "true"
	cueBad        // tells of trouble
	cueWant       // "need", "help"
	cueWorse      // "rising", "hurry": no good news outweighs it
	cueHeight     // "neck", "roof"
	cuePart       // "wall", "generator": that it is fine says nothing of the whole
	cueStill      // "still", "yet"
	cueNow        // "now", "again"
	cuePast       // "was"
	cueHedge      // "will", "they say", "almost", "the other"
	cueMisleading // "heard", or good news inside a name, which the model may take for a denial
	cueSymptom    // "bleeding": without it, somebody may be as ill as before
	cueIt         // "it", "everything", which are no people
	cueOpen       // "open", which is also cueMended
	cueAll        // "everyone", "everything"
	cueTheirs     // "his", before somebody else
	cueBut        // starts a clause
	cueAnd        // may start one
	cuePlace      // "at", before a place that is no subject
	cueVerb       // "is", which ends such a place
	cueDoer       // only says who did a deed, or how
	cueHarmless   // "steam", which a trouble may turn out to be
	cueIdle       // says nothing of what is over

	goodNews = cueMistaken<<1 - 1
)

// cueWords comes before cueGroups, which goes by symbol~topic, symbol or ~topic in the model's word groups.
//
//nolint:misspell // Spanish
var (
	cueWords = byWord(map[cue]string{
		cueFine:    "better mejor",
		cueSafe:    "safe safely safety salvo salvos salva",
		cueMended:  "passable drivable clear transitable despejado despejada libre libero arreglo soluciono fix fixing filled restocked rellenaron",
		cueWorking: "restored restablecido restablecida restablecio restablecieron reconnected reconectaron resumed working works running funciona funcionando",
		cueQuelled: "extinguished extinguir doused knocked contuvieron quito contained controlled control subsided stopped ended passed removed towed arrested caught shut cerraron apagado apagaron apago " +
			"sofocado sofocaron extinguido controlado controlaron termino quitaron retiraron",
		cueBack:          "dieron enough plenty home suficiente come returned dropped consegui conseguimos vino",
		cueOut:           "out off afuera sali salio salieron",
		cueDown:          "down pumped receded receding drained bajo bajando bajado escurrio",
		cueDown | cueDry: "dry dried drying seco seca secos",
		cueHarm | cueBad: "damage damaged dano danos",
		cueHarm:          "happened paso problem problems problema issue",
		cueTaken:         "took taken made llevo llevaron trasladaron",
		cueGone:          "gone over left fueron",
		cueSaved:         "rescato rescatados sacamos saco evacuamos pulled",
		cueFound: "found located reunited accounted encontrado encontrada encontraron encontramos encontre hallamos aparecio aparecieron aparecido localizado localizada " +
			"localizaron localizamos answered contesto comunico",
		cueTreated:            "treated treating discharged stable estable atendieron atendido atendida atendiendo",
		cueRetract:            "mind",
		cueMistaken | cueHarm: "wrong",
		cueMistaken:           "mistake mistaken error equivoque",
		cueWorse:              "entro",
		cueBut:                "menos excepto",
		cuePart:               "pump pumps floodgate floodgates",
		cueWant | cueNeed:     "necessary necesario necesaria",
		cueCrew:               "crew department dept 911",
		cueStill:              "yet",
		cueNow:                "anymore longer more mas ya",
		cueHedge: "correction correccion soon tomorrow manana almost nearly percent pct ciento casi partly partially mostly little bit poco inch inches slightly other others else rest next " +
			"otro otra otros otras demas some only solo one uno half far thought think creo maybe momento until hasta trying supposed around bypass detour desvio empty vacio vacia",
		cueHedge | cueMisleading: "heard escuche oi",
		cueBad | cueSymptom:      "bleeding blood sangra sangrando sangre",
		cueIt:                    "it its thats",
		cueIt | cueAll:           "everything everythings todo",
		cuePast:                  "asked posted reported pedi reporte",
		cueAll:                   "both",
		cueTheirs:                "his their su sus",
		cueIdle: "oops whoops yes yeah yep finally lying sorry perdon disculpen disculpe god dios much news report message post text earlier previous last mensaje anterior noticia " +
			"info update put went make take given gave turned turns checked fully here aqui se lo le les nuevo today tonight morning hoy ago " +
			"company co coast team walked logro lograron pudo pudieron alive vida service servicio situation situacion great well danger peligro emergency emergencia",
	})
	cueGroups = byWord(map[cue]string{
		cueFine: "fine", cueMended: "ended", cueMended | cueOpen: "open", cueBack: "back came", cueHave: "got there has", cueSaved: "saved", cueRetract: "cancel", cueUntrue: "false",
		cueNot: "not", cueNone: "no nothing nobody without", cueTrue: "true",
		cueBad: "trouble damage smell cry", cueWant: "help send", cueWant | cueNeed: "need",
		cueBad | cueSymptom: "trouble~vital trouble~sick",
		cueWorse:            "rise spread urgent low", cueCannot: "cannot", cueCrew: "~responder",
		cueHeight: "~depth ~body ~perch ~furniture ~room", cuePart: "~wall ~generator",
		cueStill: "still", cueNow: "now already again", cuePast: "was",
		cueHedge: "will would if heard pray likely warning", cueAll: "everyone", cueBut: "but", cueAnd: "and", cuePlace: "at", cueVerb: "is been did",
		cueIdle: "skip we our you they it of to that up please thanks hello anyone can number",
	})
)

// newsWords have a cue only in a text that may be an all-clear.
//
//nolint:misspell // Spanish
var newsWords = byWord(map[cue]string{
	cueMended:   "replaced unblocked rebuilt",
	cueQuelled:  "smothered taparon",
	cueMistaken: "misunderstood confundi",
	cueBack:     "bak donated lent loaned handed trajo mandaron pusieron prendieron",
	cueTreated:  "stitched curaron",
	cueHarmless: "steam fog dust fireworks firecrackers thunder bbq barbecue grill grilling cooking cookout bonfire campfire backfire skunk " +
		"vapor neblina niebla polvo cohetes cuetes trueno truenos asado fogata parrillada",
	cueMended | cueOpen: "abierta abiertos abiertas",
	cueFine:             "sana sanos sanas",
	cueIdle:             "finaly puro pura overnight actual managed level nivel definitely fortunately luckily thankfully officially entirely guys right toda alright wanted let know afortunadamente suerte quedo quedaron pudimos",
})

// cueOf returns the part that a folded spelling plays, or zero for a word of some other meaning.
func cueOf(text string) cue {
	symbol, topic := trained.Group(text)
	return cmp.Or(cueWords[text], cueGroups[symbol+"~"+topic], cueGroups[symbol], cueGroups["~"+topic])
}

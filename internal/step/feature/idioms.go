package feature

import (
	"slices"
	"strings"
)

// The words of an all-clear often mean together what none means alone, and a Spanish verb has many forms.

// idiom is a run of words, each one of several, that plays one part.
type idiom struct {
	words [][]string
	cue   cue
}

//nolint:misspell // Spanish
var (
	// idioms has them by their first word. "$" is the end of a clause, or a word such as "now" that could be.
	idioms = parseIdioms(map[cue]string{
		cueOut | cueIt: "put out, burned/burnt/burn itself out, se apago solo/sola, died out $",
		cueOut:         "got us/me/him/her/them down, made it outside, found a way out, ya bajamos $, ayudaron a salir, pudimos bajar $, logramos escapar, cleared out, crawled out $, pude/pudo/pudimos/pudieron/logre/logro/logramos/lograron salir",
		cueBack: "regreso/llego/volvio/esta a/en casa $, regreso/llego/volvio/esta a/en la/su casa $, acaba de volver/llegar/regresar, is/hes/shes here with me/us $, been/were/was given, walked in $, walked in the door $, back on $, back on as/since/around, on again $, dropped/dropping off, is/are/r here $, shes/hes/theyre here $, got here, esta/estan aqui $, " +
			"turned/switched back on, esta/estan con nosotros, esta/estan conmigo",
		cueDown | cueDry: "pumped/drained/mopped it out/dry/up, pumped/drained it all out, pumped/drained/dried/mopped out/up/off/away/dry, went/gone/its/is back down, " +
			"back in/within/inside its/the banks, a su nivel/cauce, en su cauce, went/gone down $, ya bajo $, ya bajo todo $",
		cueGone:            "went/gone/goes away, ran off/away, ya paso $, ya paso todo $, se termino $, ya acabo $",
		cueWorking:         "up and running, back online",
		cueMended | cueNow: "put it/them back up, repairs done/finished/complete/completed, un blocked, back to normal, a la normalidad, cleaned up, cleared up/away, hauled/towed/dragged it off/away, cut/chopped it up, it cut up",
		cueMended: "took/taken care of, dealt with, se puede circular/transitar/cruzar $, cars/traffic going/getting thru/through, can pass/cross $, podemos pasar/cruzar $, can drive/get thru/through $, " +
			"cars are passing $",
		cueFine:    "en orden, sano/sana/sanos/sanas y, in one piece, all right",
		cueSafe:    "on dry/high/higher ground/land, made it to dry/high/higher ground/land, en tierra firme, en lugar seguro, en un lugar seguro, out of danger/harms",
		cueQuelled: "under control, bajo control, 100 contained, 100 percent/pct contained, turned off $, turned/shut off the gas/valve, turned/shut the gas/valve off, is off the road/street/highway, moved the tree/pole/rocks/debris, been cut up, lo/la/los/las apague/movieron, shut/turned it off",
		cueSaved:   "picked us/me/him/her/them up, pulled/dug/lifted/flew/carried/cut/helped us/me/him/her/them out, came/come and got, got/been/were picked up, fueron/vinieron por el/ella/ellos/nosotros/mi $",
		cueFound:   "reached him/her $, got ahold/hold of him/her $, got a hold of him/her $, got in touch with him/her $, talked/spoke to/with him/her $, hable/hablamos con el/ella $",
		cueTreated: "stitched up",
		cueAll:     "los/las dos/tres/cuatro/cinco, ambos/ambas",
		cueRetract: "never mind, olvidenlo/olvidalo/olvidelo/cancelenlo/ignorenlo, cancelar/ignorar reporte/mensaje, no hagan caso $, take that/it back, " +
			"didnt mean to send/text/report, accidentally sent/texted/reported, sent it/that/this by mistake/accident, sent/mande/envie por/by/in error/accident/mistake/accidente",
		cueOutright: "turned out to be nothing $, was nothing $, no era/fue nada $, falsa alerta",
		cueUntrue:   "was/as a joke, was/just kidding/joking, a drill $, a fire drill $, un simulacro $, was/just/only a test $, era/fue una prueba $",
		cueWorse:    "by/until/til monday/tuesday/wednesday/thursday/friday/saturday/sunday/tomorrow/tonight/noon/morning, went/ran/gone/swam back in/inside/for, stayed behind, se quedo/quedaron adentro/atras/dentro, help/save us/me, come get us/me, se fue otra/de, se volvio/volvieron a",
		cueNow:      "de nuevo",
		cueCannot:   "no podemos/puedo/pueden/pudimos/pude/pudo/pudieron, no puede salir/respirar/caminar/moverse",
		cueHedge:    "passed by/us, anything/nothing more, nada mas, stay/keep safe, across the, enfrente, next door $",
		cueHarmless: "controlled/prescribed burn, burning leaves/trash, burnt/burned toast/food/popcorn, carne asada, quemando basura/hojas, smoke/fog machine, pilot light",
		cueIdle: "at last, por fin, al fin, thank god/goodness, gracias a dios, on its/his/her/their/our/my own, by itself/myself/ourselves, a while ago, for good, for sure, after all, " +
			"esta manana, pretty/so quick/fast $, quick/fast response, looks like, case/cases/pallet/pallets/box/boxes/load of",
	})

	// deedStems are those of Spanish verbs of good news, and doneEndings the forms in which one is done.
	deedStems = byWord(map[cue]string{
		cueMended:  "arregl repar despej limpi destap desbloque solucion resolv reabr habilit compus",
		cueQuelled: "apag extingu control retir quit remov remolc sell detuv captur",
		cueWorking: "restablec reconect",
		cueSaved:   "rescat evacu auxili",
		cueFound:   "encontr localiz aparec",
		cueTreated: "atend",
		cueBack:    "consegu entreg regal recib",
		cueDown:    "desagu dren",
	})
	doneEndings = strings.Fields("o io amos imos aron ieron ado ada ados adas ido ida idos idas")
	// achieving come before an infinitive that was done, and finishing before its "de".
	achieving         = strings.Fields("pudimos pudieron pude pudo logramos lograron logre logro")
	finishing         = strings.Fields("acaban terminaron terminamos")
	infinitiveEndings = strings.Fields("ar er ir arlo arla arlos arlas erlo irlo")
)

func parseIdioms(lists map[cue]string) map[string][]idiom {
	table := map[string][]idiom{}
	for c, list := range lists {
		for text := range strings.SplitSeq(list, ", ") {
			one := idiom{cue: c}
			for word := range strings.FieldsSeq(text) {
				one.words = append(one.words, strings.Split(word, "/"))
			}
			for _, first := range one.words[0] {
				table[first] = append(table[first], one)
			}
		}
	}
	for _, rivals := range table {
		slices.SortFunc(rivals, func(a, b idiom) int {
			if len(a.words) != len(b.words) {
				return len(b.words) - len(a.words)
			}
			return int(a.cue) - int(b.cue)
		})
	}
	return table
}

// lengthAt returns how many tokens from i are the idiom, or zero.
func (d *idiom) lengthAt(r *reading, i, inText int) int {
	for n, choices := range d.words {
		at := i + n
		ended := at == inText || n > 0 && r.tokens[at].gap >= comma
		switch {
		case choices[0] == "$" && (ended || r.tokens[at].own.cue&(cueNow|cueAnd) != 0 || slices.Contains(courtesies, r.tokens[at].own.text)):
			return n
		case ended || r.isName(at) || !slices.Contains(choices, r.tokens[at].own.text):
			return 0
		}
	}
	return len(d.words)
}

// readIdioms gives the cue of each idiom to its first word, and makes the others idle.
func (r *reading) readIdioms(cues []cue) {
	for i := 0; i < len(cues); i++ {
		for _, d := range idioms[r.tokens[i].own.text] {
			if n := d.lengthAt(r, i, len(cues)); n > 0 {
				cues[i] = d.cue | cues[i]&(cueHedge|cueNow)
				for at := i + 1; at < i+n; at++ {
					cues[at] = cueIdle | cues[at]&cueIt
				}
				i += n - 1
				break
			}
		}
	}
}

// onlyIdiom reports whether a run that may be a name has only words that play a part in an all-clear, and is not written as one.
func (r *reading) onlyIdiom(c candidate, cues []cue) bool {
	return c.to <= len(cues) && !slices.Contains(cues[c.from:c.to], 0) && !slices.ContainsFunc(r.tokens[c.from:c.to], func(t token) bool {
		return t.proper || t.tag || t.class == facility || isDigit(t.raw[0])
	})
}

// deedOf returns the cue of token i as a Spanish verb of good news that has been done.
func (r *reading) deedOf(i int) cue {
	endings, before := doneEndings, r.before(i).own.text
	if slices.Contains(achieving, before) || before == "de" && slices.Contains(finishing, r.before(i-1).own.text) {
		endings = infinitiveEndings
	}
	for _, ending := range endings {
		if stem, cut := strings.CutSuffix(r.tokens[i].own.text, ending); cut && deedStems[stem] != 0 {
			return deedStems[stem]
		}
	}
	return 0
}

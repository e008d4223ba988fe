package stranger

import "strings"

// kind is how people speak of one sort of trouble. In a phrase, % stands for the place.
type kind struct {
	tags, english, spanish []string
	// facilities are where it happens, each with its Spanish after a slash.
	facilities []string
	spreads    bool
}

func list(s string) []string { return strings.Split(s, "|") }

var (
	buildings = list("School/escuela|Market/mercado|Church/iglesia|Apartments/edificio|Plaza/plaza|Clinic/clínica|Warehouse/bodega|Mall/centro")
	streets   = list("Street/calle|Avenue/avenida|Road/camino|Park/parque|Heights/barrio|Junction/cruce")
	crossings = list("Bridge/puente|Causeway/calzada|Overpass/viaducto")
	banks     = list("Levee/dique|Canal/canal|Marina/muelle")
)

var stormKinds = []kind{
	{list("flood|flooding|water"), list("flooding at %|water rising fast near %|% is under water|waist deep water by %|% flooded, cars floating"),
		list("inundación en %|el agua sube en %|% está inundado"), streets, true},
	{list("fire|smoke"), list("fire at %|% is burning|heavy smoke from %|flames coming out of %|big blaze near %"),
		list("incendio en %|mucho humo en %|se quema %"), buildings, false},
	{list("bridge|collapse|road"), list("% collapsed|% is down|% washed out, cannot cross|road closed, % gave way|% is gone"),
		list("se cayó %|% colapsó|no hay paso por %"), crossings, false},
	{list("power|outage|electric"), list("power out around %|lines down at %|no electricity near %|transformer blew by %|blackout at %"),
		list("sin luz en %|apagón en %|cables caídos en %"), streets, false},
	{list("gas|leak|hazmat"), list("gas leak at %|strong smell of gas near %|hissing pipe by %|fumes around %"),
		list("fuga de gas en %|huele a gas en %"), buildings, false},
	{list("trapped|rescue|sos"), list("people trapped at %|need rescue at %|families stuck on the roof of %|send a boat to %"),
		list("gente atrapada en %|necesitamos rescate en %"), buildings, false},
	{list("medical|injured"), list("injured people at %|need an ambulance at %|medics needed near %|several hurt by %"),
		list("heridos en %|se necesita ambulancia en %"), buildings, false},
	{list("road|debris|blocked"), list("road blocked at %|trees down across %|debris all over %|% impassable"),
		list("vía bloqueada en %|árboles caídos en %"), streets, false},
	{list("collapse|building|damage"), list("building collapsed at %|roof caved in at %|walls came down at %|% is rubble"),
		list("derrumbe en %|se cayó el techo de %"), buildings, false},
	{list("levee|breach|flood"), list("breach at %|% has burst|water pouring through %|% overtopped"),
		list("se rompió %|desborde en %"), banks, false},
	{list("supplies|food|water"), list("no drinking water at %|out of food at %|need supplies at %"),
		list("sin agua potable en %|falta comida en %"), buildings, false},
}

// oddKinds are mostly codes and troubles that a storm's lexicon would not list.
var oddKinds = []kind{
	{list("cat-a1"), list("situation at %|units requested to %"), nil, buildings, false},
	{list("infra_fail|infra"), list("failure at %|% out of service"), nil, crossings, false},
	{list("livestock|cattle"), list("herd loose near %|cows on %"), nil, streets, false},
	{list("barge|adrift"), list("barge adrift off %|loose vessel hitting %"), nil, banks, false},
	{list("sinkhole"), list("ground opened at %|big hole in %"), nil, streets, false},
	{list("fire"), list("fire at %"), nil, buildings, false},
	{list("flood"), list("flood at %"), nil, streets, true},
	{list("power_outage|power"), list("outage at %"), nil, streets, false},
	{list("snakes|wildlife"), list("snakes all over %|gator seen at %"), nil, buildings, false},
}

var quakeKinds = []kind{
	{list("landslide|mud"), list("hillside came down on %|mudslide at %|% buried in mud"), list("deslave en %|alud sobre %"), streets, false},
	{list("structural|collapse"), list("% pancaked|% has fallen in|big cracks, % leaning"), list("se desplomó %|% se vino abajo"), buildings, false},
	{list("fire"), list("% ablaze|% on fire|black smoke over %"), list("fuego en %|arde %"), buildings, false},
	{list("surge|flood"), list("sea came in at %|% submerged|knee high water in %"), list("% anegado|marejada en %"), streets, true},
	{list("chemical|spill"), list("tank ruptured at %|chemical spill near %|eyes burning around %"), list("derrame químico en %|olor tóxico en %"), buildings, false},
	{list("bridge-out|transport"), list("% snapped in two|span missing on %|do not use %"), list("% partido en dos|% intransitable"), crossings, false},
	{list("looting|security"), list("looters at %|shots heard near %"), list("saqueos en %|disparos cerca de %"), buildings, false},
	{list("comms|no-signal"), list("cell tower down at %|no signal around %"), list("sin señal en %|antena caída en %"), streets, false},
	{list("water-main|utilities"), list("main burst at %|taps dry around %"), list("tubería rota en %|no hay agua en %"), streets, false},
	{list("casualties|medical"), list("many wounded at %|doctor wanted at %"), list("muchos lesionados en %|hace falta médico en %"), buildings, false},
}

var (
	names = list("Pelican|Heron|Cypress|Magnolia|Oak|Willow|Harbor|Mercy|Lincoln|Santa Rosa|San Telmo|Bayou|Egret|Marlin|Coral|Palmetto|" +
		"Dolphin|Sunrise|Juniper|Laurel|Osprey|Tarpon|Delgado|Fontaine|Navarro|Beacon|Anchor|Mangrove|Union|Liberty|St. Anne|Cedar|" +
		"Driftwood|Oyster|Sabine|Esperanza|Belmont|Granada|Hawthorn|Kingfisher")
	syllables = list("ba|be|bo|ca|cor|da|del|do|fa|fen|ga|gri|ha|ja|ka|ki|la|lin|lo|ma|mer|mi|na|nor|pa|pe|qui|ra|ren|ro|sa|sol|ta|tor|tu|va|vel|wen|za|zu")

	nickAdjectives = list("old|big|little|blue|red|green|rusty|crooked|north|south|upper|lower|twin|broken|long|yellow")
	nickNouns      = list("mill|bend|corner|tower|yard|docks|crossing|steps|barn|cannery|hollow|landing|depot|flats|arch|point|hump|gate")

	nowhere   = list("our block|the corner|this area|the main road|here|my street")
	nowhereEs = list("la esquina|mi barrio|esta zona|mi calle")
	openings  = list("||||URGENT: |Help! |Update: |Just saw: |OMG |Confirmed, ")
	closings  = list("||||| please help|, stay away|!!|. Send someone|, getting worse|. Pls share| right now")

	looseWords = list("it is really bad at %|my cousin sent a video of %, awful|somebody has to get over to %|% looks terrible|" +
		"lo de % es horrible|nothing left of %|they still have not sent anyone to %")
	// In a frame, % is the report, @ the twin's landmark and & the report placed by that.
	mentionFrames = list("%, not far from @|%, you can see it from @|%, same as @|Coming from @: %|&")

	chatter = list("we are safe|anyone know if the stores are open?|praying for everyone|thank you volunteers|test|phone at 5%|" +
		"where can I charge my phone|estamos bien|has anyone seen my dog|is the shelter full?|so much wind last night|gracias a todos|" +
		"when is the power coming back|glad we have no flooding")
	chatterTags = list("||||#marisol|#hurricane|#staysafe|info")
	needs       = list("roof leaking at %|tree fell on our house, %|grandma needs insulin, %|water in the kitchen at %|no power at %|" +
		"we need diapers and food, %|necesito medicinas, %|stuck in the attic at %|car crushed outside %")
	needTags = list("||help|household|medical|damage")
)
